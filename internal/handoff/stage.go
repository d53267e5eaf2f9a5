package handoff

import (
	"bytes"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
)

var (
	stagePrefix = []byte("sd")
	sealsPrefix = []byte("ss")
)

// A staged value is the record's own after this byte, or the byte alone if the record is deleted.
const stagedMark = 1

// draft is an arc's data on its way to a manifest's state.
type draft interface {
	Scan(within kv.Range, visit func(key, value []byte) bool)
	writer
}

type writer interface {
	Write(changes []kv.Change, cleared ...kv.Range)
}

// stage is a draft that leaves the data beneath it alone. Every bucket is checked through it, so
// whatever an earlier attempt left there can only save work.
type stage struct {
	disk kv.Disk
	// cleared are the ranges in which the data beneath does not show.
	cleared []kv.Range
}

func stagedKey(key []byte) []byte { return slices.Concat(stagePrefix, key) }

func staged(r kv.Range) kv.Range { return kv.Range{Start: stagedKey(r.Start), End: stagedKey(r.End)} }

func unstaged(key, value []byte) kv.Change {
	change := kv.Change{Key: key[len(stagePrefix):]}
	if len(value) > 1 {
		change.Value = value[1:]
	}
	return change
}

func (s *stage) Write(changes []kv.Change, cleared ...kv.Range) {
	var records []kv.Change
	var ranges []kv.Range
	for _, change := range changes {
		records = append(records, kv.Change{Key: stagedKey(change.Key), Value: append([]byte{stagedMark}, change.Value...)})
	}
	for _, r := range cleared {
		s.cleared, ranges = append(s.cleared, r), append(ranges, staged(r))
	}
	s.disk.Write(records, ranges...)
}

func (s *stage) Scan(within kv.Range, visit func(key, value []byte) bool) {
	layer := kv.NewLayer(masked{s.disk, s.cleared})
	s.disk.Scan(staged(within), func(key, value []byte) bool {
		change := unstaged(key, value)
		layer.Set(change.Key, change.Value)
		return true
	})
	layer.Scan(within, visit)
}

// masked hides some ranges from scans.
type masked struct {
	kv.Reader
	hidden []kv.Range
}

func (m masked) Scan(within kv.Range, visit func(key, value []byte) bool) {
	more := true
	for _, part := range without(within, m.hidden) {
		if more {
			m.Reader.Scan(part, func(key, value []byte) bool {
				more = visit(key, value)
				return more
			})
		}
	}
}

// without lists, in order, the parts of a range that lie in none of the holes.
func without(whole kv.Range, holes []kv.Range) (parts []kv.Range) {
	byStart := func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) }
	for _, hole := range slices.SortedFunc(slices.Values(holes), byStart) {
		if bytes.Compare(hole.End, whole.Start) <= 0 || bytes.Compare(hole.Start, whole.End) >= 0 {
			continue
		}
		if bytes.Compare(whole.Start, hole.Start) < 0 {
			parts = append(parts, kv.Range{Start: whole.Start, End: hole.Start})
		}
		whole.Start = hole.End
	}
	if bytes.Compare(whole.Start, whole.End) < 0 {
		parts = append(parts, whole)
	}
	return parts
}

// installStaged moves a slice of the staged records into place, and reports whether any may be left.
func installStaged(disk kv.Disk, ranges []kv.Range) (more bool) {
	var changes []kv.Change
	var moved []kv.Range
	size := 0
	for _, r := range ranges {
		rest := staged(r)
		disk.Scan(rest, func(key, value []byte) bool {
			if size >= sliceBytes {
				rest.End, more = key, true
				return false
			}
			changes, size = append(changes, unstaged(key, value)), size+len(key)+len(value)
			return true
		})
		moved = append(moved, rest)
		if more {
			break
		}
	}
	disk.Write(changes, moved...)
	return more
}
