package search

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Copies is f liars against the daily scrubs, and against a newcomer's copy.
var Copies = &Game{
	Name: "copies", phrases: 8, lies: []time.Duration{time.Hour, time.Hour, 20 * time.Second}, found: foundCopies, finish: finishCopies,
	moves: []move{
		{"ask", ask, 4}, {"wait", wait, 1}, {"hold", hold, 4}, {"echo", echo, 4}, {"scrub", scrub, 1},
		{"withhold", withhold, 1}, {"garble", garble, 1}, {"script", script, 1}, {"replay", replay, 1},
	},
}

// foundCopies has no standbys, so that a seat is filled by a copy. The liars' links are the fastest.
func foundCopies(w *world, d dice) {
	voters := anyOf(d, []int{4, 7})
	peers := simring.Servers(voters + (voters-1)/3 + 1) // an honest peer is left over even if every liar loses its seat
	for i := range peers {
		peers[i].Link = sim.Link{RTT: rtt + time.Duration(d.IntN(8))*rtt}
	}
	w.foundRing(voters, 0, peers)
	first := w.epochs[0].Cohort
	w.near = w.seated(first, w.Peers)[d.IntN(2):][:first.Faults()]
	w.corrupt(w.near...)
	for _, liar := range w.liars {
		liar.SetLink(sim.Link{RTT: rtt / 10})
	}
	w.note("the voters are %v, and %v lie", w.seated(first, w.Peers), w.liars)
}

func finishCopies(w *world, d dice) {
	scrub(w, d)
	w.expectReplacement(d)
	w.expectOneState()
}

const maxScrubs = 2

// scrub lets a day pass on every clock, and keeps the arc writing while its holders compare their data.
func scrub(w *world, d dice) {
	if w.scrubs == maxScrubs {
		return
	}
	w.scrubs++
	w.Run(callTimeout) // no request is resent a day later, when its id is rightly forgotten
	w.note("the scrubs fall due")
	for _, h := range w.Hosts() {
		h.StepClock(24 * time.Hour)
	}
	gap := pick(d, "writes every", 2*time.Second, 20*time.Second)
	for range time.Minute / gap {
		w.apps.add(w, func() {})
		w.Await(gap, func() bool {
			w.expectDataKept()
			return w.harm != ""
		})
	}
}

// question is a liar's request that a voter keep and vouch for a height.
type question struct {
	receiver *simring.Peer
	nonce    wire.ID
	height   uint64
}

// hold keeps the present height, or one to come, alive at the voters, in a liar's name or another's.
func hold(w *world, d dice) {
	q := question{receiver: anyOf(d, pick(d, "held for", w.liars, w.Peers)), nonce: w.apps.newID()}
	q.height = w.Arc(0).Height + usually[uint64](d, "held height", 0, 1, 10)
	if slices.Contains(w.held, q.height) {
		return
	}
	w.held = append(w.held, q.height)
	w.regularly(newDice(d.run, q.height), "the liars keep a snapshot alive", func() { w.askVoters(w.liars[0], q) }, 4*time.Second)
}

// echo has a liar put a question of its own under each nonce that it is asked with, and pass the answers on.
func echo(w *world, d dice) {
	seed, asAsker, answers := d.Uint64(), usually(d, "echo as the asker", false, true), pick(d, "answer too", false, true)
	renames, askers := pick(d, "rename", true, false), map[wire.ID]*simring.Peer{}
	w.forAWhile(d, reflex{react: func(m overheard) bool {
		from, liar := w.Peer(m.from.ID()), w.Peer(m.to.ID())
		if !w.lies(liar) || w.lies(from) {
			return true
		}
		switch m := m.message.(type) {
		case *wire.CopyAsk:
			nonce, holds := nonceOfAsk(m)
			if holds && askers[nonce] == nil {
				askers[nonce] = from
				q := question{receiver: liar, nonce: nonce, height: recent(newDice(d.run, seed), "echoed height", w.held)}
				if asAsker {
					q.receiver = from
				}
				w.askVoters(liar, q)
			}
			return answers
		case *wire.CopyReport:
			if asker := askers[nonceOfReport(m)]; asker != nil && renames {
				w.send(liar, readdressed(m, asker), asker)
			} else if asker != nil {
				w.send(liar, m, asker)
			}
		}
		return true
	}}, "the liars ask under others' nonces, and pass the answers on")
}
