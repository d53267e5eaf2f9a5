package txn

import (
	"bytes"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app's count cannot be divided at a split, since nothing says where its keys lie. So each new arc
// counts its apps afresh, a slice in each chore. Writes behind the cursor keep the counts exact. Those
// ahead of it are counted apart until the end, so that meanwhile an app can add no more than its share.

// recount is a working copy of the arc's wire.Recount.
type recount struct{ wire.Recount }

// over reports whether every count is exact.
func (r *recount) over() bool { return r.passed([]byte{'d', byte(spaceMemo + 1)}) }

func (r *recount) passed(key []byte) bool { return bytes.Compare(key, r.Cursor) < 0 }

// loadProgress ignores that of the arc's parent.
func loadProgress(state kv.Reader, arc ring.Arc, key []byte) (r recount, stored []byte) {
	stored = state.Get(key)
	if decode(stored, &r.Recount); r.Depth != arc.Depth {
		r.Recount = wire.Recount{Depth: arc.Depth}
	}
	return r, stored
}

func loadRecount(state kv.Reader, arc ring.Arc) (recount, []byte) {
	return loadProgress(state, arc, recountKey(arc))
}

// advanceRecount counts one more slice, unless the recount is over.
func (b *block) advanceRecount() {
	var value []byte
	r, key := &b.recount, recountKey(b.Arc)
	if *r, value = loadRecount(&b.layer, b.Arc); r.over() {
		return
	}
	end := b.layer.work + CensusBytes
	for _, s := range []space{spaceLoan, spaceGroup, spaceHead, spaceUsage, spaceMemo} {
		if within := s.from(b.Arc, r.Cursor); !r.passed(within.End) {
			if r.Cursor = b.countApps(within, end); r.Cursor != nil {
				break
			}
		}
	}
	if r.Cursor == nil {
		r.Cursor = censusOver
		for _, u := range b.usages {
			u.bytes[1] = 0
		}
	}
	b.set(key, storedBytes(key, value), b.encode(&r.Recount))
}

// countApps charges loans, used ids, keys and rent, and forgives memos, until the meter reads end, and drops the parent's counts of loans.
// It returns where to go on, or nil.
func (b *block) countApps(within kv.Range, end int) (next []byte) {
	var loans, stale []kv.Change
	next = scanSome(&b.layer, within, maxSweepSteps, func(key, value []byte) bool {
		var size int64
		switch s := space(key[1]); {
		case s == spaceMemo:
			m := staleOf(key, value, decodeMemo(value))
			size = m.rent
			b.usageOf(idOf(key, 0)).forgive(int64(m.stored - m.probed))
		case isUsedIDKey(key):
			size = usedIDBytes
		case isLoanKey(key):
			size, loans = sizeOf(decodeHead(value)), append(loans, kv.Change{Key: key, Value: value})
		case b.staleLoanCount(key, value):
			stale = append(stale, kv.Change{Key: key, Value: value})
		case s == spaceHead:
			size = sizeOf(decodeHead(value))
		}
		if size > 0 {
			u := b.usageOf(idOf(key, 0))
			u.bytes[0], u.halves[0].dirty = u.bytes[0]+size, true
		}
		return b.layer.work < end
	})
	for _, count := range stale {
		b.set(count.Key, storedBytes(count.Key, count.Value), nil)
	}
	for _, loan := range loans {
		b.countLoan(loan.Key, &wire.Head{}, decodeHead(loan.Value))
	}
	return next
}

func decodeHead(value []byte) *wire.Head {
	head := new(wire.Head)
	decode(value, head)
	return head
}
