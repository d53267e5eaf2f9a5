package commit

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// An attempt may begin until its run times out, within these bounds. They leave room for
	// clocks to differ either way.
	minLife = 5 * time.Second
	maxLife = txn.MaxLife / 2
	// slowAfter is the silence that counts as a sign of trouble.
	slowAfter = 1500 * time.Millisecond
)

// run is one request, through all its attempts.
type run struct {
	*Driver
	txn         wire.Txn
	positions   []ring.Position
	began, ends time.Duration
	done        func(Outcome)

	timer, pause host.Timer
	// At most one of these is under way.
	lookup    errand
	lifeCheck *survey
	attempt   *attempt
	// floor is what the next attempt's deadline must exceed.
	floor wire.Time
	// doubt is whether an attempt was sent and has no certified no.
	doubt bool
	// busyUntil is how long an arc's last "try again" explains a wait better than silence does.
	busyUntil time.Duration
}

func (r *run) begin() {
	err := txn.Validate(&r.txn)
	if err == nil {
		err = txn.Permits(r.grant, &r.txn)
	}
	if rejection := (*txn.Rejection)(nil); errors.As(err, &rejection) {
		r.timer = r.host.After(0, func() { r.finish(Outcome{Code: codeOf(rejection.Reason), Detail: rejection.Detail}) })
		return
	}
	r.positions = txn.Positions(&r.txn)
	r.watch()
	r.prepare()
}

func (r *run) left() time.Duration { return max(0, r.ends-r.host.Elapsed()) }

func (r *run) watch() {
	r.timer = r.host.After(min(r.left(), slowAfter), func() {
		silent := r.silent()
		r.health.suspect(silent)
		if r.left() > 0 {
			r.watch()
		} else {
			r.timeOut(silent)
		}
	})
}

func (r *run) silent() []courier.Progress {
	switch {
	case r.attempt != nil:
		return r.attempt.silent()
	case r.lifeCheck != nil:
		return r.lifeCheck.silent()
	case r.lookup != nil:
		return []courier.Progress{r.lookup.Progress()}
	}
	return nil
}

// prepare gets the next attempt signed. An intent blocks its keys for as long as another of its
// arcs is out, so arcs that have shown trouble must first show life. An arc's answer also proves
// the time, if the start of its cohort is too long ago to do so.
func (r *run) prepare() {
	toProbe := r.health.suspects(r.post, r.positions)
	if len(toProbe) == 0 && !r.mayBeDated(r.clock.now()) {
		cohort := r.post.cohortAt(r.positions[0])
		if cohort == nil {
			r.lookup = r.post.locate(r.positions[0], func(courier.Delivery) {
				r.lookup = nil
				r.prepare()
			})
			return
		}
		r.clock.reached(cohort.Start.Time)
		if !r.mayBeDated(r.clock.now()) {
			toProbe = r.positions[:1]
		}
	}
	if len(toProbe) == 0 {
		r.queue(r)
	} else {
		r.probe(toProbe)
	}
}

func (r *run) mayBeDated(t wire.Time) bool { return r.clock.allows(t, r.began) || !txn.Writes(&r.txn) }

func (r *run) probe(positions []ring.Position) {
	ping := wire.Txn{App: r.txn.App, ID: host.NewID(r.host), Checks: r.txn.Checks}
	for i := range r.txn.Ops {
		ping.Ops = append(ping.Ops, wire.Op{Kind: wire.OpGet, Name: r.txn.Ops[i].Name})
	}
	check := &survey{entry: txn.Unsigned(wire.StepProbe, ping), refused: func(why *wire.Refusal) { r.turnAway(codeOf(why.Reason), why.Detail) }}
	check.done = func() {
		for i := range check.answers {
			r.observe(&check.answers[i])
		}
		if !r.clock.allows(r.clock.now(), r.began) {
			r.clock.set(timeOf(&check.answers[0]))
		}
		r.lifeCheck = nil
		r.queue(r)
	}
	r.lifeCheck = check
	check.start(r.host, r.post, check, positions)
}

func (r *run) nextAttempt(now wire.Time) wire.Txn {
	if r.txn.Attempt++; r.txn.Attempt == 1 {
		r.txn.Born = now
	}
	r.txn.Deadline = max(now.Add(min(max(r.left(), minLife), maxLife)), r.floor+1)
	return r.txn
}

func (r *run) ask(signed wire.Signed) {
	r.attempt = &attempt{signed: signed, positions: r.positions, busy: r.busy, observe: r.observe, ended: r.attemptEnded}
	r.attempt.start(r.host, r.post, r.attempt, r.positions)
}

func (r *run) attemptEnded(stopper *courier.Delivery) {
	a := r.attempt
	r.attempt = nil
	if a.resolve(stopper, r.resolutionEnded) != nil {
		r.resolving++
	}
	switch duplicates := a.count(wire.VerdictDuplicate); {
	case stopper == nil && (duplicates == 0 || duplicates == len(a.votes)):
		r.finish(Outcome{Code: Committed, Results: merge(a.votes, len(r.txn.Ops)), Proofs: a.votes})
	case stopper == nil:
		r.finish(tooOld)
	case stopper.Refusal == nil:
		r.refused(stopper)
	default:
		// A refusal is no vote. Whoever was sent the attempt can still have it applied.
		r.doubt = true
		r.turnAway(codeOf(stopper.Refusal.Reason), stopper.Refusal.Detail)
	}
}

// turnAway ends a run that can go no further. Only Unknown leaves open that a write took effect.
func (r *run) turnAway(code Code, detail string) {
	if r.doubt && txn.Writes(&r.txn) {
		code, detail = Unknown, "the request was refused after it had been sent: "+detail
	}
	r.finish(Outcome{Code: code, Detail: detail})
}

var tooOld = Outcome{Code: Unknown, Detail: "the request id is too old to judge: read the keys to see whether it was applied"}

var finalCodes = map[wire.Verdict]Code{
	wire.VerdictCheckFailed: CheckFailed, wire.VerdictWrongKind: Invalid, wire.VerdictMismatch: Invalid,
	wire.VerdictTooLarge: TooLarge, wire.VerdictFull: Full,
}

func (r *run) refused(d *courier.Delivery) {
	result, blockTime := resultOf(d), timeOf(d)
	if code, final := finalCodes[result.Verdict]; final {
		if r.doubt && result.Verdict != wire.VerdictCheckFailed && result.Verdict != wire.VerdictWrongKind {
			r.turnAway(code, result.Detail) // no arc remembers this no, so it stops no earlier attempt
			return
		}
		r.finish(Outcome{Code: code, Detail: result.Detail, Proofs: []courier.Delivery{*d}})
		return
	}
	switch {
	case result.Verdict == wire.VerdictRetry:
		r.floor, r.busyUntil = max(r.txn.Deadline, result.Floor), r.host.Elapsed()+slowAfter
	case result.Verdict == wire.VerdictTooOld && blockTime <= r.txn.Deadline:
		r.finish(tooOld)
		return
	default:
		// The attempt was late or early. No run lasts long enough to be forgotten, so one that
		// seems too old was signed by a slow clock.
		r.doubt = r.doubt || !result.Verdict.No()
		r.floor = 0
		r.clock.set(blockTime)
	}
	r.pause = r.host.After(backoff(r.host, int(r.txn.Attempt)-1), r.prepare)
}

// merge puts each arc's results in the order of the ops. Two votes overlap if an arc split
// between them, and then they agree.
func merge(votes []courier.Delivery, ops int) []wire.OpResult {
	last := resultOf(&votes[len(votes)-1])
	if len(last.Ops) == ops {
		return last.Ops
	}
	results := make([]wire.OpResult, ops)
	for i := range votes {
		for _, result := range resultOf(&votes[i]).Ops {
			results[result.Op] = result
		}
	}
	return results
}

func (r *run) timeOut(silent []courier.Progress) {
	outcome := Outcome{Code: Unavailable, Detail: "the timeout came before the next attempt could be sent; try a longer one"}
	if r.host.Elapsed() < r.busyUntil {
		outcome.Detail = "other transactions kept the keys busy until the timeout; try again, or with a longer timeout"
	} else if len(silent) > 0 {
		outcome.Detail = "an arc did not answer before the timeout"
		outcome.Progress = new(slices.MinFunc(silent, func(a, b courier.Progress) int { return (a.Answered - a.Need) - (b.Answered - b.Need) }))
	}
	if a := r.attempt; a != nil {
		a.stop()
		r.doubt = r.doubt || a.sent
	}
	if r.doubt && txn.Writes(&r.txn) {
		outcome.Code = Unknown
	}
	r.finish(outcome)
}

func (r *run) finish(outcome Outcome) {
	done := r.done
	r.cancel()
	outcome.Txn = r.txn
	done(outcome)
}

func (r *run) cancel() {
	if r.done == nil {
		return
	}
	r.done = nil
	r.running--
	r.timer.Stop()
	if r.pause != nil {
		r.pause.Stop()
	}
	if r.attempt != nil {
		r.attempt.stop()
	}
	if r.lifeCheck != nil {
		r.lifeCheck.stop()
	}
	if r.lookup != nil {
		r.lookup.Cancel()
	}
}
