package consensus

import (
	"errors"
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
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
	knownBefore := r.safety.High
	r.voting.heard = r.Host.Elapsed()
	if !r.Observe(from, p.Parent) || r.closed {
		return
	}
	r.consider(from, p)
	if ballot := r.signReads(from, p.Reads, knownBefore, nil); ballot != nil {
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
	case !round.After(r.voting.seen) || !round.After(r.safety.Voted):
		r.abstain(round)
		return
	}
	parent := r.certified(p.Parent)
	if parent == nil || !r.recovery.done {
		r.voting.parked = p
		return
	}
	if !r.justified(p, parent) {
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
	hash := hashBlock(&p.Block)
	b := r.find(hash)
	if b == nil {
		r.shedForks(parent)
		b = r.executeHashed(&p.Block, hash, bodies, parent)
		r.keep(b)
	}
	r.vote(b)
}

func (r *Replica) reconsider() {
	if p := r.voting.parked; p != nil && !r.closed {
		r.voting.parked = nil
		r.consider(r.cohort.Coordinator(p.Block.Round.Term), p)
	}
}

// justified is the safety rule: the block follows a certified parent directly, or begins a term
// from a parent at least as high as any that a super-majority reported on leaving the last.
func (r *Replica) justified(p *wire.Proposal, parent *block) bool {
	b := &p.Block
	if b.Parent != parent.hash || b.Height != parent.Height+1 || !b.Round.After(parent.Round) {
		return false
	}
	// Observe checks only a certificate that is news, so one below the high one is unchecked.
	if high := r.safety.High; parent != r.root && parent != r.certified(high) &&
		(parent.Round.After(roundOf(high)) || r.cohort.CheckCert(r.Trust, p.Parent) != nil) {
		return false
	}
	if b.Round == parent.Round.Next() {
		// The round after a committed block's has no need of another certificate.
		return parent != r.root || parent.hash == r.cohort.ID
	}
	return b.Round.Step == 0 && p.Term != nil && r.provesTerm(p.Term, b.Round.Term, parent.Round)
}

// admit checks a block's contents, and returns its transactions' hashes.
func (r *Replica) admit(p *wire.Proposal, parent *block) ([]wire.Hash, error) {
	b := &p.Block
	if err := r.judge(b, parent); err != nil {
		return nil, err
	}
	r.learn(p.Lineages)
	admitted := b.Time.Add(-entryLife) // a card may expire while its entry waits in the pool
	return txn.AdmitBlock(r.Trust, r.Directory, r.cohort.Arc.Arc, b.Entries, admitted)
}

// judge checks all of a block but its entries.
func (r *Replica) judge(b *wire.Block, parent *block) error {
	now := wire.TimeOf(r.Host.Now())
	switch {
	case b.Time < parent.Time:
		return errors.New("its time goes back")
	case b.Time > parent.Time && b.Time > now.Add(maxClockLead):
		return errors.New("its time is ahead of this peer's clock")
	case len(b.Entries)+len(b.Next) > 0 && b.Time < now.Add(-maxClockLag):
		return errors.New("its time is far behind this peer's clock")
	case parent.next != nil && len(b.Entries)+len(b.Next) > 0:
		return errors.New("it follows the end of the epoch and is not empty")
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

// vote signs a block, once the block, its ancestors and the promise are on the disk.
func (r *Replica) vote(b *block) {
	r.voting.seen = b.Round
	if r.abstain(b.Round) {
		return
	}
	r.safety.Voted = b.Round
	r.saveSafety()
	vote := r.voteFor(b)
	r.sendAfterSync(r.Coordinator(), func() wire.Message {
		r.noteBallot(b)
		r.voting.ballot = &wire.Ballot{Cohort: vote.Cohort, Round: vote.Round, Signature: r.sign(lineage.PurposeVote, &vote)}
		return r.voting.ballot
	})
}
