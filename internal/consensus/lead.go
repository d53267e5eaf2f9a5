package consensus

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// poolPoll is how often entries that wait on locks are tried again.
	poolPoll = 50 * time.Millisecond
	heldBeat = 250 * time.Millisecond
	// maxDrive bounds the empty blocks that one request for a height can cause.
	maxDrive = 256
	// lineageMemory is how long voters are taken to remember a lineage that they were sent.
	lineageMemory = time.Minute
	// From forgetfulDepth on, a ring has so many arcs that a voter's directory may drop a cohort
	// at any time, and the voter would refuse a block that came without its lineage.
	forgetfulDepth = 8
)

// lead is a coordinator's state for one term.
type lead struct {
	// open is whether blocks may be proposed: the timeouts are in, or the epoch is new.
	open     bool
	timeouts ballots
	highs    []wire.Round
	proof    *wire.TermProof

	pool   *intake
	ending []wire.Cohort
	// Empty blocks are proposed until driveTo is committed and the rounds pass floor.
	driveTo uint64
	floor   wire.Round
	// floors is, by seat, the round at or below which a restarted voter abstains.
	floors []wire.Round

	flight *flight
	// fastest is the least time that a block has taken to be certified.
	fastest time.Duration
	// announced is the last certificate that the voters were sent.
	announced *wire.Cert
	lineages  map[wire.Hash]time.Duration

	reads    reads
	standbys standbyFeed
	// pleading is whether the last plea for relief is still open.
	pleading bool

	wake, retry *host.Alarm
	retries     int
}

// flight is the block that is collecting votes.
type flight struct {
	proposal *wire.Proposal
	vote     wire.Vote
	digest   wire.Hash
	ballots  ballots
	size     int
	sent     time.Duration
	// reminded has a bit for each voter that may ask for the proposal again.
	reminded uint64
	// outvoted is set once too many voters are known to sit the round out.
	outvoted bool
}

func (r *Replica) takeLead() {
	voters := len(r.cohort.Voters)
	r.lead = &lead{
		pool: r.newIntake(), lineages: map[wire.Hash]time.Duration{},
		highs: make([]wire.Round, voters), floors: make([]wire.Round, voters),
		wake: host.NewAlarm(r.Host, r.advance), retry: host.NewAlarm(r.Host, r.retryLead),
	}
	r.lead.pool.BlockBytes = firstBlockBytes
	r.lead.standbys.alarm = host.NewAlarm(r.Host, r.feedStandbys)
	r.lead.wake.Within(0)
}

func (r *Replica) stepDown() {
	if l := r.lead; l != nil {
		l.wake.Close()
		l.retry.Close()
		l.pool.alarm.Close()
		l.standbys.alarm.Close()
		r.desk.displaced = append(r.desk.displaced, l.reads.clients()...)
		r.desk.blockBytes, r.lead = l.pool.BlockBytes, nil
	}
}

// DriveTo commits empty blocks up to a height, so that voters can vouch for one state.
func (r *Replica) DriveTo(height uint64) {
	if r.lead != nil && height <= r.root.Height+maxDrive {
		r.lead.driveTo = max(r.lead.driveTo, height)
		r.lead.wake.Within(0)
	}
}

// advance sends whatever the coordinator can send now: a block, news of a commit, reads.
func (r *Replica) advance() {
	r.openTerm()
	if !r.Leading() {
		return
	}
	l, tip := r.lead, r.certified(r.safety.High())
	if tip == nil {
		r.CatchUp()
		l.wake.Within(r.patience())
		return
	}
	if l.pool.Len()+len(l.reads.waiting) > 0 {
		r.pleadIfWeary()
	}
	if l.flight == nil {
		if b := r.build(tip); b != nil {
			r.propose(b)
		} else if l.announced != r.safety.High() {
			l.announced = r.safety.High()
			r.sendToVoters(&wire.Chain{Cohort: r.cohort.ID, High: l.announced}, r.absent())
		}
	}
	if l.flight == nil && l.pool.Len() > 0 {
		l.wake.Within(poolPoll)
	}
	r.sendReads()
}

// build makes and runs the next block, or returns nil if none is needed.
func (r *Replica) build(tip *block) *block {
	l := r.lead
	record := &wire.Block{
		Round: tip.Round.Next(), Height: tip.Height + 1, Parent: tip.hash,
		Time: r.timeAfter(tip),
	}
	if tip.Round.Term < r.term {
		record.Round = wire.Round{Term: r.term}
	}
	b := r.newBlock(record, tip)
	if drafts := l.ending; drafts != nil && tip.next == nil {
		l.ending = nil
		record.Next, _ = r.successors(drafts, record, tip) // placement proposes again if it fails
	}
	// An epoch's first block stays empty: voters that have yet to hear of the epoch keep only small messages.
	if tip.next == nil && record.Next == nil && tip.hash != r.cohort.ID && l.pool.Len() > 0 && !r.piledUp(tip) {
		record.Full = r.Owner.Full(r)
		record.Entries, b.Effect = l.pool.Fill(b.layer, r.contextOf(b), r.Host.Elapsed(), l.reads.behindIntents())
		if txn.Thin(record.Entries); len(record.Entries) == 0 {
			record.Full = false
			b = r.newBlock(record, tip)
		}
	}
	if len(record.Entries)+len(record.Next) == 0 && !r.needsBlock(tip) {
		return nil
	}
	b.seal(safety.HashBlock(record))
	return b
}

// needsBlock reports whether even an empty block is worth proposing. Each term and each epoch
// commits one at once, which shows the voters that it works.
func (r *Replica) needsBlock(tip *block) bool {
	unfinished := slices.ContainsFunc(r.uncommitted(tip), func(b *block) bool {
		return len(b.Entries) > 0 || b.next != nil
	})
	// Voters that time a held entry must see that the coordinator is at work.
	holding := r.lead.pool.Len() > 0 && r.Host.Elapsed()-r.terms.progressed > heldBeat
	return unfinished || holding || r.root.hash == r.cohort.ID || r.root.Round.Term < r.term ||
		r.root.Height < r.lead.driveTo || r.lead.floor.After(tip.Round)
}

func (r *Replica) propose(b *block) {
	l := r.lead
	p := &wire.Proposal{Cohort: r.cohort.ID, Block: *b.Block, Parent: r.safety.High()}
	if b.Round.Step == 0 {
		p.Term = l.proof
	}
	justified, err := r.safety.Justify(p.Parent, []safety.Block{b.hashed}, p.Term)
	if err != nil {
		r.Log.Error("built a block that no voter may sign", "arc", r.cohort.Arc.Arc, "why", err)
		return
	}
	p.Lineages = r.lineagesFor(b.Entries, l.lineages)
	r.keep(b)
	p.Reads = r.takeReads(r.view(nil))
	l.announced = p.Parent
	size := r.sendProposal(p)

	l.pool.proposed(b)
	l.flight = &flight{proposal: p, vote: justified.Statement(b.parent.outcome()), size: min(size, b.size), sent: r.Host.Elapsed()}
	l.flight.digest = r.Trust.Digest(lineage.PurposeVote, &l.flight.vote)
	l.retries = 0
	l.retry.Clear()
	r.awaitVoters()
	r.vote(b, justified)
	r.renewIfOutvoted()
}

// lineagesFor proves the cohorts that signed the entries' evidence, except those sent lately.
func (r *Replica) lineagesFor(entries []wire.Entry, sent map[wire.Hash]time.Duration) []wire.Lineage {
	now := r.Host.Elapsed()
	if len(sent) > 1024 || r.cohort.Arc.Depth >= forgetfulDepth {
		clear(sent)
	}
	proofs := r.Directory.ProofsFor(entries, func(id wire.Hash) bool {
		at, ok := sent[id]
		return ok && now-at < lineageMemory || id == r.cohort.ID
	})
	for i := range proofs {
		sent[proofs[i].Cohort.Hash()] = now
	}
	return proofs
}

func (r *Replica) onBallot(seat int, ballot *wire.Ballot) {
	l := r.lead
	if l == nil || l.flight == nil || ballot.Round != l.flight.vote.Round {
		return
	}
	f := l.flight
	f.ballots.add(r, seat, f.digest, ballot.Signature)
	var cert safety.Cert
	quorum, ok := f.ballots.quorum(r, allSeats, func(quorum wire.Quorum) bool {
		checked, err := r.safety.Check(&wire.Cert{Vote: f.vote, Quorum: quorum})
		cert = checked
		return err == nil
	})
	if !ok {
		return
	}
	r.roll.signed |= quorum.Signers
	r.paceBlocks(f)
	l.flight = nil
	l.retry.Clear()
	r.absorb(r.self, cert)
	if r.lead == l {
		r.advance()
	}
}

func (r *Replica) awaitVoters() {
	l := r.lead
	wait := min(r.patience()/2<<min(l.retries, 3), 2*time.Second)
	if l.flight != nil {
		wait += max(r.broadcastTime(l.flight.size), sendTime(l.flight.proposal.Block.Msgsize()))
	}
	l.retries++
	l.retry.Within(wait)
}

// retryLead asks again those who have not answered, since a link may have been down.
func (r *Replica) retryLead() {
	switch l := r.lead; {
	case !l.open:
		r.sendToVoters(r.safety.Promises().End, l.timeouts.heard)
	case l.flight != nil:
		if l.flight.reminded = ^l.flight.ballots.heard; l.flight.proposal.Block.Msgsize() > largeBytes {
			r.sendToVoters(&wire.Reminder{Cohort: r.cohort.ID, Round: l.flight.vote.Round}, l.flight.ballots.heard)
		} else {
			r.sendToVoters(r.proposeAgain(), l.flight.ballots.heard)
		}
		if abstaining := r.abstaining(); abstaining != 0 &&
			bits.OnesCount64(abstaining|l.flight.ballots.good) >= r.cohort.Quorum() {
			r.PassTo(r.self)
		}
	default:
		return
	}
	r.awaitVoters()
}
