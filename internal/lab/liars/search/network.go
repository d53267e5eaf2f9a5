package search

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// someKinds picks one in so many of all the kinds of message, whichever there are.
func someKinds(d dice, rarities ...int) func(kind string) bool {
	kinds, oneIn := newDice(d.Uint64(), 0), pick(d, "share of kinds", rarities...)
	chosen := map[string]bool{}
	return func(kind string) bool {
		if _, known := chosen[kind]; !known {
			chosen[kind] = kinds.about(kind).IntN(oneIn) == 0
		}
		return chosen[kind]
	}
}

// someMessages picks some kinds of message, to or from an audience.
func (w *world) someMessages(d dice, fate string) func(m overheard) bool {
	hosts, inbound := simring.Hosts(w.audience(d, "whose messages")...), pick(d, "inbound", true, false)
	chosen := w.noting(someKinds(d, 1, 2, 4, 8), fmt.Sprintf("of %v is %s; inbound: %v", hosts, fate, inbound))
	return func(m overheard) bool {
		end := m.from
		if inbound {
			end = m.to
		}
		return slices.Contains(hosts, end) && chosen(kindOf(m.message))
	}
}

func lose(w *world, d dice) {
	chosen := w.someMessages(d, "lost")
	w.forAWhile(d, reflex{network: true, react: func(m overheard) bool { return !chosen(m) }}, "some messages are lost")
}

// delay holds peers' messages back, so that others overtake them, and may deliver them twice.
func delay(w *world, d dice) {
	chosen, twice := w.someMessages(d, "delayed"), pick(d, "twice", false, true)
	by := pick(d, "delay", beat, time.Second, 5*time.Second)
	w.forAWhile(d, reflex{network: true, react: func(m overheard) bool {
		from, to := w.Peer(m.from.ID()), w.Peer(m.to.ID())
		if from == nil || to == nil || w.delayed[m] || m.message.Msgsize() > smallBytes || !chosen(m) {
			return true
		}
		w.delayed[m] = true
		w.After(by, func() { w.send(from, m.message, to) })
		return twice
	}}, "some messages come %v late; twice: %v", by, twice)
}

// cut parts an audience from the other honest peers, or all of those from each other. The liars reach everyone.
func cut(w *world, d dice) {
	side, honest := simring.Hosts(w.audience(d, "who is cut off")...), simring.Hosts(w.honest...)
	oneWay := pick(d, "one way", false, false, true)
	w.note("%v are cut off from honest peers; one way: %v", side, oneWay)
	w.repairs = append(w.repairs, w.Cut(func(from, to *sim.Host) bool {
		return slices.Contains(honest, from) && slices.Contains(honest, to) && (slices.Contains(side, from) || !oneWay && slices.Contains(side, to))
	}))
}

// stop pauses honest peers, kills them or cuts their power. They are back at once, or when all heals.
func stop(w *world, d dice) {
	peers, how := w.audience(d, "who stops"), pick(d, "how they stop", "paused", "killed", "powered off")
	for _, p := range peers {
		switch how {
		case "paused":
			p.Freeze()
		case "killed":
			p.Kill()
		default:
			cutPower(p)
		}
	}
	resume := func() {
		for _, p := range peers {
			p.Thaw()
			if !p.Up() {
				p.Restart()
			}
		}
	}
	w.note("%v are %s", peers, how)
	if pick(d, "they stay down", false, false, true) {
		w.repairs = append(w.repairs, resume)
		return
	}
	w.Run(pick(d, "down for", rtt, time.Second))
	w.note("they are back")
	resume()
	w.Run(pick(d, "back for", 0, 2*beat))
}

// heal ends all that the network does, and brings every honest peer back.
func heal(w *world, _ dice) {
	w.note("the network heals")
	w.reflexes = slices.DeleteFunc(w.reflexes, func(r *reflex) bool { return r.network })
	for _, repair := range w.repairs {
		repair()
	}
	w.repairs = nil
}

func wait(w *world, d dice) { w.Run(pick(d, "wait", beat, beat, time.Second, 3*time.Second)) }
