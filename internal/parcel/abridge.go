package parcel

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Proposals, chains and relays leave out the ops that their receiver has as parcels. It puts them
// back before it looks at the message, so agreement sees only whole blocks.

// maxIncomplete bounds the messages that wait for their parcels, each of at most maxIncompleteBytes.
const (
	maxIncomplete      = 8
	maxIncompleteBytes = 256 << 10
)

// editTxns copies the message inside a, with each transaction as edit leaves it.
func editTxns(a *wire.Abridged, edit func(index uint32, t *wire.Txn)) (inner wire.Message) {
	var index uint32
	editAll := func(entries *[]wire.Entry) {
		*entries = slices.Clone(*entries)
		for i := range *entries {
			signed := &(*entries)[i].Signed
			signed.Txns = slices.Clone(signed.Txns)
			for j := range signed.Txns {
				edit(index, &signed.Txns[j])
				index++
			}
		}
	}
	switch {
	case a.Proposal != nil:
		a.Proposal = new(*a.Proposal)
		editAll(&a.Proposal.Block.Entries)
		return a.Proposal
	case a.Submit != nil:
		a.Submit = new(*a.Submit)
		editAll(&a.Submit.Entries)
		return a.Submit
	case a.Chain != nil:
		a.Chain = new(*a.Chain)
		a.Chain.Blocks = slices.Clone(a.Chain.Blocks)
		for i := range a.Chain.Blocks {
			editAll(&a.Chain.Blocks[i].Entries)
		}
		return a.Chain
	}
	return nil
}

// Abridge gives the shortest form of a message that a peer can read.
func (s *Store) Abridge(cohort wire.Hash, to wire.Key, m wire.Message) wire.Message {
	if s.Empty() || m.Msgsize() < MinBytes {
		return m
	}
	a := &wire.Abridged{Cohort: cohort}
	a.Proposal, _ = m.(*wire.Proposal)
	a.Chain, _ = m.(*wire.Chain)
	a.Submit, _ = m.(*wire.Submit)
	editTxns(a, func(index uint32, t *wire.Txn) {
		if p := s.Find(t); p != nil && (p.HeldBy(to) != wire.HasNone || a.Chain != nil && s.Expects(to, p)) {
			t.Ops, a.Gaps = nil, append(a.Gaps, wire.Gap{Txn: index, Parcel: p.ID})
		}
	})
	if len(a.Gaps) == 0 {
		return m
	}
	return a
}

// Lacks reports whether a message leaves out a parcel that is unknown here.
func (s *Store) Lacks(a *wire.Abridged) bool {
	return slices.ContainsFunc(a.Gaps, func(gap wire.Gap) bool { return s.Get(gap.Parcel) == nil })
}

// Incomplete is an abridged message that waits for its parcels.
type Incomplete struct {
	From    wire.Key
	Message *wire.Abridged
}

// Inbox restores one cohort's abridged messages.
type Inbox struct {
	Store   *Store
	waiting []Incomplete
}

// Restore gives the whole message, or nil. One whose parcels are still coming is kept for TakeWaiting.
func (in *Inbox) Restore(from wire.Key, a *wire.Abridged) wire.Message {
	size, waits, lacks := 0, false, false
	for _, gap := range a.Gaps {
		if p := in.Store.Get(gap.Parcel); p == nil {
			in.Store.Tell(from, gap.Parcel) // so that the next try is whole
			size, lacks = size+MinBytes, true
		} else {
			size, waits = size+int(p.Packing.Bytes), waits || !p.Whole()
		}
		if size > wire.MaxMessageBytes {
			return nil
		}
	}
	if waits && !lacks && a.Msgsize() <= maxIncompleteBytes {
		// The oldest will be whole soonest, so it is the newest that makes room.
		in.waiting = append(in.waiting[:min(len(in.waiting), maxIncomplete-1)], Incomplete{from, a})
	}
	if waits || lacks {
		return nil
	}
	gaps := a.Gaps
	return editTxns(new(*a), func(index uint32, t *wire.Txn) {
		if len(gaps) > 0 && gaps[0].Txn == index {
			t.Ops, gaps = in.Store.Get(gaps[0].Parcel).Ops(), gaps[1:]
		}
	})
}

// TakeWaiting gives up the kept messages, to be tried again.
func (in *Inbox) TakeWaiting() (waiting []Incomplete) {
	waiting, in.waiting = in.waiting, nil
	return waiting
}
