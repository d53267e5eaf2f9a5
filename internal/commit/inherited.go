package commit

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var firstRefusalUnknown = Outcome{
	Code:   Unknown,
	Detail: "this sending was refused, and the ring cannot tell what the request id was told before its upgrade: read the keys",
}

// inquiry resolves a refused attempt in all its arcs, to learn of a failure that one has stored for its request.
type inquiry struct {
	resolution
	// first is that, once an arc has said that it inherited a failure.
	first *Outcome
}

func (q *inquiry) hear(d *courier.Delivery) bool {
	if !q.resolution.hear(d) {
		return false
	}
	switch verdict, detail := txn.Inherited(resultOf(d)); {
	case verdict == 0:
	case verdict != wire.VerdictCheckFailed && verdict != wire.VerdictWrongKind, q.first != nil && q.first.Code != finalCodes[verdict]:
		q.first = &firstRefusalUnknown
	default:
		q.first = &Outcome{Code: finalCodes[verdict], Detail: detail, Proofs: []courier.Delivery{*d}}
	}
	return true
}

// othersMayHaveInherited covers what the arc that refused cannot know: that the request's other arcs were upgraded after it.
func (r *run) othersMayHaveInherited(refusal *courier.Delivery) bool {
	result := resultOf(refusal)
	return txn.MayContradict(&r.txn, result) && slices.ContainsFunc(r.positions, func(at ring.Position) bool {
		return !result.Arc.Contains(at) && !inheritsNothing(r.post.cohortAt(at), timeOf(refusal))
	})
}

// inheritsNothing reports whether a lineage shows rules that leave no doubt from the ring's founding, or for longer than a resend may take.
func inheritsNothing(p *lineage.Proved, now wire.Time) bool {
	shows := func(c wire.Cohort) bool {
		return c.Rules >= txn.UndoubtedRules && (c.Epoch == 0 && c.Generation == 0 || now > txn.DoubtEnds(c.Start.Time))
	}
	return p != nil && (shows(p.Cohort.Cohort) || slices.ContainsFunc(p.Links, func(l wire.Link) bool { return shows(l.Cohort) }))
}

// report ends a run with a certified refusal, or with the one that a resend would get: from before an upgrade, or from another arc.
func (r *run) report(refusal *courier.Delivery, outcome Outcome) {
	inherits := !r.call.NewID && (txn.InDoubt(resultOf(refusal)) || r.othersMayHaveInherited(refusal))
	if !inherits && !txn.MayHideFailure(&r.txn, resultOf(refusal)) {
		r.finish(outcome)
		return
	}
	if r.inquiry != nil {
		return
	}
	q := &inquiry{resolution: resolution{txn: r.txn, evidence: evidenceOf(outcome.Proofs)}}
	q.done = func() {
		switch {
		case len(q.open) > 0 && inherits:
			outcome = firstRefusalUnknown
		case q.first != nil:
			outcome = *q.first
		case len(q.open) > 0:
			outcome = Outcome{Code: Unavailable, Detail: "one arc refused the request (" + outcome.Detail + "), and another did not answer; try again"}
		}
		r.finish(outcome)
	}
	r.timer.Stop()
	r.inquiry, q.timer = q, r.host.After(r.left(), q.complete)
	q.start(r.host, r.post, q, r.positions)
}
