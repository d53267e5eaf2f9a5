package mempool

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// relay passes requests to another voter, in messages that stay well under the limit.
func (m *Mempool) relay(to wire.Key, requests []*request) {
	for len(requests) > 0 && to != m.Self {
		var entries []wire.Entry
		for size := 0; len(requests) > 0 && size < blocklog.ChainBytes; requests = requests[1:] {
			if s := requests[0]; !s.done {
				entries, size = txn.Pack(entries, &s.entry), size+s.entry.Msgsize()
			}
		}
		if len(entries) > 0 {
			m.SendEntries(to, &wire.Submit{
				Position: m.Cohort.Arc.Start, Cohort: m.Cohort.ID, Entries: entries, Relayed: true,
				Lineages: m.Lineages(entries, map[wire.Hash]time.Duration{}),
			})
		}
	}
}

// hand gives requests to the coordinator again. It may be this peer.
func (m *Mempool) hand(requests []*request) {
	var timed []*request
	for _, s := range requests {
		switch {
		case s.done:
		case m.lapsed(&s.entry) || m.unwanted(s):
			m.remove(s)
		case m.queue != nil:
			s.timedElsewhere = s.timedElsewhere || s.timing != nil
			m.stopTiming(s)
			if m.queue.add(s.sender, s.entry, m.Host.Elapsed(), s.ticket) != nil {
				m.remove(s) // its client will send it again
			}
		case s.timing != nil:
			timed = append(timed, s)
		}
	}
	m.relay(m.Terms.Coordinator(), timed)
	if m.queue != nil {
		m.queue.wake()
	}
}

// Resubmit follows a change of term. A coordinator that only renewed its own gets no more time,
// and unless this voter complained of the last, only one successor does: or liars could pass the
// role among themselves for ever.
func (m *Mempool) Resubmit(newCoordinator, complained bool) {
	now := m.Host.Elapsed()
	if newCoordinator {
		m.blamedUntil = 0
	}
	if newCoordinator && complained {
		clear(m.starving)
	}
	for _, s := range slices.Clone(m.oldest) {
		t := s.timing
		switch {
		case s.done || !newCoordinator:
		case m.expired(s):
			m.remove(s)
		case t != nil && (complained || !t.passedOn):
			t.since, t.owed, t.passedOn = now, now, !complained
		}
	}
	m.hand(slices.Clone(m.oldest))
	m.timeMore()
	if m.led && m.queue == nil {
		m.handOver()
	}
	m.led = m.queue != nil
}

// handOver sends a successor one block's worth of the old queue. Clients and voters send the rest themselves.
func (m *Mempool) handOver() {
	var rest []*request
	room := m.blockBytes
	for _, s := range slices.Backward(m.oldest) {
		if !s.done && s.timing == nil && s.size <= room {
			rest, room = append(rest, s), room-s.size
		}
	}
	slices.Reverse(rest)
	m.relay(m.Terms.Coordinator(), rest)
	for _, s := range slices.Clone(m.oldest) {
		if !s.done && s.timing == nil && len(s.clients) == 0 {
			m.remove(s)
		}
	}
}

// Inherited reports whether an entry that an earlier coordinator passed on is still waiting.
func (m *Mempool) Inherited() bool {
	return slices.ContainsFunc(m.oldest, func(s *request) bool { return s.timing != nil && s.timing.passedOn })
}
