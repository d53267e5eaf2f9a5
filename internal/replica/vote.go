package replica

import (
	"errors"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/mempool"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxClockLead is how far a block's time may be ahead of a voter's clock.
	maxClockLead = 30 * time.Second
	// maxClockLag stops a coordinator from freezing time, which would stop requests expiring.
	maxClockLag = 5 * time.Minute
)

type voting struct {
	// seen is the last round in which a proposal was taken, voted for or not.
	seen wire.Round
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
	questions := r.reads.Ask(p.Reads)
	r.terms.Proposed()
	if !r.Observe(from, p.Parent) || r.roster.Closed {
		return
	}
	r.consider(from, p)
	if ballot := r.reads.Sign(from, p.Reads, questions, nil); ballot != nil {
		// It needs no sync, but leaving with the block's ballot saves both ends a packet.
		r.Disk.AfterSync(func() { r.roster.Send(from, ballot) })
	}
}

func (r *Replica) consider(from wire.Key, p *wire.Proposal) {
	round := p.Block.Round
	switch ballot := r.voting.ballot; {
	case round.Term < r.terms.Term():
		r.terms.SendNews(from)
		return
	case ballot != nil && ballot.Round == round:
		r.roster.Send(from, ballot)
		return
	case !round.After(r.voting.seen) || !round.After(r.voter.Promises().Voted):
		r.abstain(round)
		return
	}
	parent := r.log.Certified(p.Parent)
	if parent == nil || !r.voter.Recovered() {
		r.voting.parked = p
		return
	}
	// A root that was read from the disk has no results to sign, and the round after it is over.
	if parent == r.log.Root() && p.Parent != nil && round == parent.Round.Next() {
		return
	}
	hashed := safety.HashBlock(&p.Block)
	justified, err := r.voter.Justify(p.Parent, []safety.Block{hashed}, p.Term)
	if err != nil {
		return
	}
	if round.Term > r.terms.Term() {
		r.terms.Enter(round.Term)
	}
	bodies, err := r.admit(p, parent)
	if err != nil {
		r.Log.Info("refused a block", "arc", r.cohort.Arc.Arc, "height", p.Block.Height, "why", err)
		// This voter may have missed the lineage. If its vote is needed, the block comes again with it.
		if !errors.Is(err, txn.ErrUnknownCohort) {
			r.Complain()
		}
		return
	}
	b := r.log.Find(hashed.Hash())
	if b == nil {
		b, err = r.log.Check(hashed, bodies, parent)
		if err != nil {
			r.Log.Info("refused a block", "arc", r.cohort.Arc.Arc, "height", p.Block.Height, "why", err)
			r.Complain()
			return
		}
		r.log.ShedForks(parent, r.voter.Promises())
		r.log.Keep(b)
	}
	r.vote(b, justified)
}

func (r *Replica) reconsider() {
	if p := r.voting.parked; p != nil && !r.roster.Closed {
		r.voting.parked = nil
		r.consider(r.cohort.Coordinator(p.Block.Round.Term), p)
	}
}

// admit checks a block's contents, and returns its transactions' hashes.
func (r *Replica) admit(p *wire.Proposal, parent *blocklog.Block) ([]wire.Hash, error) {
	b := &p.Block
	if err := r.judge(b, parent); err != nil {
		return nil, err
	}
	r.roster.Learn(p.Lineages)
	admitted := min(b.Time, wire.TimeOf(r.Host.Now())).Add(-mempool.EntryLife) // a card may expire while its entry waits in the pool
	return txn.AdmitBlock(r.Trust, r.Directory, r.cohort.Arc.Arc, b.Entries, admitted)
}

// judge checks all of a block but its entries.
func (r *Replica) judge(b *wire.Block, parent *blocklog.Block) error {
	now := wire.TimeOf(r.Host.Now())
	switch {
	case b.Time < parent.Time && b.Time < r.log.EarliestAfter(parent):
		return errors.New("its time goes back")
	case b.Time > parent.Time && b.Time > now.Add(maxClockLead):
		return errors.New("its time is ahead of this peer's clock")
	case len(b.Entries)+len(b.Next) > 0 && b.Time < now.Add(-maxClockLag):
		return errors.New("its time is far behind this peer's clock")
	case parent.Heirs != nil && len(b.Entries)+len(b.Next) > 0:
		return errors.New("it follows the end of the epoch and is not empty")
	case len(b.Entries) > 0 && r.log.PiledUp(parent):
		return errors.New("it has entries, and too much before it is uncommitted")
	case b.Full && !r.Owner.AllowsFull(r):
		return errors.New("it says that the arc is full, without evidence")
	case b.Msgsize() > blocklog.MaxBlockBytes && len(wire.Bytes(b)) > blocklog.MaxBlockBytes:
		return errors.New("it is too large")
	case len(b.Next)+len(b.Reports) > 0:
		return r.judgeEnding(b, parent)
	}
	return nil
}

// vote asks for this voter's signature of a block that has been kept.
func (r *Replica) vote(b *blocklog.Block, justified safety.Justified) {
	r.voting.seen = b.Round
	coordinator := r.Coordinator()
	err := r.voter.Vote(justified, b.Prior.Outcome(), func(ballot *wire.Ballot) {
		r.terms.Voted(b)
		r.voting.ballot = ballot
		r.deliver(coordinator, ballot)
	})
	if errors.Is(err, safety.ErrSittingOut) {
		r.abstain(b.Round)
	}
}

// abstain reports whether a round is one to sit out, and if so tells the coordinator, which
// uses such rounds up at once so that the next write does not meet them.
func (r *Replica) abstain(round wire.Round) bool {
	floor := r.voter.Floor()
	if r.roster.Seat < 0 || round.After(floor) {
		return false
	}
	r.roster.Send(r.Coordinator(), &wire.Abstain{Cohort: r.cohort.ID, Floor: floor})
	return true
}

// onReminder relies on links keeping their order: a reminder that finds no proposal before it
// means that the proposal was lost, and not merely slow.
func (r *Replica) onReminder(from wire.Key, m *wire.Reminder) {
	switch v := &r.voting; {
	case from != r.cohort.Coordinator(m.Round.Term):
	case m.Round.Term < r.terms.Term():
		r.terms.SendNews(from)
	case v.ballot != nil && v.ballot.Round == m.Round:
		r.roster.Send(from, v.ballot)
	case !m.Round.After(v.seen):
		r.abstain(m.Round)
	case v.parked == nil || v.parked.Block.Round != m.Round:
		r.roster.Send(from, m)
	}
}

// onSummons signs a vote that a super-majority has signed already, which binds this voter to
// nothing new, once it has stored that block or a later one.
func (r *Replica) onSummons(from wire.Key, m *wire.Summons) {
	cert, err := r.voter.Check(&m.Cert)
	if err != nil {
		return
	}
	if r.fetcher.IsNews(cert.Record()) {
		r.absorb(from, cert)
	}
	_ = r.voter.Countersign(cert, func(ballot *wire.Ballot) { r.deliver(from, ballot) }) // it is summoned again
}
