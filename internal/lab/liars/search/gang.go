package search

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// These moves bend what the liars' own peers say, and know nothing of placement's messages.

// regularly does something now, and again and again for a while.
func (w *world) regularly(d dice, what string, act func(), gaps ...time.Duration) {
	gap, lasts := pick(d, what+" every", gaps...), pick(d, "how long", w.lasting...)
	if !w.takeOrder(d) {
		return
	}
	w.note("every %v for %v, %s", gap, lasts, what)
	until := w.Elapsed() + lasts
	var again func()
	again = func() {
		if w.Elapsed() < until {
			act()
			w.After(gap, again)
		}
	}
	again()
}

// targets picks peers by their part in the arc at the time of each message.
func (w *world) targets(d dice, question string, among ...string) (name string, includes func(*simring.Peer) bool) {
	if among == nil {
		among = []string{"all", "all", "the coordinator", "all but the coordinator", "half", "f voters"}
	}
	name, half := pick(d, question, among...), d.IntN(2)
	return name, func(p *simring.Peer) bool {
		e := w.latest()
		switch name {
		case "the coordinator":
			return p == e.leader(w, e.term)
		case "all but the coordinator":
			return p != e.leader(w, e.term)
		case "those with no vote":
			return e.Seat(p.ID()) < 0
		case "f voters":
			voters := w.seated(e.Cohort, w.present())
			return slices.Contains(voters[max(len(voters)-e.Faults(), 0):], p)
		case "half":
			return p.Index()%2 == half
		}
		return true
	}
}

// withhold has the liars leave some kinds of message unsent, or unread.
func withhold(w *world, d dice) {
	name, includes := w.targets(d, "withheld from")
	inbound, chosen := pick(d, "ignore", false, true), w.noting(someKinds(d, 4, 8, 8), "is withheld")
	w.forAWhile(d, reflex{react: func(m overheard) bool {
		liar, other := w.Peer(m.from.ID()), w.Peer(m.to.ID())
		if inbound {
			liar, other = other, liar
		}
		return !w.lies(liar) || other == nil || w.lies(other) || !includes(other) || !chosen(kindOf(m.message))
	}}, "the liars drop some messages, with %s; inbound: %v", name, inbound)
}

// garble has the liars change one field in some kinds of message, and sign the result.
func garble(w *world, d dice) {
	name, includes := w.targets(d, "garbled for")
	seed, chosen, varies := d.Uint64(), someKinds(d, 2, 4), pick(d, "garbling varies", false, true)
	told := map[string]bool{}
	w.forAWhile(d, reflex{say: func(liar, to *simring.Peer, m wire.Message) wire.Message {
		kind := kindOf(m)
		if w.lies(to) || !includes(to) || !chosen(kind) || m.Msgsize() > smallBytes {
			return m
		}
		twist := 0
		if varies {
			twist = to.Index()
		}
		garbled, field := w.mutate(newDice(seed, 0).about(kind), liar, m, twist)
		if !told[field] {
			told[field] = true
			w.note("  %s is changed", field)
		}
		return garbled
	}}, "the liars change some messages, to %s", name)
}

// announce has a liar sign other contacts than its own, perhaps a different one for each peer.
func announce(w *world, d dice) {
	liar := anyOf(d, pick(d, "who announces", w.near, w.near, w.liars))
	name, includes := w.targets(d, "announced to")
	seq, rise := pick[uint64](d, "contact number", math.MaxUint64, 1<<60), pick[uint64](d, "numbers rise", 0, 1<<20)
	varies, seed := pick(d, "contacts vary", true, false), d.Uint64()
	w.regularly(d, "a liar sends odd contacts to "+name, func() {
		seq = max(seq, seq+rise)
		for _, to := range slices.DeleteFunc(w.present(), func(p *simring.Peer) bool { return !includes(p) }) {
			contact := contactOf(liar, seq)
			twist := 0
			if varies {
				twist = to.Index()
			}
			switch pick(newDice(d.run, seed), "contact's lie", "none", "rules", "reach", "address", "leaving") {
			case "rules":
				contact.Rules += uint32(twist)
			case "reach":
				contact.Reach /= float64(twist + 1)
			case "address":
				contact.Addr = []string{"", contact.Addr}[twist%2]
			case "leaving":
				contact.Leaving = twist%2 == 0
			}
			w.send(liar, &wire.Ping{Seq: seq, Contact: overlay.SignContact(liar.Trust, liar.Signer, contact)}, to)
		}
	}, time.Hour, 2*time.Second)
}

func contactOf(p *simring.Peer, seq uint64) wire.Contact {
	return wire.Contact{Card: p.Card, Addr: p.Addr().Dial, Seq: seq, Reach: 1, Rules: lineage.Rules}
}

// passRound has a lying coordinator hand the role to the next liar, or to itself.
func passRound(w *world, d dice) {
	w.regularly(d, "the liars pass the role among themselves", func() {
		e := w.latest()
		if term, ok := e.nextOwnTerm(w, e.term); ok && w.lies(e.leader(w, e.term)) {
			w.send(e.leader(w, e.term), &wire.Pass{Cohort: e.ID, Term: term}, w.seated(e.Cohort, w.Peers)...)
		}
	}, 3*time.Second, 20*time.Second, time.Minute)
}

func script(w *world, d dice) {
	w.behaviour = anyOf(d, liars.Behaviours())
	w.note("the liars' own peers follow %q", w.behaviour)
}

// someMembers picks honest members for the liars to speak against.
func (w *world) someMembers(d dice) []*simring.Peer {
	c, which := w.latest().Cohort, pick(d, "accused", "phones", "phones", "one", "all")
	members := slices.DeleteFunc(slices.Clone(w.honest), func(p *simring.Peer) bool { return !c.Has(p.ID()) })
	one := anyOf(d, members)
	return slices.DeleteFunc(members, func(p *simring.Peer) bool {
		return !slices.Contains(w.gone, p) && (which == "phones" && memberOf(p).Public || which == "one" && p != one)
	})
}

// ending offers a block that ends the epoch, and a child to commit it.
func (w *world) ending(d dice, next wire.Cohort, edit func(*wire.Block)) {
	e := w.latest()
	e.certifyAll(w)
	w.renewFor(w.honest, false)
	term, ok := e.ownTerm(w, 0)
	if !ok || term != e.term || e != w.latest() || e.high == nil || e.run(w, e.high.Vote.Block) == nil {
		return
	}
	proof, _ := e.termProof(w, term)
	b := child(w, term, e.high.Vote)
	next.Arc, next.Generation, next.Epoch, next.Previous = e.Arc, e.Generation, e.Epoch+1, e.ID
	next.Start = wire.Start{Height: b.Height, Time: b.Time, Bytes: e.run(w, b.Parent).Tally.Bytes}
	b.Next = []wire.Cohort{next}
	edit(&b)
	cert := e.offer(w, &wire.Proposal{Cohort: e.ID, Block: b, Certified: e.high, Term: proof}, w.seated(e.Cohort, w.Peers))
	if cert != nil && pick(d, "the ending is committed", true, true, false) {
		cert = e.offer(w, &wire.Proposal{Cohort: e.ID, Block: child(w, term, cert.Vote), Certified: cert}, w.seated(e.Cohort, w.Peers))
	}
	if cert != nil {
		w.send(e.leader(w, term), &wire.Chain{Cohort: e.ID, High: cert}, w.Peers...)
		w.Run(beat)
	}
}
