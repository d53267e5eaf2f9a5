package v7

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Heads are stored by position, so the apps' keys are mixed. The index lists them by app, so that a scan costs
// what its own app holds. It is part of the arc's state: copies, scrubs and crashes treat it as they do the keys.
//
// It lies at the arc's start, and so cannot be divided at a split. Each new arc, and each that comes from older rules,
// builds its own, a slice in each block, and then deletes its ancestors'. A head has an entry exactly if the
// build's cursor has passed it.

var indexed = []byte{1}

func loadIndexBuild(state kv.Reader, arc ring.Arc) (build recount, stored []byte) {
	stored = state.Get(indexBuildKey(arc))
	if decode(stored, &build.Recount); build.Depth != arc.Depth {
		build.Recount = wire.Recount{Depth: arc.Depth}
	}
	return build, stored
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
