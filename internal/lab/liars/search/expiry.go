package search

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Expiry is Agreement, while the app holds a lock with a ttl that the liars try to cut short or bring back.
var Expiry = &Game{
	Name: "expiry", found: foundCohort, finish: finishExpiry, phrases: 10, lies: Agreement.lies,
	moves: slices.Concat(Agreement.moves, []move{{"misdate", misdate, 40}, {"mishint", mishint, 3}, {"lease", askLease, 5}}),
}

// leaseTTL is within what a block's time may be wrong by, either way.
const leaseTTL = 4 * txn.MaxEarly

// lease is what the honest app knows of its lock.
type lease struct {
	// version is the latest that it was granted, which must stand until safe. gone is the latest that it has seen end.
	version, gone uint64
	safe          time.Duration
}

// call takes the lock if it is free, or only reads it.
func (l *lease) call(w *world, takes bool) {
	const key = "lock"
	t, before, began := client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: key}}}, *l, w.Elapsed()
	if takes {
		t = client.Txn{Checks: []client.Check{{Key: key, Exists: new(false)}}, Ops: []client.Op{{Kind: client.OpPut, Key: key, TTL: leaseTTL}}}
	}
	w.apps.honest.Client.Do(t, callTimeout, func(reply client.Reply, err error) {
		if err != nil {
			return
		}
		switch version := reply.Results[0].Version; {
		case version != 0 && version <= before.gone:
			w.fail(WrongAnswer, "an expired lock came back")
		case version == before.version:
		case w.Elapsed() < before.safe:
			w.fail(WrongAnswer, "a lock expired %v before it might", before.safe-w.Elapsed())
		default:
			if l.gone = max(l.gone, before.version); takes && version > l.version {
				l.version, l.safe = version, began+leaseTTL-txn.MaxEarly
			}
		}
	})
	w.Run(beat)
}

func askLease(w *world, d dice) {
	w.note("the app tries its lock")
	w.apps.lease.call(w, pick(d, "the app takes the lock", true, false))
}

// misdate commits the app's next try for the lock in a block with any Clocks.
func misdate(w *world, d dice) {
	w.renewFor(w.honest, true)
	e := w.latest()
	term, ok := e.ownTerm(w, 0)
	if !ok {
		return
	}
	proof, _ := e.termProof(w, term)
	off := func(question string) wire.Time {
		const grain = txn.ClockGrain
		return wire.TimeOf(w.Now()).Add(pick(d, question, 0, -2*grain, 2*grain, -leaseTTL, leaseTTL, -txn.MaxSkew+grain, txn.MaxSkew))
	}
	cert := e.high
	for i := range 3 {
		if i == 1 {
			w.apps.lease.call(w, true)
		}
		p := &wire.Proposal{Cohort: e.ID, Block: child(w, term, e.blockOf(cert)), Certified: cert, Term: proof}
		if submits := heardOf[*wire.Submit](w); i == 1 && submits[len(submits)-1].Msgsize() < smallBytes {
			p.Block.Entries = submits[len(submits)-1].Entries
			if !d.rarely("no clocks") {
				p.Block.Slow, p.Block.Fast = off("slow clock"), off("fast clock")
			}
			w.note("the clocks are off by %d and %d ms", p.Block.Slow-p.Block.Time, p.Block.Fast-p.Block.Time)
		}
		if cert = e.offer(w, p, w.honest); cert == nil {
			return
		}
	}
	w.send(e.leader(w, term), &wire.Chain{Cohort: e.ID, High: cert}, w.honest...)
	w.Run(pick(d, "after misdating", beat, callTimeout, callTimeout, leaseTTL))
}

// mishint tells the coordinator that the liars' clocks are far off.
func mishint(w *world, d dice) {
	e := w.latest()
	for _, liar := range w.liars {
		by := pick(d, "hinted clock", -leaseTTL, leaseTTL, txn.MaxSkew/2, -txn.MaxTTL, txn.MaxTTL)
		w.note("%v says that its clock is off by %v", liar, by)
		w.send(liar, &wire.ClockHint{Cohort: e.ID, Now: wire.TimeOf(w.Now()).Add(by)}, w.honest...)
	}
	w.Run(beat)
}

func finishExpiry(w *world, d dice) {
	finishAgreement(w, d)
	w.apps.lease.call(w, false)
	w.Run(callTimeout)
}
