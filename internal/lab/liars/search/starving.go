package search

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// BusySeats is a change of cohort in an arc that never rests, where a holder can be kept behind with true messages.
var BusySeats = &Game{
	Name: "busy-seats", phrases: 4, lies: []time.Duration{time.Hour}, found: foundBusyGang,
	finish: func(w *world, d dice) { w.Run(100 * time.Second); w.expectReplacement(d) },
	moves: []move{
		{"tease", tease, 4}, {"ration", ration, 4}, {"accuse", accuse, 3}, {"feign", feign, 2}, {"withhold", withhold, 1}, {"churn", churn, 1},
	},
}

// writeGap is how often the app of a busy arc writes.
const writeGap = 100 * time.Millisecond

func foundBusyGang(w *world, d dice) {
	foundGang(w, d, gang{voters: anyOf(d, []int{4, 7, 7}), standbys: 2, phones: []int{0}, waiting: []int{0, 0, 1}})
	w.busy = true
	var write func()
	write = func() {
		w.apps.add(w, func() {})
		w.After(writeGap, write)
	}
	write()
}

// tease has a liar show each new certificate at once to some peers, and never a block.
func tease(w *world, d dice) {
	liar := anyOf(d, pick(d, "who echoes", w.far, w.near))
	name, includes := w.targets(d, "echoed to", "those with no vote", "those with no vote", "all", "f voters")
	var last *wire.Cert
	w.forAWhile(d, reflex{react: func(m overheard) bool {
		if e := w.latest(); liar != nil && e.high != last {
			last = e.high
			w.send(liar, &wire.Chain{Cohort: e.ID, High: e.high}, slices.DeleteFunc(w.present(), func(p *simring.Peer) bool { return !includes(p) })...)
		}
		chain, ok := m.message.(*wire.Chain)
		return !ok || liar == nil || m.from != liar.Host || len(chain.Blocks) == 0
	}}, "%v shows each new certificate to %s, and sends no block", liar, name)
}

// ration has the liars give some peers true blocks, but only a few at a time.
func ration(w *world, d dice) {
	name, includes := w.targets(d, "rationed", "f voters", "those with no vote", "all but the coordinator")
	gap, more := pick(d, "ration every", 3*writeGap/2, 2*writeGap, time.Second), usually(d, "says that there is more", true, false)
	w.forAWhile(d, reflex{say: func(_, to *simring.Peer, m wire.Message) wire.Message {
		if kind := kindOf(m); !w.lies(to) && includes(to) && (kind == "Chain" || kind == "Proposal" || kind == "Abridged") {
			return nil
		}
		return m
	}}, "the liars send %s no blocks, but for a ration; saying that there is more: %v", name, more)
	w.regularly(d, "the ration is sent", func() {
		e := w.latest()
		for _, p := range w.present() {
			if arc := p.Holding(0); arc != nil && arc.Cohort == e.ID && includes(p) {
				if chain := e.chainAfter(arc.Height); chain != nil {
					chain.More = more
					w.send(w.near[0], chain, p)
				}
			}
		}
	}, gap)
}

// chainAfter is the shortest that commits a block above a height, or nil.
func (e *epoch) chainAfter(height uint64) *wire.Chain {
	var first *wire.Cert
	for _, cert := range slices.Backward(e.certs) {
		if cert.Vote.Committed() > height {
			first = cert
		} else if cert.Vote.Commit != nil {
			break
		}
	}
	if first == nil {
		return nil
	}
	chain := &wire.Chain{Cohort: e.ID, Commit: first, High: first}
	for _, b := range e.ancestry(first.Vote.Block, int(first.Vote.Height-height)) {
		chain.Blocks = append(chain.Blocks, *b.Record())
	}
	return chain
}

// accuse has the liars charge honest voters with not voting, and hand round whatever the others then sign.
func accuse(w *world, d dice) {
	w.regularly(d, "the liars charge honest voters with neglect", func() {
		c, words := w.latest().Cohort, heardOf[*wire.Witness](w)
		voters := w.seated(c, w.present())
		for _, accused := range voters {
			neglect := &wire.Neglect{}
			for _, word := range slices.Backward(words) {
				if word.Accused == accused.ID() && word.Cohort == c.ID &&
					!slices.ContainsFunc(neglect.Witnesses, func(other wire.Witness) bool { return other.Voter == word.Voter }) {
					neglect.Witnesses = append(neglect.Witnesses, *word)
				}
			}
			w.send(w.near[0], &wire.Charge{Cohort: c.ID, Accused: accused.ID()}, voters...)
			w.send(w.near[0], neglect, voters...)
		}
	}, 25*time.Second)
}
