package result

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/real/column"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/spent"
)

const (
	// Where the time went may take one of spentParts of a file, and the history has the rest.
	spentParts = 3
	// maxErrorSpan is the longest over which errors are counted together.
	maxErrorSpan = 10 * time.Second
)

// packSpent thins the traced requests to one in 2^level, until the rest fits or cannot be made to. It changes the figures.
func packSpent(s *record.Spent, tracing record.Tracing, limit int) (packed []byte, level int, err error) {
	coarsenSpent(s)
	for ; ; level++ {
		keepTraced(s, tracing.Thinner(level))
		for i := range s.Failures {
			s.Failures[i].Due = floor(s.Failures[i].Due, errorSpan(level))
		}
		s.Order()
		if packed, err = column.Pack(*s, nil); err != nil || len(packed) <= limit || level == maxThinning {
			return packed, level, err
		}
	}
}

// errorSpan divides each later level's.
func errorSpan(level int) time.Duration {
	return []time.Duration{time.Second, time.Second, maxErrorSpan / 2, maxErrorSpan}[min(level, 3)]
}

func keepTraced(s *record.Spent, tracing record.Tracing) {
	s.Calls = slices.DeleteFunc(s.Calls, func(c record.Call) bool { return !tracing.Picks(c.Class, c.Tag) })
	s.Votes = slices.DeleteFunc(s.Votes, func(v record.Vote) bool { return !tracing.Picks(record.Write, v.Tag) })
}

func coarsenSpent(s *record.Spent) {
	round := func(times ...*time.Duration) {
		for _, t := range times {
			*t = t.Round(time.Millisecond)
		}
	}
	for i := range s.Calls {
		c := &s.Calls[i]
		c.Due = floor(c.Due, time.Second)
		round(&c.Wait, &c.Finding, &c.Retrying, &c.Waiting, &c.Reaching, &c.InArc)
	}
	for i := range s.Votes {
		round(&s.Votes[i].Queue, &s.Votes[i].Rounds)
	}
	for i := range s.Changes {
		round(&s.Changes[i].At)
	}
	for i := range s.Peers {
		p := &s.Peers[i]
		round(&p.Span, &p.OnDisk, &p.Stalled, &p.Syncs.Total, &p.CPU, &p.CoreWait)
		p.SentBytes, p.LineBytes, p.CopyBytes, p.WrittenBytes = 0, roundBytes(p.LineBytes), roundBytes(p.CopyBytes), roundBytes(p.WrittenBytes)
		for j := range p.Arcs {
			round(&p.Arcs[j].Led)
			p.Arcs[j].LedBytes = roundBytes(p.Arcs[j].LedBytes)
			for _, h := range []*spent.Histogram{&p.Arcs[j].Queue, &p.Arcs[j].Rounds, &p.Arcs[j].Wait, &p.Arcs[j].Uplink} {
				round(&h.Total)
			}
		}
	}
}
