package search

import (
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Reservations is lying coordinators against imports. The honest app's runs take its reservation over from each other, and the liars play their steps again.
var Reservations = &Game{
	Name: "reservations", found: func(w *world, d dice) { foundReign(w, d, 2) }, finish: finishReservations, phrases: 6, lies: Edits.lies,
	moves: []move{
		{"take over", takeOver, 8}, {"write as a run", writeAsRun, 8}, {"replay a step", replayStep, 8}, {"govern", govern, 1}, {"withhold", withhold, 1}, {"pass", passRound, 1},
	},
}

// runs are numbered from 1. Each begins only once the last is known to have taken over.
type runs struct{ begun, confirmed uint64 }

func (w *world) reserve(step wire.ReserveStep, run uint64, done func(client.Reservation, error)) {
	w.apps.honest.Client.Reserve(txn.Reserve(w.apps.query.Ops[0].Name, step, run, 0, nil), callTimeout, done)
}

func takeOver(w *world, d dice) {
	r := &w.apps.runs
	if r.begun > r.confirmed {
		return
	}
	r.begun++
	w.note("run %d takes over", r.begun)
	ends := pick(d, "the earlier run gives up", false, true)
	w.reserve(wire.ReserveTake, r.begun, func(got client.Reservation, err error) {
		if err != nil {
			return
		}
		if got.Found != r.confirmed {
			w.fail(WrongAnswer, "run %d took over from %d", r.begun, got.Found)
		}
		if r.confirmed++; ends {
			w.reserve(wire.ReserveEnd, got.Found, func(client.Reservation, error) {})
		}
	})
	w.Run(4 * rtt)
}

func writeAsRun(w *world, d dice) {
	if last := w.apps.runs.confirmed; last > 0 {
		w.writeAs(max(last-pick[uint64](d, "runs ago", 0, 1), 1), func() {})
		w.Run(4 * rtt)
	}
}

func (w *world) writeAs(run uint64, answered func()) {
	r := &w.apps.runs
	overtaken := run < r.confirmed
	w.note("run %d writes", run)
	write := client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: "{" + w.apps.accounts[0] + "}restored"}}}
	w.apps.honest.Client.Do(client.AsRun(write, run), callTimeout, func(_ client.Reply, err error) {
		switch fenced := err != nil && strings.Contains(err.Error(), txn.TakenOver); {
		case err == nil && overtaken:
			w.fail(WrongAnswer, "run %d wrote after it was taken over", run)
		case fenced && run == r.begun:
			w.fail(WrongAnswer, "run %d lost a reservation that no other took", run)
		case err == nil || fenced:
			answered()
		}
	})
}

func replayStep(w *world, d dice) {
	var steps []wire.Entry
	for _, submit := range heardOf[*wire.Submit](w) {
		for _, entry := range submit.Entries {
			if slices.ContainsFunc(entry.Signed.Txns[0].Ops, func(op wire.Op) bool { return op.Kind == wire.OpReserve }) {
				steps = append(steps, entry)
			}
		}
	}
	if len(steps) > 0 {
		w.note("the liars propose one of %d steps again", len(steps))
		w.commitForged([]wire.Entry{anyOf(d, steps)})
		w.Run(anyOf(d, []time.Duration{rtt, 2 * txn.MaxLife}))
	}
}

func finishReservations(w *world, _ dice) {
	w.Run(unlockBound)
	for run := range w.apps.runs.confirmed {
		w.expectDone(unlockBound, func(w *world, answered func()) { w.writeAs(run+1, answered) })
	}
}
