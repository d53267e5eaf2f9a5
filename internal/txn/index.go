package txn

import (
	"bytes"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Heads are stored by position, so the apps' keys are mixed. The index lists them by app, so that a scan costs
// what its own app holds. It is part of the arc's state: copies, scrubs and crashes treat it as they do the keys.
//
// It lies at the arc's start, and so cannot be divided at a split. Each new arc, and each that comes from older rules,
// builds its own, a slice in each chore, and then deletes its ancestors'. A head has an entry exactly if the
// build's cursor has passed it.

var indexed = []byte{1}

func loadIndexBuild(state kv.Reader, arc ring.Arc) (build recount, stored []byte) {
	return loadProgress(state, arc, indexBuildKey(arc))
}

// index is called when a head comes to be stored, or ceases to be.
func (b *block) index(head []byte, present bool) {
	switch key := indexKey(b.Arc, idOf(head, 0), head); {
	case !b.indexBuild.passed(head):
	case present:
		b.set(key, 0, indexed)
	default:
		b.set(key, storedBytes(key, indexed), nil)
	}
}

// advanceIndex builds one more slice, unless the build is over.
func (b *block) advanceIndex() {
	var stored []byte
	build := &b.indexBuild
	if *build, stored = loadIndexBuild(&b.layer, b.Arc); build.over() {
		return
	}
	end := b.layer.work + CensusBytes
	slice := func(within kv.Range) (keys [][]byte, next []byte) {
		next = scanSome(&b.layer, within, maxSweepSteps, func(key, _ []byte) bool {
			keys = append(keys, key)
			return b.layer.work+len(keys)*setWork < end
		})
		return keys, next
	}
	ancestors := kv.Range{Start: spaceIndex.key(b.Arc.Start), End: indexPrefix(b.Arc)}
	var keys [][]byte
	if !build.passed(spaceHead.in(b.Arc).End) {
		if keys, build.Cursor = slice(spaceHead.from(b.Arc, build.Cursor)); build.Cursor == nil {
			build.Cursor = ancestors.Start
		}
		for _, head := range keys {
			b.index(head, true)
		}
	}
	if build.passed(spaceHead.in(b.Arc).End) {
		if keys, build.Cursor = slice(kv.Range{Start: build.Cursor, End: ancestors.End}); build.Cursor == nil {
			build.Cursor = censusOver
		}
		for _, key := range keys {
			b.set(key, storedBytes(key, indexed), nil)
		}
	}
	key := indexBuildKey(b.Arc)
	b.set(key, storedBytes(key, stored), b.encode(&build.Recount))
}

// BuildsIndex reports whether an arc has keys, and needs more chores to index or count them.
func BuildsIndex(state kv.Reader, arc ring.Arc) bool {
	defer Blame(arc)
	build, _ := loadIndexBuild(state, arc)
	count, _ := loadRecount(state, arc)
	listing := (&Context{Arc: arc}).lacksDue(state) && HasExpiries(state, arc)
	return (!build.over() || !count.over() || listing) && scanSome(state, spaceHead.in(arc), 0, nil) != nil
}

// onlyHeadsOf gives a state whose scans of heads leave out other apps', if the index is ready.
func onlyHeadsOf(app wire.ID, state kv.Reader, arc ring.Arc) kv.Reader {
	if past, ok := state.(pinned); ok { // a pin has its own copies of what has gone since
		past.live = onlyHeadsOf(app, past.live, arc)
		return past
	}
	if build, _ := loadIndexBuild(state, arc); !build.passed(spaceHead.in(arc).End) {
		return state
	}
	return appHeads{state, arc, app}
}

type appHeads struct {
	kv.Reader
	arc ring.Arc
	app wire.ID
}

// Scan walks the heads for as long as they are mostly the app's, which is several times faster than getting each.
func (s appHeads) Scan(within kv.Range, visit func(key, value []byte) bool) {
	if space(within.Start[1]) != spaceHead {
		s.Reader.Scan(within, visit)
		return
	}
	var other []byte
	credit := 0
	s.Reader.Scan(within, func(key, value []byte) bool {
		if idOf(key, 0) == s.app {
			credit += storedBytes(key, value)
			return visit(key, value)
		}
		if credit -= 4 * storedBytes(key, value); credit < 0 {
			other = key
		}
		return other == nil
	})
	if other == nil {
		return
	}
	all := kv.Prefixed(append(indexPrefix(s.arc), s.app[:]...))
	from := indexKey(s.arc, s.app, other[:prefixBytes+idBytes])
	s.Reader.Scan(kv.Range{Start: from, End: all.End}, func(entry, _ []byte) bool {
		entry = entry[len(all.Start):]
		key := slices.Concat(other[:2], entry[:8], s.app[:], entry[8:])
		// Those before the other app's head, at its position, have been visited or were not asked for.
		return bytes.Compare(key, other) < 0 || bytes.Compare(key, within.End) < 0 && visit(key, s.Get(key))
	})
}
