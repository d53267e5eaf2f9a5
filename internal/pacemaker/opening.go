package pacemaker

import (
	"math/bits"

	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// opening is a new coordinator's collection of timeouts.
type opening struct {
	open     bool
	timeouts roster.Ballots
	highs    []wire.Round
	proof    *wire.TermProof
}

// Leads reports whether this process took the present term as its coordinator.
func (p *Pacemaker) Leads() bool { return p.opening != nil }

// IsOpen reports whether it may propose blocks too.
func (p *Pacemaker) IsOpen() bool { return p.Leads() && p.opening.open }

// Proof is the timeouts that opened the term that this peer leads.
func (p *Pacemaker) Proof() *wire.TermProof { return p.opening.proof }

// CallForTimeouts shows the end of the last term to the voters that have sent none.
func (p *Pacemaker) CallForTimeouts() {
	p.Broadcast(p.Voter.Promises().End, p.opening.timeouts.Heard())
}

// CountTimeout reports whether a timeout is news for a term that this peer has yet to open.
func (p *Pacemaker) CountTimeout(seat int, timeout *wire.Timeout) bool {
	o := p.opening
	if o == nil || o.open || timeout.End.Term != p.term || o.timeouts.Heard()&(1<<seat) != 0 {
		return false
	}
	o.highs[seat] = safety.RoundOf(timeout.High)
	o.timeouts.Add(p.Roster, seat, p.Voter.TimeoutDigest(p.term, o.highs[seat]), timeout.Signature)
	return true
}

// Open opens the term if it can. It counts only timeouts whose blocks are here, so a voter that withholds one stops nothing.
func (p *Pacemaker) Open() {
	o := p.opening
	if o.open {
		return
	}
	var usable uint64
	for seat, high := range o.highs {
		if !high.After(p.Voter.HighRound()) {
			usable |= 1 << seat
		}
	}
	quorum, ok := o.timeouts.Verified(p.Roster, usable)
	if !ok {
		return
	}
	o.open, o.proof = true, &wire.TermProof{Timeouts: quorum}
	for rest := quorum.Signers; rest != 0; rest &= rest - 1 {
		o.proof.Highs = append(o.proof.Highs, o.highs[bits.TrailingZeros64(rest)])
	}
	p.Moved()
}
