package commit

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// withdrawal asks arcs to refuse a request's attempts up to a deadline. It keeps none of their values.
type withdrawal struct {
	canvass
	driver   *Driver
	id       wire.ID
	attempt  uint32
	deadline wire.Time
	// names has a key at each of positions.
	positions []ring.Position
	names     []wire.Name
	// mayHaveDated are the positions whose arcs have not found the deadline too far ahead.
	mayHaveDated []ring.Position
	// awaits is whether the driver's card may not withdraw the request, so that it can only see it lapse.
	awaits bool
	// source names the request's note, or where it was recalled from. It may be empty.
	source string
	// found hears each arc's word, and any but txn.FatePending is the last. refused ends the withdrawal too.
	found   func(txn.Fate, ring.Arc)
	refused func(*wire.Refusal)
}

func (d *Driver) newWithdrawal(of UnsettledWrite) *withdrawal {
	w := &withdrawal{driver: d, id: of.ID, attempt: of.Attempt, deadline: of.Deadline, names: of.Places}
	for _, name := range w.names {
		w.positions = append(w.positions, name.Position(d.grant.Card.App))
	}
	w.mayHaveDated = slices.Clone(w.positions)
	return w
}

func (w *withdrawal) send() { w.start(w.driver.host, w.driver.post, w, w.positions) }

func (w *withdrawal) entryFor(to target, _ bool) (wire.Entry, bool) {
	d := w.driver
	if w.awaits {
		return txn.Unsigned(wire.StepHorizon, wire.Txn{App: d.grant.Card.App, ID: host.NewID(d.host)}), true
	}
	t := txn.Withdrawal(d.grant.Card.App, w.id, w.names[slices.Index(w.positions, to.at)], w.attempt, w.deadline)
	if r := d.clock.readings[to.arc]; r != nil { // a busy coordinator drops what is past its deadline
		t.Deadline = max(t.Deadline, r.counted(CallNow(d.host)).Add(minLife))
	}
	t.Born, t.Acting = max(t.Deadline.Add(-minLife), 0), d.grant.Acting()
	return wire.Entry{Step: wire.StepVote, Signed: txn.Sign(d.trust, d.signer, d.grant, t)}, true
}

// insists is true since it has no other arc to wait for, and a lying coordinator could send it back for ever.
func (w *withdrawal) insists(target) (insists, paired bool) { return true, false }

func (w *withdrawal) hear(d *courier.Delivery) bool {
	if d.Refusal != nil {
		w.stop()
		w.refused(d.Refusal)
		return false
	}
	w.driver.observe(d, w.started)
	fate := w.fateIn(d)
	if fate == txn.FateOpen {
		w.mendDeadline(resultOf(d))
		return false
	}
	if fate != txn.FatePending {
		w.stop()
	}
	w.found(fate, resultOf(d).Arc.Arc)
	return true
}

func (w *withdrawal) fateIn(d *courier.Delivery) txn.Fate {
	switch book := w.driver.notes.book; {
	case !w.awaits:
		return txn.FateOf(resultOf(d))
	case book != nil && book.Erased(w.source):
		return txn.FateDecided
	case resultOf(d).Floor > w.deadline || timeOf(d) > w.deadline.Add(txn.MaxSkew): // it has locked its keys here, or never will
		return txn.FatePending
	}
	return txn.FateOpen
}

// mendDeadline is for a damaged note. An attempt is dated by one of its own arcs, so it cannot be too early for them all.
func (w *withdrawal) mendDeadline(result *wire.Result) {
	if result.Verdict != wire.VerdictEarly {
		return
	}
	if w.mayHaveDated = slices.DeleteFunc(w.mayHaveDated, result.Arc.Contains); len(w.mayHaveDated) == 0 {
		w.deadline = min(w.deadline, w.driver.clock.latest(w.driver.post, w.positions).Add(txn.MaxLead))
	}
}

func (w *withdrawal) complete() {}

// withdrawsOtherSendings holds a refusal back until no earlier sending of the id can apply either. No arc remembers
// `full` or `too_large`, so each bars only the attempts that end no later than its own, and another call may have signed a longer one.
func (r *run) withdrawsOtherSendings(d *courier.Delivery) bool {
	refusal, verdict := *d, resultOf(d).Verdict
	if r.call.NewID || r.alone || !txn.Writes(&r.txn) || verdict != wire.VerdictFull && verdict != wire.VerdictTooLarge {
		return false
	}
	sendings := r.asUnsettled()
	i := max(slices.IndexFunc(sendings.Places, func(name wire.Name) bool { return resultOf(d).Arc.Contains(name.Position(r.txn.App)) }), 0)
	sendings.Places, sendings.Deadline = sendings.Places[i:i+1], max(sendings.Deadline, r.date(CallNow(r.host)).counted.Add(longestLife))
	w := r.newWithdrawal(sendings)
	w.refused = r.turnedAway
	w.found = func(fate txn.Fate, _ ring.Arc) {
		w.stop()
		r.withdrawal, r.floor = nil, w.deadline
		if r.alone = fate == txn.FateWithdrawn; r.alone {
			r.refused(&refusal)
		} else {
			r.prepare() // that sending has come meanwhile, and its outcome is this one's too
		}
	}
	r.withdrawal = w
	w.send()
	return true
}

// refusedMeanwhile reports whether an attempt has met such a withdrawal that may be younger than its own call. The
// call must then end, or it could apply after the other was told `full`. Only a later call may use the id again.
func (r *run) refusedMeanwhile(d *courier.Delivery) bool {
	floor := resultOf(d).Floor
	return !r.call.NewID && txn.Writes(&r.txn) && floor > max(r.latestDeadline, r.floor) &&
		floor.Add(-longestLife) > r.call.beganBy(timeOf(d), CallNow(r.host))
}

// noteStart dates a call by what its arcs said before it. A stop of both clocks since then may have come before the
// call or during it, so it counts. The next result ends that doubt for later calls.
func (r *run) noteStart() {
	if r.call.NewID || !txn.Writes(&r.txn) {
		return
	}
	var known wire.Time
	now := CallNow(r.host)
	for _, at := range txn.Positions(&r.txn) {
		if heard := r.clock.readingAt(r.post, at); heard != nil && heard.heard > 0 {
			known = max(known, heard.expected(now))
		}
	}
	if known != 0 {
		r.call.beganBy(known, now)
	}
}

// outlivesWithdrawals reports whether such a withdrawal may have come and lapsed unseen, as it can while a call is cut off.
// One that is younger than the call reaches longestLife past the call's start, so no attempt of the call may end later.
func (r *run) outlivesWithdrawals(d date, now Call) bool {
	if r.call.NewID || !txn.Writes(&r.txn) {
		return false
	}
	began := d.counted.Add(-r.call.ageAt(now))
	if d.certified {
		began = r.call.beganBy(d.counted, now)
	}
	r.lastDeadline = began.Add(longestLife)
	return r.lastDeadline < d.counted.Add(minLife)
}
