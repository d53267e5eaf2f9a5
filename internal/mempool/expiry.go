package mempool

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A block that carries a dead write only to call it late costs as much as one that saves it. So
// work is dropped as soon as nobody waits for it, and an overload ends when its cause does.

// sweep drops the requests that are no longer worth a place in a block.
func (m *Mempool) sweep() {
	// An arc that is out would otherwise come back to 20 s of requests that nobody waits for.
	out := len(m.oldest) > 0 && m.QuorumLost()
	count := len(m.byTicket)
	for _, s := range slices.Clone(m.oldest) {
		if !s.done && !out {
			m.insistIfStarved(s)
		}
		if !s.done && (m.unwanted(s) || out && m.pastDeadline(&s.entry, 0)) {
			m.remove(s)
		}
	}
	m.oldest = slices.DeleteFunc(m.oldest, func(s *request) bool { return s.done })
	if m.queue != nil && len(m.byTicket) < count {
		m.queue.shed()
	}
}

// unwanted lets a small entry outlive its deadline while it is timed or next to be, or a censor would only have to wait for that.
func (m *Mempool) unwanted(s *request) bool {
	all, _ := s.windows(wire.Key{})
	switch {
	case s.timing != nil && s.timing.insisted:
		return m.Host.Elapsed()-s.asked > EntryLife+m.Terms.Due(s.size)
	case m.Host.Elapsed()-s.asked > EntryLife:
		return true
	case s.askedLate || !m.expired(s):
		return false
	case parcel.HasLarge(s.entry):
		return m.queue == nil || !m.queue.spreads(s.ticket)
	}
	return s.timing == nil && !s.timedElsewhere && m.next[all] != s
}

// expired reports whether a vote is past its deadline. One with evidence has an intent elsewhere, which needs the verdict.
func (m *Mempool) expired(s *request) bool {
	return m.pastDeadline(&s.entry, 0) && !s.entry.ShowsVotes()
}

func (m *Mempool) pastDeadline(entry *wire.Entry, after time.Duration) bool {
	return entry.Step == wire.StepVote && entry.Signed.Txns[0].Deadline < wire.TimeOf(m.Host.Now()).Add(after)
}

// lapsed reports whether an entry's card has expired or been revoked since it was admitted. No
// coordinator can be blamed for leaving it out, and none should propose it.
func (m *Mempool) lapsed(entry *wire.Entry) bool {
	return entry.Step == wire.StepVote && m.Trust.CheckGrant(&entry.Signed.Grant, wire.TimeOf(m.Host.Now())) != nil
}
