package spent

import (
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// mostPlausible bounds every figure of a Load.
const mostPlausible = 1e9

// LoadOf sums up an arc for people. pace is the bytes a second that the peer's uplink is known to carry, or 0.
func (f *Figures) LoadOf(arc ring.Arc, pace float64) wire.Load {
	load, seconds, ms := f.machineLoad(pace), max(f.Span, time.Second).Seconds(), milliseconds
	if a := f.Of(arc); a != nil {
		load.WritesPerS, load.ReadsPerS, load.RefusedPerS = round(float64(a.Writes)/seconds), round(float64(a.Reads)/seconds), round(float64(a.Refused)/seconds)
		load.WaitP50Ms, load.WaitP99Ms = ms(a.Wait.Quantile(0.5)), ms(a.Wait.Quantile(0.99))
		load.QueueMs, load.RoundsMs, load.BacklogMs = ms(a.Queue.Mean()), ms(a.Rounds.Mean()), ms(a.Uplink.Mean())
		load.Sending = max(load.Sending, round(a.Sending(pace)))
	}
	return load
}

func (f *Figures) machineLoad(pace float64) wire.Load {
	stalled := f.Stalled.Seconds() / max(f.Span, time.Second).Seconds()
	return wire.Load{SyncMs: milliseconds(f.Syncs.Mean()), Stalled: round(stalled), Sending: round(sending(f.SentBytes, f.Span, pace))}
}

func round(x float64) float64 { return math.Round(100*x) / 100 }

func milliseconds(d time.Duration) float64 { return round(1000 * d.Seconds()) }

// Plausible is another peer's load, or none if it has a figure that no peer could have measured.
func Plausible(l wire.Load) wire.Load {
	for _, figure := range []float64{l.WritesPerS, l.ReadsPerS, l.RefusedPerS, l.WaitP50Ms, l.WaitP99Ms, l.QueueMs, l.RoundsMs, l.BacklogMs, l.SyncMs, l.Stalled, l.Sending, l.Lost} {
		if !(figure >= 0 && figure <= mostPlausible) {
			return wire.Load{}
		}
	}
	return l
}

// Why gives the reasons that a load shows. usualRate is the median arc's requests a second, or Unknown.
func Why(l *wire.Load, usualRate float64) []Reason {
	of := func(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
	facts := Facts{Rate: l.RequestsPerS(), UsualRate: usualRate, RefusedRate: l.RefusedPerS, Sync: of(l.SyncMs), Backlog: of(l.BacklogMs), Sending: l.Sending, Stalled: l.Stalled, Lost: l.Lost}
	return facts.Reasons()
}
