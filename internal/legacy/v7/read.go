package v7

import (
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A transaction that writes nothing needs no memory of its request, and so has no use for its id.
// Within one arc it stores nothing at all. Across arcs it locks its keys like any other, and each
// position must still vote only once, or a reader could be handed two arcs' values from different
// instants. So there it has a memo of its own attempt, without the values, until its deadline.

// asRead gives a part that writes nothing the memos of a read. One that rules 3 voted on keeps
// those of its id.
func (p *part) asRead() {
	if Writes(p.txn) {
		return
	}
	// The deadline comes first, so that a sweep meets the lapsed memos first.
	var id wire.ID
	binary.BigEndian.PutUint64(id[:], uint64(p.txn.Deadline))
	copy(id[8:], p.body[:])
	memos := make([]memo, len(p.memos))
	for i := range memos {
		memos[i] = memo{at: p.memos[i].at, key: p.key(spaceRead, p.memos[i].at, p.txn.App, id)}
		p.loadMemo(&memos[i])
	}
	stored := func(m memo) bool { return m.stored > 0 }
	votedOn := func(m memo) bool { return m.Body == p.body || m.Floor >= p.txn.Deadline }
	if len(p.others) == 0 || slices.ContainsFunc(memos, stored) || !p.crowded && !slices.ContainsFunc(p.memos, votedOn) {
		p.memos, p.reads, p.crowded = memos, true, false
	}
}

// traceless reports whether the part is a whole read, whose result is no vote.
func (p *part) traceless() bool { return p.reads && len(p.others) == 0 }
