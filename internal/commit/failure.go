package commit

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A write that fails a check in one arc has used its id in all of them. An arc that has voted on it learns
// that from the resolution. Any other takes no arc's word for what the app sent, and so gets the signed request too.

// maxShowings is how often an arc gets that. An answer may be to the request for its vote, which has the same ticket.
const maxShowings = 3

// failure takes a write's failed check or op to its other arcs, in place of a plain resolution.
type failure struct {
	resolution
	signed  wire.Signed
	verdict wire.Verdict
	// voted are the arcs that may have, and so get the resolution next.
	voted []ring.Arc
	// showings counts, by an arc's first position, the answers to the signed request.
	showings map[ring.Position]int
	// untaken is whether an arc has been given up on that still lacks the failure.
	untaken bool
	// barred is an arc's lasting reason not to take it, such as having no room, or nil.
	barred *wire.Result
}

// shareFailure calls done once the other arcs have taken stopper's failure, or have had their time, and says which. It
// reports false, and does nothing, if there are none.
func (a *attempt) shareFailure(stopper *courier.Delivery, done func(taken bool, barred *wire.Result)) bool {
	others := slices.DeleteFunc(slices.Clone(a.positions), resultOf(stopper).Arc.Contains)
	if len(others) == 0 {
		return false
	}
	if txn.HoldsIntent(resultOf(stopper)) {
		others = slices.Clone(a.positions)
	}
	f := &failure{signed: a.signed, verdict: resultOf(stopper).Verdict, voted: slices.Clone(a.asked), showings: map[ring.Position]int{}}
	for _, arc := range a.postponed { // that sent the request back, unless it has been asked again
		if i := slices.IndexFunc(f.voted, arc.Overlaps); i >= 0 {
			f.voted = slices.Delete(f.voted, i, i+1)
		}
	}
	f.resolution = resolution{txn: a.signed.Txns[0], evidence: evidenceOf([]courier.Delivery{*stopper})}
	f.done = func() { done(len(f.open) == 0 && !f.untaken, f.barred) }
	f.timer = a.host.After(resolveTime+sendingTime(&f.txn, len(others)), f.complete)
	f.start(a.host, a.post, f, others)
	return true
}

func (f *failure) entryFor(to target, alone bool) (wire.Entry, bool) {
	if slices.ContainsFunc(f.voted, to.arc.Overlaps) {
		return f.resolution.entryFor(to, alone)
	}
	return wire.Entry{Step: wire.StepVote, Signed: f.signed, Evidence: f.evidence}, true
}

// hear leaves each arc with the failure, or else with a resolution, so that no intent stays.
func (f *failure) hear(d *courier.Delivery) bool {
	arc := d.Cohort.Arc.Arc
	switch {
	case d.Refusal != nil:
		f.showings[arc.Start] = maxShowings
	case resultOf(d).Verdict == f.verdict:
		return true
	case resultOf(d).Verdict != wire.VerdictDone:
		f.showings[arc.Start]++
		if code := finalCodes[resultOf(d).Verdict]; code == Full || code == Denied {
			f.barred = resultOf(d)
		} else if resultOf(d).Verdict == wire.VerdictWait && f.showings[arc.Start] == maxShowings { // a failure waits for no lock, only for room to be refused
			f.barred = &wire.Result{Verdict: wire.VerdictFull, Detail: txn.FullOfRequestsDetail()}
		}
	case txn.WantsRequest(resultOf(d)) && f.showings[arc.Start] < maxShowings:
		f.voted = slices.DeleteFunc(f.voted, arc.Overlaps)
		return false
	default:
		f.untaken = f.untaken || txn.WantsRequest(resultOf(d))
		return true
	}
	f.voted = append(f.voted, arc)
	return false
}

// failEverywhere reports a failure only once the run's other arcs have it too. One that lacks it may fail a resend
// in another way, or apply another request under the id.
func (r *run) failEverywhere(a *attempt, stopper *courier.Delivery) bool {
	if stopper == nil || stopper.Refusal != nil || !txn.FailsEverywhere(&r.txn, resultOf(stopper).Verdict) {
		return false
	}
	failed := *stopper
	unrecorded := "one arc has not recorded that the request failed in another (" + resultOf(&failed).Detail + "); try again"
	report := func(taken bool, barred *wire.Result) {
		switch {
		case r.done == nil:
		case !taken && barred != nil && finalCodes[barred.Verdict] == Full: // `full` would say that the id can be used again
			r.fail(&failed, resultOf(&failed).Detail)
		case !taken && barred != nil: // no retry would help, and the arc that failed it lets no sending apply
			r.finish(Outcome{Code: finalCodes[barred.Verdict], Detail: barred.Detail})
		case !taken && r.call.NewID:
			r.turnAway(Unavailable, unrecorded)
		case !taken:
			r.finish(Outcome{Code: Unknown, Detail: unrecorded})
		default:
			r.fail(&failed, resultOf(&failed).Detail)
		}
	}
	if !a.shareFailure(&failed, func(taken bool, barred *wire.Result) { report(taken, barred); r.resolutionEnded() }) {
		return false
	}
	r.resolving++
	r.timer.Stop()
	r.timer = r.host.After(r.left(), func() { report(false, nil) })
	return true
}
