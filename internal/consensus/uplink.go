package consensus

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator sends each block to every voter over one home uplink. If that outlasts their
// patience they depose it, and each successor tries the same block again, for ever.

const (
	// firstBlockBytes reaches a super-majority of 19 in under a second at 10 Mbit/s.
	firstBlockBytes = 64 << 10
	// maxGrowth bounds how much larger a block may be than any before it.
	maxGrowth = 8
	// maxSharedBytes bounds what a voter has shared with all the others and not yet seen committed.
	maxSharedBytes = 16 << 10
	// largeBytes is the size from which sending something twice costs more than a round trip.
	largeBytes = 16 << 10
	// slowestLink, in bytes a second, stretches waits for large blocks.
	slowestLink = 1 << 20
)

func sendTime(bytes int) time.Duration { return time.Duration(bytes) * time.Second / slowestLink }

// broadcastTime is how long the slowest link takes to send something to every voter.
func (r *Replica) broadcastTime(bytes int) time.Duration {
	return sendTime(bytes * len(r.cohort.Voters))
}

// paceBlocks fits the next blocks to what this coordinator has shown that it can send in time.
func (r *Replica) paceBlocks(certified *flight) {
	l, took, allowed := r.lead, r.Host.Elapsed()-certified.sent, r.patience()/2
	l.fastest = min(cmp.Or(l.fastest, took), took)
	l.pool.Pace(took, l.fastest)
	// What the fastest block took was round trips and syncs, which smaller blocks would not save.
	if sending := took - l.fastest; sending > 2*allowed {
		l.pool.BlockBytes = max(l.pool.BlockBytes/2, firstBlockBytes)
	} else {
		growth := int(allowed / max(sending, allowed/maxGrowth))
		l.pool.BlockBytes = min(max(l.pool.BlockBytes, growth*certified.size), txn.MaxBlockBytes)
	}
}

func (r *Replica) proposeAgain() *wire.Proposal {
	again := *r.lead.flight.proposal
	again.Reads, again.Lineages = nil, r.lineagesFor(again.Block.Entries, map[wire.Hash]time.Duration{})
	return &again
}

// onReminder relies on links keeping their order: a reminder that finds no proposal before it
// means that the proposal was lost, and not merely slow.
func (r *Replica) onReminder(from wire.Key, seat int, m *wire.Reminder) {
	switch l, v := r.lead, &r.voting; {
	case l != nil && l.flight != nil && l.flight.vote.Round == m.Round:
		if l.flight.reminded&(1<<seat) != 0 {
			l.flight.reminded &^= 1 << seat
			r.send(from, r.abridge(from, r.proposeAgain()))
		}
	case from != r.cohort.Coordinator(m.Round.Term):
	case m.Round.Term < r.term:
		r.sendNews(from)
	case v.ballot != nil && v.ballot.Round == m.Round:
		r.send(from, v.ballot)
	case !m.Round.After(v.seen):
		r.abstain(m.Round)
	case v.parked == nil || v.parked.Block.Round != m.Round:
		r.send(from, m)
	}
}
