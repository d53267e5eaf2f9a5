package search

import (
	"cmp"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// blackout has blocks signed, cuts the voters' power before any later sync, and offers a rival run. It then returns to the first.
func blackout(w *world, d dice) {
	w.renewFor(w.honest, true)
	e := w.latest()
	base := e.extend(w, e.high, 2, false)
	first := e.extend(w, base, pick(d, "blocks before the cut", 2, 3, safety.Window), pick(d, "on one certificate", true, false))
	victims := w.honest
	if pick(d, "only some lose power", false, false, true) {
		victims = w.audience(d, "who loses power")
	}
	w.note("%v lose power", victims)
	for _, p := range victims {
		cutPower(p)
		p.Restart()
	}
	w.Run(pick(d, "back for", 4*beat, restartWait))
	if pick(d, "a new term follows", true, false) {
		w.renewFor(w.honest, true)
	}
	e.extend(w, base, 3, false)
	if first != nil {
		chain := &wire.Chain{Cohort: e.ID, High: first}
		for _, b := range e.ancestry(first.Vote.Block, 2*safety.Window) {
			chain.Blocks = append(chain.Blocks, *b.Record())
		}
		w.send(w.liars[0], chain, w.honest...)
		e.extend(w, first, 2, false)
	}
}

// cutPower spares a voter the wait for missing members, in which a silent liar would keep it from signing anything.
func cutPower(p *simring.Peer) {
	p.KeepsWitness = true
	p.PowerOff()
}

// restartWait outlasts that of a voter for members that do not answer.
const restartWait = callTimeout + 4*beat

// extend offers all the voters a run of blocks in the liars' latest term, and gives the last certificate.
func (e *epoch) extend(w *world, base *wire.Cert, blocks int, sameBase bool) *wire.Cert {
	term, ok := e.ownTerm(w, 0)
	if !ok {
		return base
	}
	proof, _ := e.termProof(w, term)
	tip, last := e.blockOf(base), base
	for range blocks {
		p := &wire.Proposal{Cohort: e.ID, Block: child(w, term, tip), Certified: base, Term: proof}
		last = cmp.Or(e.offer(w, p, w.honest), last)
		if tip = e.statements(w, p)[0]; !sameBase {
			base = last
		}
	}
	return last
}
