package plan

import (
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// churn has a peer go away without notice and come back. One that is away when churn stops stays
// away, and an absence that would overlap one of its faults is skipped.
func (t *timeline) churn(peer int) {
	class, until := t.Members[peer].Class, min(t.ChurnUntil.Duration, t.Duration.Duration)
	if class.Session.Duration == 0 {
		return
	}
	length := func(mean scenario.Duration, times float64) time.Duration {
		return time.Millisecond + time.Duration(min(times*float64(mean.Duration), float64(until)))
	}
	// Sessions are shorter, and absences longer, at the quiet time of day.
	for at := length(class.Session, t.drawRemainder(class.Spread)); at < until; at += length(class.Session, t.drawSpan(class.Spread)*t.Activity(at)) {
		left := at
		at += length(class.Absence, t.drawSpan(class.Spread)/t.Activity(at))
		t.absence(peer, left, at, until)
	}
}

func (t *timeline) absence(peer int, from, to, until time.Duration) {
	if to >= until {
		to = forever
	}
	if !t.free(peer, span{from, to}) {
		return
	}
	t.Events = append(t.Events, Event{At: from, Action: PowerLoss, Fault: -1, Peer: peer})
	if to != forever {
		t.Events = append(t.Events, Event{At: to, Action: Start, Fault: -1, Peer: peer})
	}
}

// drawSpan has a mean of 1. It is log-normal, or exponential if there is no spread.
func (t *timeline) drawSpan(spread float64) float64 {
	if spread == 0 {
		return t.random.ExpFloat64()
	}
	return math.Exp(spread*t.random.NormFloat64() - spread*spread/2)
}

// drawRemainder is what is left of the span that a random moment falls in, which is more often a
// long one. Drawing a fresh span would start every run with a rush of departures.
func (t *timeline) drawRemainder(spread float64) float64 {
	if spread == 0 {
		return t.drawSpan(0)
	}
	return t.random.Float64() * t.drawSpan(spread) * math.Exp(spread*spread)
}
