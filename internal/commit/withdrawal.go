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
	w.driver.observe(d)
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
