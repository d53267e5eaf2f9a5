package consensus

import (
	"errors"
	"time"

	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxClockLead is how far a block's time may be ahead of a voter's clock.
	maxClockLead = 30 * time.Second
	// maxClockLag stops a coordinator from freezing time, which would stop requests expiring.
	maxClockLag = 5 * time.Minute
	// maxBlockBytes leaves room in a message for the certificates that travel with a block.
	maxBlockBytes = 8 << 20
)

type voting struct {
	// seen is the last round in which a proposal was taken, voted for or not.
	seen wire.Round
	// heard is when the last proposal came.
	heard time.Duration
	// ballot is the last one sent, for a coordinator that asks again.
	ballot *wire.Ballot
	// parked is the latest proposal that came before its parent, or before recovery ended.
	parked *wire.Proposal
}

func (r *Replica) onProposal(from wire.Key, p *wire.Proposal) {
	if from != r.cohort.Coordinator(p.Block.Round.Term) {
		return
	}
	// The reads' nonces count as seen before the certificate beside them. Otherwise a key that
	// is written in every block could never be read.
	questions := r.ask(p.Reads)
	r.voting.heard = r.Host.Elapsed()
	if !r.Observe(from, p.Parent) || r.closed {
		return
	}
	r.consider(from, p)
	if ballot := r.signReads(from, p.Reads, questions, nil); ballot != nil {
		// It needs no sync, but leaving with the block's ballot saves both ends a packet.
		r.Disk.AfterSync(func() { r.send(from, ballot) })
	}
}

func (r *Replica) consider(from wire.Key, p *wire.Proposal) {
	round := p.Block.Round
	switch ballot := r.voting.ballot; {
	case round.Term < r.term:
		r.sendNews(from)
		return
	case ballot != nil && ballot.Round == round:
		r.send(from, ballot)
		return
	case !round.After(r.voting.seen) || !round.After(r.safety.Promises().Voted):
		r.abstain(round)
		return
	}
	parent := r.certified(p.Parent)
	if parent == nil || !r.safety.Recovered() {
		r.voting.parked = p
		return
	}
	// A root that was read from the disk has no results to sign, and the round after it is over.
	if parent == r.root && p.Parent != nil && round == parent.Round.Next() {
		return
	}
	hashed := safety.HashBlock(&p.Block)
	justified, err := r.safety.Justify(p.Parent, []safety.Block{hashed}, p.Term)
	if err != nil {
		return
	}
	if round.Term > r.term {
		r.enterTerm(round.Term)
	}
	r.noteTurn(&p.Block)
	bodies, err := r.admit(p, parent)
	if err != nil {
		r.Log.Info("refused a block", "arc", r.cohort.Arc.Arc, "height", p.Block.Height, "why", err)
		// This voter may have missed the lineage. If its vote is needed, the block comes again with it.
		if !errors.Is(err, txn.ErrUnknownCohort) {
			r.Complain()
		}
		return
	}
	b := r.find(hashed.Hash())
	if b == nil {
		b, err = r.check(hashed, bodies, parent)
		if err != nil {
			r.Log.Info("refused a block", "arc", r.cohort.Arc.Arc, "height", p.Block.Height, "why", err)
			r.Complain()
			return
		}
		r.shedForks(parent)
		r.keep(b)
	}
	r.vote(b, justified)
}

func (r *Replica) reconsider() {
	if p := r.voting.parked; p != nil && !r.closed {
		r.voting.parked = nil
		r.consider(r.cohort.Coordinator(p.Block.Round.Term), p)
	}
}

// admit checks a block's contents, and returns its transactions' hashes.
func (r *Replica) admit(p *wire.Proposal, parent *block) ([]wire.Hash, error) {
	b := &p.Block
	if err := r.judge(b, parent); err != nil {
		return nil, err
	}
	r.learn(p.Lineages)
	admitted := min(b.Time, wire.TimeOf(r.Host.Now())).Add(-entryLife) // a card may expire while its entry waits in the pool
	return txn.AdmitBlock(r.Trust, r.Directory, r.cohort.Arc.Arc, b.Entries, admitted)
}

// judge checks all of a block but its entries.
func (r *Replica) judge(b *wire.Block, parent *block) error {
	now := wire.TimeOf(r.Host.Now())
	switch {
	case b.Time < parent.Time && b.Time < r.earliestAfter(parent):
		return errors.New("its time goes back")
	case b.Time > parent.Time && b.Time > now.Add(maxClockLead):
		return errors.New("its time is ahead of this peer's clock")
	case len(b.Entries)+len(b.Next) > 0 && b.Time < now.Add(-maxClockLag):
		return errors.New("its time is far behind this peer's clock")
	case parent.next != nil && len(b.Entries)+len(b.Next) > 0:
		return errors.New("it follows the end of the epoch and is not empty")
	case len(b.Entries) > 0 && r.piledUp(parent):
		return errors.New("it has entries, and too much before it is uncommitted")
	case b.Full && !r.Owner.AllowsFull(r):
		return errors.New("it says that the arc is full, without evidence")
	case b.Msgsize() > maxBlockBytes && len(wire.Bytes(b)) > maxBlockBytes:
		return errors.New("it is too large")
	case len(b.Next) > 0:
		return r.judgeEnding(b, parent)
	}
	return nil
}

// learn stops at the first false lineage. Whatever needed it is refused afterwards.
func (r *Replica) learn(lineages []wire.Lineage) {
	for i := range lineages {
		if _, err := r.Directory.Learn(&lineages[i]); err != nil {
			return
		}
	}
}

// vote asks for this voter's signature of a block that has been kept.
func (r *Replica) vote(b *block, justified safety.Justified) {
	r.voting.seen = b.Round
	coordinator := r.Coordinator()
	err := r.safety.Vote(justified, b.parent.outcome(), func(ballot *wire.Ballot) {
		r.noteBallot(b)
		r.voting.ballot = ballot
		r.deliver(coordinator, ballot)
	})
	if errors.Is(err, safety.ErrSittingOut) {
		r.abstain(b.Round)
	}
}
