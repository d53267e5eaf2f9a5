package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// lapseMemory outlasts the proofs of other errands, which say nothing of the one that lapsed.
const lapseMemory = 15 * time.Second

// flow is how one kind of errand is getting on.
type flow struct {
	host.Pace
	// provedAt is when the last proof came, and newest when the youngest proved errand began.
	provedAt, newest time.Duration
	bypass           bypass
	crowd            crowd
	// lapsed is how long an errand was given that was cancelled with no retry, or in an outage before
	// every voter had been asked. Patience that outlasts the callers would ask one voter for ever.
	lapsed, lapsedAt time.Duration
}

func (r *route) patience(k kind) time.Duration {
	f := &r.flows[k]
	wait := r.courier.patience(k, f.Pace)
	if f.lapsed > 0 && (f.provedAt < f.lapsedAt || r.courier.host.Elapsed()-f.lapsedAt < lapseMemory) {
		return min(wait, max(f.lapsed/4, leastWait[k]))
	}
	return wait
}

func (r *route) wait(e *Errand, now time.Duration) {
	size := time.Duration(e.size())
	wait := r.courier.backOff(r.patience(e.kind), e.round) + max(min(size*waitPerByte, longestSending), size*spreadPerByte)
	e.due = now + wait
	r.alarm.Within(wait)
}

// measure takes in how long a proved errand took. Retried errands count too, or an arc that has
// become slow would never be measured, but an outage must not pass for slowness.
func (r *route) measure(e *Errand, now time.Duration) {
	f := &r.flows[e.kind]
	sample := min(now-e.began, 2*r.patience(e.kind))
	f.Measure(sample)
	r.courier.pace[e.kind].Measure(sample)
	r.keepAddresses(e, now)
	if f.provedAt, r.out = now, false; r.stalled {
		r.resume()
	}
}

func (r *route) provedAt() time.Duration {
	return max(r.flows[kindSubmit].provedAt, r.flows[kindRead].provedAt)
}
