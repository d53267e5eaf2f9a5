package blocklog

import (
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// MaxPast is how many milestones a Past keeps, which is about two years' in a busy arc.
const MaxPast = 1 << 17

const pastPrefix = 'a'

// Past is the milestones of one generation of an arc that are too old for its Ancestry. They are stored by arc and
// not by cohort, so a handoff moves none, a spare keeps them, and the halves of an arc share what came before its split.
type Past struct {
	Arc        ring.Arc
	Generation uint32
}

// PastOf is a cohort's.
func PastOf(cohort *lineage.Cohort) Past { return Past{cohort.Arc.Arc, cohort.Generation} }

func (p Past) prefix() []byte {
	key := append(binary.BigEndian.AppendUint64([]byte{pastPrefix}, uint64(p.Arc.Start)), p.Arc.Depth)
	return binary.BigEndian.AppendUint32(key, p.Generation)
}

// key has the milestone at a height. Height 0 has none, and holds the mark that Fetched reads.
func (p Past) key(height uint64) []byte { return binary.BigEndian.AppendUint64(p.prefix(), height) }

func (p Past) from(height uint64) kv.Range {
	return kv.Range{Start: p.key(height), End: p.Records().End}
}

// Records is all that the past has stored.
func (p Past) Records() kv.Range { return kv.Prefixed(p.prefix()) }

// Includes reports whether another past goes on from this one.
func (p Past) Includes(later Past) bool {
	return p.Generation == later.Generation && p.Arc.Covers(later.Arc)
}

// withForebears adds the pasts of the arcs that this one split from.
func (p Past) withForebears() (all []Past) {
	for depth := range p.Arc.Depth + 1 {
		all = append(all, Past{ring.ArcAt(p.Arc.Start, depth), p.Generation})
	}
	return all
}

// Pasts lists those that are stored.
func Pasts(disk kv.Reader) (all []Past) {
	for rest, found := kv.Prefixed([]byte{pastPrefix}), true; found; {
		found = false
		disk.Scan(rest, func(key, _ []byte) bool {
			p := Past{ring.Arc{Start: ring.Position(binary.BigEndian.Uint64(key[1:])), Depth: key[9]}, binary.BigEndian.Uint32(key[10:])}
			all, rest.Start, found = append(all, p), p.Records().End, true
			return false
		})
	}
	return all
}

// Add gives the changes that store some milestones, and that drop the oldest if the past is full.
func (p Past) Add(disk kv.Reader, milestones []wire.Milestone) (changes []kv.Change, full bool) {
	excess := len(milestones) - MaxPast
	disk.Scan(p.from(1), func(_, _ []byte) bool { excess++; return true })
	if full = excess > 0; full {
		disk.Scan(p.from(1), func(key, _ []byte) bool {
			changes = append(changes, kv.Change{Key: key})
			return len(changes) < excess
		})
	}
	for _, m := range milestones {
		changes = append(changes, kv.Change{Key: p.key(m.Height), Value: wire.Bytes(&m)})
	}
	return changes, full
}

// Bearing is the first so many milestones that bear on some heights, which begin at 1.
func (p Past) Bearing(disk kv.Reader, from, to uint64, limit int) (all []wire.Milestone) {
	for _, part := range p.withForebears() {
		var found []wire.Milestone
		disk.Scan(part.from(max(from, 1)), func(_, value []byte) bool {
			var m wire.Milestone
			kv.MustParse(value, &m)
			if m.Since <= to {
				found = append(found, m)
			}
			return m.Since <= to && len(found) < limit
		})
		all = Joined(all, found...)
	}
	return all[:min(len(all), limit)]
}

// Fetched is the height up to which the holder has what the arc's voters know of the past.
func (p Past) Fetched(disk kv.Reader) (height uint64) {
	for _, part := range p.withForebears() {
		if stored := disk.Get(part.key(0)); len(stored) == 8 {
			height = max(height, binary.BigEndian.Uint64(stored))
		}
	}
	return height
}

// NoteFetched moves that height.
func (p Past) NoteFetched(height uint64) kv.Change {
	return kv.Change{Key: p.key(0), Value: binary.BigEndian.AppendUint64(nil, height)}
}
