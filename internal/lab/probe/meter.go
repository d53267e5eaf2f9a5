package probe

import (
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
)

// readEvery is about the most that is lost of a peer that dies.
const readEvery = 10 * time.Second

// Schedule is what a Meter needs of the scenario.
type Schedule struct {
	record.Tracing
	record.Periods
	SampleEvery time.Duration
}

// ScheduleOf gives it.
func ScheduleOf(s *scenario.Scenario) *Schedule {
	return &Schedule{record.TracingOf(s), record.PeriodsOf(s), s.Record.StatusEvery.Duration}
}

// Meter is the spent.Listener of one start of a peer, and reads its totals.
type Meter struct {
	*Schedule
	// Now is the scenario's time.
	Now func() time.Duration

	mu    sync.Mutex
	heard record.Spent
	last  record.PeerSpent
}

// Answered implements spent.Listener.
func (m *Meter) Answered(arc ring.Arc, tag spent.Tag, queue, rounds time.Duration) {
	if m.Picks(record.Write, tag) && m.Now() > 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.heard.Votes = append(m.heard.Votes, record.Vote{Tag: tag, Arc: arc, Queue: queue, Rounds: rounds})
	}
}

// Changed implements spent.Listener.
func (m *Meter) Changed(change spent.Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heard.Changes = append(m.heard.Changes, record.Change{At: m.Now(), Change: change, Voters: 1})
}

// Read follows each sample, and gives what is new, or nil. It asks for the totals only now and then, and where a period ends.
// It leaves Host for the caller to fill in.
func (m *Meter) Read(sample *record.Sample, totals func() (spent.Figures, record.Costs)) *record.Spent {
	m.mu.Lock()
	news := m.heard
	m.heard = record.Spent{}
	m.mu.Unlock()
	last, half := m.last, m.SampleEvery/2
	if last.Span == 0 || sample.At+half-last.From >= readEvery || m.At(sample.At+half) != m.At(last.From+half) {
		m.last.From = sample.At
		m.last.Figures, m.last.Costs = totals()
		m.last.LineBytes, m.last.CopyBytes = sample.SentBytes, sample.HandoffBytesOut
		if from := m.At(last.From + half); last.Span > 0 && m.last.Span > last.Span && from >= 0 {
			news.Peers = []record.PeerSpent{{
				From: from, Peer: sample.Peer, Figures: m.last.Figures.Since(&last.Figures), Costs: m.last.Costs.Since(last.Costs), Seats: seatsOf(sample),
			}}
		}
	}
	if len(news.Peers)+len(news.Votes)+len(news.Changes) == 0 {
		return nil
	}
	return &news
}

func seatsOf(sample *record.Sample) (seats []ring.Arc) {
	for i := range sample.Arcs {
		if held := &sample.Arcs[i]; held.Votes() {
			seats = append(seats, held.Arc)
		}
	}
	return seats
}
