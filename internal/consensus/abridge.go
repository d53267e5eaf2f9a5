package consensus

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Proposals, chains and relays leave out the ops that their receiver has as parcels. It puts them
// back before it looks at the message, so everything else in this package sees only whole blocks.

const (
	// maxIncomplete bounds the messages that wait for their parcels, each of at most maxIncompleteBytes.
	maxIncomplete      = 8
	maxIncompleteBytes = 256 << 10
	longBytes          = 128 << 10
)

type incomplete struct {
	from    wire.Key
	message *wire.Abridged
}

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

// abridge gives the shortest form of a message that a peer can read.
func (r *Replica) abridge(to wire.Key, m wire.Message) wire.Message {
	if r.Parcels.Empty() || m.Msgsize() < parcel.MinBytes {
		return m
	}
	a := &wire.Abridged{Cohort: r.cohort.ID}
	a.Proposal, _ = m.(*wire.Proposal)
	a.Chain, _ = m.(*wire.Chain)
	a.Submit, _ = m.(*wire.Submit)
	editTxns(a, func(index uint32, t *wire.Txn) {
		if p := r.Parcels.Find(t); p != nil && (p.HeldBy(to) != wire.HasNone || a.Chain != nil && r.Parcels.Expects(to, p)) {
			t.Ops, a.Gaps = nil, append(a.Gaps, wire.Gap{Txn: index, Parcel: p.ID})
		}
	})
	if len(a.Gaps) == 0 {
		return m
	}
	return a
}

func (r *Replica) sendEntries(to wire.Key, m wire.Message) {
	SendLong(r.Host, r.Peers.Addr(to), r.abridge(to, m))
}

// SendLong keeps a message, if it is long, off the connection that votes and proposals take.
func SendLong(h host.Host, to host.Addr, m wire.Message) {
	if m.Msgsize() >= longBytes {
		h.SendBulk(to, m)
	} else {
		h.Send(to, m)
	}
}

// sendProposal returns the size of the longest form that it sent. If a super-majority has the
// block's parcels, the other voters are left to fetch it, since it would hold up all that follows.
func (r *Replica) sendProposal(p *wire.Proposal) (size int) {
	if size = p.Block.Msgsize(); size < parcel.MinBytes {
		r.sendToVoters(p, r.absent())
		return size
	}
	forms := make([]wire.Message, len(r.cohort.Voters))
	var savings []int
	whole := p.Msgsize()
	for seat, voter := range r.cohort.Voters {
		if seat != r.seat {
			forms[seat] = r.abridge(voter.ID, p)
			savings = append(savings, whole-forms[seat].Msgsize())
		}
	}
	slices.Sort(savings)
	saved := 0
	if needed := r.cohort.Quorum() - 1; needed > 0 {
		saved = savings[len(savings)-needed]
	}
	size -= saved
	for seat, form := range forms {
		if form != nil && whole-form.Msgsize() >= saved {
			r.send(r.cohort.Voters[seat].ID, form)
		}
	}
	return size
}

func (r *Replica) onAbridged(from wire.Key, a *wire.Abridged) {
	if r.cohort.Seat(from) < 0 {
		return
	}
	size, waits, lacks := 0, false, false
	for _, gap := range a.Gaps {
		p := r.Parcels.Get(gap.Parcel)
		if size += parcel.MinBytes; p == nil {
			r.Parcels.Tell(from, gap.Parcel) // so that the next try is whole
			lacks = true
		} else {
			size, waits = size+int(p.Packing.Bytes)-parcel.MinBytes, waits || !p.Whole()
		}
		if size > wire.MaxMessageBytes {
			return
		}
	}
	if waits && !lacks && a.Msgsize() <= maxIncompleteBytes {
		if len(r.incomplete) == maxIncomplete {
			r.incomplete = r.incomplete[:maxIncomplete-1] // the oldest will be whole soonest
		}
		r.incomplete = append(r.incomplete, incomplete{from, a})
	}
	if waits || lacks {
		return
	}
	gaps := a.Gaps
	whole := editTxns(new(*a), func(index uint32, t *wire.Txn) {
		if len(gaps) > 0 && gaps[0].Txn == index {
			t.Ops, gaps = r.Parcels.Get(gaps[0].Parcel).Ops(), gaps[1:]
		}
	})
	if submit, ok := whole.(*wire.Submit); ok && submit.Relayed {
		r.Submit(host.Sender{Addr: r.Peers.Addr(from)}, submit)
	} else if cohort, ok := Subject(whole); ok && cohort == r.cohort.ID {
		r.Receive(from, whole)
	}
}

// ParcelsChanged says that a parcel has become whole, here or at another peer.
func (r *Replica) ParcelsChanged() {
	waiting := r.incomplete
	r.incomplete = nil
	for _, w := range waiting {
		if !r.closed {
			r.onAbridged(w.from, w.message)
		}
	}
	if r.lead != nil && len(r.lead.pool.cargo) > 0 {
		r.lead.pool.alarm.Within(0)
	}
}
