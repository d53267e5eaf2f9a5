package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// lapseMemory outlasts the proofs of other errands, which say nothing of the one that lapsed.
	lapseMemory = 15 * time.Second
	// An errand is first sent again within one of so many parts of the time that it is likely to be given.
	lifeParts = 4
	// An errand of up to smallBytes takes about as long on any uplink. Until a larger one has been timed, the arc's are
	// taken to be untriedSlowness times slower than a usual home's.
	smallBytes      = 4 << 10
	untriedSlowness = 16
)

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
	// perByte is what the last errand of over smallBytes took beyond the least wait, or 0.
	perByte time.Duration
}

func (r *route) patience(k kind) time.Duration {
	f := &r.flows[k]
	wait := r.courier.patience(k, f.Pace)
	if f.lapsed > 0 && (f.provedAt < f.lapsedAt || r.courier.host.Elapsed()-f.lapsedAt < lapseMemory) {
		return min(wait, max(f.lapsed/lifeParts, leastWait[k]))
	}
	return wait
}

// mostPatience leaves a write time to be sent twice more. A few slow answers make patience as long as
// a timeout, and a peer that is that far behind drops some requests without a word.
func (e *Errand) mostPatience() time.Duration {
	if e.kind != kindSubmit || e.entry.Step != wire.StepVote {
		return longestWait
	}
	t := &e.entry.Signed.Txns[0]
	return max(time.Duration(t.Deadline-t.Birth())*time.Millisecond/lifeParts, eagerWait)
}

// waitPerByte goes by the arc's own uplinks. Sending a large entry again too soon has every voter share it, which stops a slow arc.
func (f *flow) waitPerByte(e *Errand) time.Duration {
	switch {
	case e.kind != kindSubmit || e.size() <= smallBytes:
		return waitPerByte
	case f.perByte == 0:
		return untriedSlowness * waitPerByte
	}
	return max(waitPerByte, 2*f.perByte)
}

// crawls reports whether an entry is large for an arc whose uplinks have proved slow.
func (f *flow) crawls(e *Errand) bool { return f.perByte != 0 && f.waitPerByte(e) > 4*waitPerByte }

func (r *route) wait(e *Errand, now time.Duration) {
	size, round := time.Duration(e.size()), e.round
	if r.courier.client && e.kind == kindRead && r.out { // it may be the probe that a client's refusals wait for
		round = min(round, eagerRounds)
	}
	wait := r.courier.backOff(min(r.patience(e.kind), e.mostPatience()), round) + max(min(size*r.flows[e.kind].waitPerByte(e), longestSending), size*spreadPerByte)
	e.due = now + wait
	r.alarm.Within(wait)
}

// measure takes in how long a proved errand took. Retried errands count too, or an arc that has
// become slow would never be measured, but an outage must not pass for slowness.
func (r *route) measure(e *Errand, now time.Duration) {
	f := &r.flows[e.kind]
	sample := min(now-e.began, 2*r.patience(e.kind))
	f.Measure(sample)
	if size := e.size(); size > smallBytes {
		f.perByte = max((now-e.began-leastWait[e.kind])/time.Duration(size), 1)
	}
	r.courier.pace[e.kind].Measure(sample)
	r.keepAddresses(e, now)
	if f.provedAt, r.out = now, false; r.stalled {
		r.resume()
	}
}

func (r *route) provedAt() time.Duration {
	return max(r.flows[kindSubmit].provedAt, r.flows[kindRead].provedAt)
}
