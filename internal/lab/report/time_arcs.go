package report

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
)

// arcSpan is an arc in a window. Its histograms are its coordinators'.
type arcSpan struct {
	spent.ArcFigures
	voters, coordinators []*peerSpan
	rate                 float64
	// locked counts those of the unanswered whose errors blame another arc.
	unanswered, locked int
	terms, handoffs    int
	// ended counts the terms by the reason that most voters gave.
	ended map[string]int
}

func (s *span) gatherArcs() {
	arcs := map[ring.Arc]*arcSpan{}
	of := func(arc ring.Arc) *arcSpan {
		if arcs[arc] == nil {
			arcs[arc] = &arcSpan{ArcFigures: spent.ArcFigures{Arc: arc}, ended: map[string]int{}}
		}
		return arcs[arc]
	}
	writeRates := map[ring.Arc][]float64{}
	for _, p := range s.peers {
		for _, arc := range p.Seats {
			of(arc).voters = append(of(arc).voters, p)
		}
		for i := range p.Arcs {
			figures, a := &p.Arcs[i], of(p.Arcs[i].Arc)
			if a.Merge(figures); figures.Coordinated() {
				a.coordinators = append(a.coordinators, p)
			}
			writeRates[a.Arc] = append(writeRates[a.Arc], p.rate(figures.Writes))
		}
	}
	live, heirs := slices.SortedFunc(maps.Keys(arcs), record.CompareArcs), map[ring.Arc][]ring.Arc{}
	for i, f := range s.Spent.Failures {
		if !s.has(f.Due) {
			continue
		}
		if heirs[f.Arc] == nil {
			heirs[f.Arc] = heirsOf(f.Arc, live)
		}
		a := of(heirs[f.Arc][i%len(heirs[f.Arc])])
		a.unanswered, a.locked = a.unanswered+f.Count, a.locked+f.Count*count(strings.Contains(f.Message, "another arc"))
	}
	for _, t := range turnsOf(s.Spent.Changes) {
		if s.has(t.at) && t.Term == 0 {
			of(t.Arc).handoffs++
		} else if s.has(t.at) {
			of(t.Arc).terms++
			of(t.Arc).ended[t.Why]++
		}
	}
	for _, arc := range slices.SortedFunc(maps.Keys(arcs), record.CompareArcs) {
		arcs[arc].rate = quantile(writeRates[arc], 0.5) + float64(arcs[arc].Reads)/s.seconds()
		s.arcs = append(s.arcs, arcs[arc])
	}
	s.usualRate = quantile(each(s.arcs, func(a *arcSpan) float64 { return a.rate }), 0.499)
}

// heirsOf are those that share an arc's errors: itself, unless it had split before the window.
func heirsOf(arc ring.Arc, live []ring.Arc) []ring.Arc {
	if heirs := where(live, arc.Covers); len(heirs) > 0 && heirs[0] != arc {
		return heirs
	}
	return []ring.Arc{arc}
}

func (s *span) isBusy(a *arcSpan) bool {
	return (&spent.Facts{Rate: a.rate, UsualRate: s.usualRate}).Busy()
}

// lostShare is 0 unless the unanswered are enough to make the arc's p99 infinite.
func (s *span) lostShare(a *arcSpan) float64 {
	if lost := ratio(float64(a.unanswered), float64(a.unanswered)+a.rate*s.seconds()); lost >= 0.01 {
		return lost
	}
	return 0
}

// quorum gives what the slowest voter of the quickest super-majority has.
func quorum[T cmp.Ordered](voters []*peerSpan, of func(*peerSpan) T) T {
	return quantile(each(voters, of), 2.0/3)
}

func (s *span) whyArc(a *arcSpan) []spent.Reason {
	facts := spent.Facts{
		Rate: a.rate, UsualRate: s.usualRate, Backlog: a.Uplink.Mean(),
		Sync:    quorum(a.voters, func(p *peerSpan) time.Duration { return p.Syncs.Mean() }),
		Stalled: quorum(a.voters, func(p *peerSpan) float64 { return p.share(p.Stalled) }),
		Sending: quorum(a.voters, func(p *peerSpan) float64 { return p.share(p.sending) }),
	}
	faults := s.faults(a)
	if len(faults) == 0 { // an arc that is out turns requests away too
		facts.RefusedRate = float64(a.Refused) / s.seconds()
	}
	var others []spent.Reason
	for _, p := range a.coordinators {
		facts.Stalled, facts.Sending = max(facts.Stalled, p.share(p.Stalled)), max(facts.Sending, p.fullest)
		others = append(others, s.host(p.Host).strain()...)
		for _, other := range s.arcs {
			if other != a && !s.isBusy(a) && s.isBusy(other) && slices.Contains(other.voters, p) {
				others = append(others, spent.Because(spent.OtherArc, "its coordinator also votes in the busy %s", other.Arc))
			}
		}
	}
	if a.locked > 0 && len(facts.Reasons()) == 0 { // a slow arc's errors say the same
		others = append(others, spent.Because(spent.OtherArc, "%d unanswered requests may have met its locks", a.locked))
	}
	if a.handoffs > 0 {
		others = append(others, spent.Because(spent.Handoff, "%d", a.handoffs))
	}
	if len(a.voters) == 0 {
		others = append(others, spent.Because(spent.Fault, "none of its voters reported"))
	}
	return gathered(slices.Concat(faults, facts.Reasons(), others))
}

// stops reports whether an event takes a peer out of its arcs.
func stops(e *plan.Event) bool {
	return slices.Contains([]plan.Action{plan.Kill, plan.PowerLoss, plan.Freeze, plan.Stop}, e.Action)
}

// faults are the cuts that parted an arc's voters, and its terms that did not end by choice.
func (s *span) faults(a *arcSpan) (reasons []spent.Reason) {
	among := func(peers ...int) int {
		return len(where(a.voters, func(p *peerSpan) bool { return slices.Contains(peers, p.Peer) }))
	}
	stopped := 0
	for i, e := range s.Events {
		healed := func(h plan.Event) bool {
			return h.Action == plan.Heal && h.Cut == e.Cut && h.At+host.RequestTimeout < s.from
		}
		if e.Action == plan.Cut && e.At < s.to+host.RequestTimeout && !slices.ContainsFunc(s.Events[i:], healed) && among(e.Side...) > 0 && (e.At < s.to || a.unanswered > 0) {
			reasons = append(reasons, spent.Because(spent.Fault, "the cut at %.0f s took %d of its voters", e.At.Seconds(), among(e.Side...)))
		} else if stops(&e) && s.has(e.At) {
			stopped += among(e.Peer)
		}
	}
	if 3*stopped >= len(a.voters) && stopped > 0 {
		reasons = append(reasons, spent.Because(spent.Fault, "%d of its voters stopped", stopped))
	}
	lost := a.ended[spent.WhyDown]
	// A starved host's longer pauses are silences too.
	starved := func(p *peerSpan) bool { return len((&spent.Facts{Stalled: p.share(p.Stalled)}).Reasons()) > 0 }
	if stopped > 0 || !slices.ContainsFunc(a.coordinators, starved) {
		lost += a.ended[spent.WhySilent]
	}
	if lost > 0 {
		reasons = append(reasons, spent.Because(spent.Fault, "terms whose coordinator was down or silent: %d", lost))
	}
	return reasons
}

func (s *span) slowestArcs(w *Window) *table {
	t := &table{
		Title: "The slowest arcs", Note: "First those that left 1% unanswered, then by the p99 wait. trace.txt has each one's terms, epochs and errors.", Words: 1, Wordy: true,
		Head: []string{"Arc", "Requests/s", "Unanswered", "p50 ms", "p99 ms", "Queue, p99", "Rounds, p99", "New terms", "Why"},
	}
	arcs := slices.Clone(s.arcs)
	slices.SortStableFunc(arcs, func(a, b *arcSpan) int {
		return cmp.Or(cmp.Compare(s.lostShare(b), s.lostShare(a)), cmp.Compare(b.Wait.Quantile(0.99), a.Wait.Quantile(0.99)))
	})
	for i, a := range arcs {
		if i < laggards || s.isBusy(a) && len(t.Rows) < 2*laggards {
			why := s.whyArc(a)
			w.SlowestArcs = append(w.SlowestArcs, Laggard{a.Arc.String(), why})
			t.add(a.Arc, a.rate, a.unanswered, a.Wait.Quantile(0.5), a.Wait.Quantile(0.99), a.Queue.Quantile(0.99), a.Rounds.Quantile(0.99), a.terms, because(why))
		}
	}
	t.Note += " Busy arcs follow."
	return t
}
