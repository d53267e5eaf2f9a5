package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Voters hold a block's Clocks to within seconds of their own, though their clocks may be minutes apart. So one whose
// clock is off tells the coordinator, which spreads the Clocks just enough for a super-majority. A hint proves nothing:
// a false one can only make keys late, or a block fail. If blocks keep failing, the coordinator suits every voter.

// wideAfter is how many terms must have ended on a block with Clocks before that. One may be any coordinator's death.
const wideAfter = 2

// clockwatch is what a voter knows of how Clocks have fared.
type clockwatch struct {
	// told is how far this voter's clock was ahead of the blocks' times when it last hinted, and met whether it has had a proposal in this term.
	told wire.Time
	met  bool
	// first and last are the rounds of this term's proposals that rest on hints.
	first, last wire.Round
	// failures counts the recent terms that ended before the last was certified.
	failures int
	failedAt time.Duration
}

// hintClock follows each proposal that this voter has judged.
func (r *Replica) hintClock(b *wire.Block, parentTime wire.Time, refused bool) {
	w, now := &r.clockwatch, wire.TimeOf(r.Host.Now())
	w.saw(b)
	unsure := !w.met && (b.Time == parentTime || w.failures > 0) // a time that stands says nothing of the coordinator's clock
	if w.met = true; refused || unsure || max(now-b.Time-w.told, w.told+b.Time-now) > wire.Time(0).Add(txn.ClockGrain) {
		w.told = now - b.Time
		r.roster.Send(r.Coordinator(), &wire.ClockHint{Cohort: r.cohort.ID, Now: now})
	}
}

func (w *clockwatch) saw(b *wire.Block) {
	if b.Clocks() != (wire.Clocks{}) {
		w.watch(b.Round)
	}
}

func (w *clockwatch) watch(round wire.Round) { w.first, w.last = cmp.Or(w.first, round), round }

func (w *clockwatch) endTerm(certified wire.Round, now time.Duration) {
	if w.last.After(certified) {
		w.failures, w.failedAt = w.recentFailures(now)+1, now
		if !w.first.After(certified) { // those Clocks had served, so a run of deaths must not make keys ever later
			w.failures = min(w.failures, wideAfter)
		}
	}
	*w = clockwatch{failures: w.recentFailures(now), failedAt: w.failedAt}
}

func (w *clockwatch) recentFailures(now time.Duration) int {
	if now-w.failedAt > maxClockLag {
		return 0
	}
	return w.failures
}

func (l *proposer) onClockHint(seat int, hint *wire.ClockHint) {
	if l.leads == nil {
		l.leads = make([]time.Duration, len(l.replica.cohort.Voters))
	}
	now := wire.TimeOf(l.replica.Host.Now())
	bounds := txn.Loosest(now)
	l.leads[seat] = time.Duration(min(max(hint.Now, bounds.Slow), bounds.Fast)-now) * time.Millisecond
}

// clockLag is how far the coordinator's clock is behind those of enough voters to certify its blocks, if that is much.
// It dates them by theirs, or the arc's time would stand still, and no attempt pass its deadline. Hints that keep failing are given up.
func (l *proposer) clockLag() time.Duration {
	r := l.replica
	var ahead []time.Duration
	for seat, lead := range l.leads {
		if lead > maxClockLead/2 && !r.roster.Down(r.cohort.Voters[seat].ID) {
			ahead = append(ahead, lead)
		}
	}
	needed := max(r.cohort.Quorum()-1, 1)
	if len(ahead) < needed || r.clockwatch.recentFailures(r.Host.Elapsed()) >= wideAfter {
		return 0
	}
	slices.Sort(ahead)
	return ahead[len(ahead)-needed]
}

// Clocks and Lapse implement reads.Proposer.
func (l *proposer) Clocks() wire.Clocks {
	r := l.replica
	leads := make([]time.Duration, 0, 64)
	for seat, lead := range l.leads {
		if lead.Abs() < txn.MaxSkew && !r.roster.Down(r.cohort.Voters[seat].ID) {
			leads = append(leads, lead)
		}
	}
	return suitClocks(wire.TimeOf(r.Host.Now()), leads, r.cohort.Quorum(), r.clockwatch.recentFailures(r.Host.Elapsed()))
}

func (l *proposer) Lapse(runs txn.Overdue) {
	l.queue.Lapse(runs)
	l.Wake(0)
}

// suitClocks gives Clocks that suit the coordinator, and enough of the voters whose clocks are so far ahead of its own.
func suitClocks(now wire.Time, leads []time.Duration, quorum, failures int) wire.Clocks {
	var behind, ahead, delay time.Duration
	if failures < wideAfter {
		slices.SortStableFunc(leads, func(a, b time.Duration) int { return cmp.Compare(a.Abs(), b.Abs()) })
		leads = leads[:min(len(leads), quorum)]
	} else {
		delay = txn.ClockGrain << min(failures-wideAfter, 8) // proposals may be slow to arrive
	}
	for _, lead := range leads {
		behind, ahead = min(behind, lead+txn.ClockGrain), max(ahead, lead-txn.ClockGrain)
	}
	// Any voter that takes the block's time must find these in bounds, whatever others have hinted.
	return wire.Clocks{Slow: now.Add(max(behind, maxClockLag-txn.MaxSkew)), Fast: now.Add(min(ahead+delay, maxClockLag))}
}
