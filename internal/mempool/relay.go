package mempool

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter passes its pending entries to the coordinator, and those that get late to the other voters.

const (
	// maxRelayed bounds how many of the oldest entries a voter shares at once.
	maxRelayed = 16
	// maxSharedBytes bounds what a voter has shared with all the others and not yet seen committed.
	maxSharedBytes = 16 << 10
)

// relay passes entries to another voter, in messages that stay well under the limit.
func (m *Mempool) relay(to wire.Key, entries []wire.Entry) {
	for len(entries) > 0 && to != m.Self {
		count, size := 0, 0
		for ; count < len(entries) && size < blocklog.ChainBytes; count++ {
			size += entries[count].Msgsize()
		}
		m.SendEntries(to, &wire.Submit{
			Position: m.Cohort.Arc.Start, Cohort: m.Cohort.ID, Entries: entries[:count], Relayed: true,
			Lineages: m.Lineages(entries[:count], map[wire.Hash]time.Duration{}),
		})
		entries = entries[count:]
	}
}

// lapsed reports whether an entry's card has expired or been revoked since it was admitted. No
// coordinator can be blamed for leaving it out, and none should propose it.
func (m *Mempool) lapsed(entry *wire.Entry) bool {
	return entry.Step == wire.StepVote && m.Trust.CheckGrant(&entry.Signed.Grant, wire.TimeOf(m.Host.Now())) != nil
}

// hand gives requests to the coordinator, which may be this peer.
func (m *Mempool) hand(requests []*request) {
	var entries []wire.Entry
	for _, s := range requests {
		switch {
		case s.done:
		case m.lapsed(&s.entry) || m.abandoned(s) || s.unrelayed && m.Host.Elapsed()-s.asked > heavyLife:
			m.remove(s)
		case m.queue == nil:
			entries = append(entries, s.entry)
		case m.queue.Add(s.entry, m.Host.Elapsed()) != nil:
			m.remove(s) // its client will send it again
		}
	}
	m.relay(m.Terms.Coordinator(), entries)
	if m.queue != nil {
		m.queue.wake()
	}
}

// Resubmit follows a change of term. A coordinator that only renewed its own gets no more time,
// and unless this voter complained of the last, only one successor does: or liars could pass the
// role among themselves for ever.
func (m *Mempool) Resubmit(newCoordinator, complained bool) {
	for _, s := range m.oldest {
		if newCoordinator && (complained || !s.passedOn) {
			s.since, s.passedOn = m.Host.Elapsed(), true
		}
	}
	m.hand(slices.Clone(m.oldest))
}

// Inherited reports whether an entry that an earlier coordinator left is still waiting.
func (m *Mempool) Inherited() bool {
	return slices.ContainsFunc(m.oldest, func(s *request) bool { return s.passedOn && !s.done })
}

// Review drops what nobody wants any more, shares entries that are getting late with the
// other voters, so that they time them too, and reports whether one is overdue.
func (m *Mempool) Review(timeout time.Duration) (overdue bool) {
	now := m.Host.Elapsed()
	out := len(m.oldest) > 0 && m.QuorumLost()
	// Every voter that shares sends to all the others. None need be told of a coordinator that is down.
	mayShare := !out && !m.Down(m.Terms.Coordinator()) && now-m.shared >= timeout
	var late, again []wire.Entry
	var toldBytes, againBytes, largest int
	for _, s := range m.oldest {
		if !s.done {
			largest = max(largest, s.size)
		}
	}
	for _, s := range slices.Clone(m.oldest) {
		// An arc that is out would otherwise come back to 20 s of requests that nobody waits for.
		if !s.done && (now-s.asked > EntryLife || out && m.pastDeadline(&s.entry, 0)) {
			m.remove(s)
		}
		if s.done || m.Terms.Coordinator() == m.Self {
			continue
		}
		if m.isHeavy(&s.entry) {
			s.since = now
			continue
		}
		if s.unrelayed {
			s.unrelayed = false
			if now-s.asked > heavyLife {
				m.remove(s)
				continue
			}
			m.relay(m.Terms.Coordinator(), []wire.Entry{s.entry})
		}
		allowed := timeout + roster.SendTime(m.bytes) + m.BroadcastTime(largest)
		waited := m.Terms.Waited(s.since)
		if waited >= allowed/2 && m.lapsed(&s.entry) {
			m.remove(s)
			continue
		}
		// A relay may have been lost with a link, and the client may not send the entry again in time.
		if waited >= allowed/2 && s.shared && now-m.nudged >= timeout && len(again) < maxRelayed && againBytes+s.size < roster.LargeBytes {
			again, againBytes = append(again, s.entry), againBytes+s.size
		}
		if waited >= allowed/2 && !s.shared && mayShare && len(late) < maxRelayed && toldBytes < maxSharedBytes {
			s.shared, s.told = true, true
			late = append(late, s.entry)
		}
		if s.told {
			toldBytes += s.size
		}
		overdue = overdue || waited >= allowed
	}
	m.oldest = slices.DeleteFunc(m.oldest, func(s *request) bool { return s.done })
	if len(late) > 0 {
		m.shared = now
		for _, voter := range m.Cohort.Voters {
			if !m.Down(voter.ID) {
				m.relay(voter.ID, late)
			}
		}
	}
	if len(again) > 0 && !out {
		m.nudged = now
		m.relay(m.Terms.Coordinator(), again)
	}
	if len(m.oldest) > 0 {
		m.Terms.CheckWithin(timeout / 4)
	}
	return overdue
}

// abandoned reports whether a large entry is past its deadline, and not worth another sending.
func (m *Mempool) abandoned(s *request) bool {
	return hasLarge(&s.entry) && m.pastDeadline(&s.entry, 0)
}

func (m *Mempool) pastDeadline(entry *wire.Entry, after time.Duration) bool {
	return entry.Step == wire.StepVote && entry.Signed.Txns[0].Deadline < wire.TimeOf(m.Host.Now()).Add(after)
}
