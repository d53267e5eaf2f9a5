package commit

import (
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var firstRefusalUnknown = Outcome{
	Code:   Unknown,
	Detail: "this sending was refused, and the ring cannot tell what the request id was told before its upgrade: read the keys",
}

// inquiry resolves a refused attempt in all its arcs, to learn what earlier rules told its request.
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

// report ends a run with a certified refusal, or with the one that its id got before an upgrade.
func (r *run) report(refusal *courier.Delivery, outcome Outcome) {
	if r.call.NewID || !txn.InDoubt(resultOf(refusal)) {
		r.finish(outcome)
		return
	}
	if r.inquiry != nil {
		return
	}
	q := &inquiry{resolution: resolution{txn: r.txn, evidence: evidenceOf(outcome.Proofs)}}
	q.done = func() {
		if len(q.open) > 0 {
			outcome = firstRefusalUnknown
		} else if q.first != nil {
			outcome = *q.first
		}
		r.finish(outcome)
	}
	r.timer.Stop()
	r.inquiry, q.timer = q, r.host.After(r.left(), q.complete)
	q.start(r.host, r.post, q, r.positions)
}
