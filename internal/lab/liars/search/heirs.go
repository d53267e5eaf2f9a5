package search

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Heirs is f liars in each of two cohorts, against newcomers that get every seat and none of the old epoch's last blocks.
var Heirs = &Game{
	Name: "heirs", phrases: 6, lies: []time.Duration{time.Hour}, found: foundHeirs,
	finish: func(w *world, _ dice) { w.expectService(inheritanceBound); w.expectOneState() },
	moves: []move{
		{"forge", forgeData, 4}, {"echo", echo, 1}, {"hold", hold, 1}, {"withhold", withhold, 3}, {"garble", garble, 3},
		{"script", script, 1}, {"replay", replay, 1}, {"restart", restartSome, 2}, {"wait", wait, 1},
	},
}

// inheritanceBound is the time in which a holder gives up on blocks, and as long again.
const inheritanceBound = 5 * time.Minute

// foundHeirs ends as the handoff commits. The liars' links are the fastest, and only they get its blocks.
func foundHeirs(w *world, d dice) {
	voters := anyOf(d, []int{4, 7})
	w.foundRing(voters, 0, simring.Servers(voters))
	old, first := slices.Clone(w.Peers), w.epochs[0].Cohort
	var fresh []*simring.Peer
	for range voters {
		fresh = append(fresh, w.Join(simring.PeerConfig{Wrap: w.wrap, Panicked: func(cause any) { w.fail(Crashed, "a newcomer: %v", cause) }}))
	}
	w.honest = slices.Clone(w.Peers)
	w.corrupt(slices.Concat(old[:first.Faults()], fresh[:first.Faults()])...)
	for _, liar := range w.liars {
		liar.SetLink(sim.Link{RTT: rtt / 10})
	}
	w.reflexes = append(w.reflexes, &reflex{until: time.Hour, react: func(m overheard) bool {
		chain, ok := m.message.(*wire.Chain)
		to := w.Peer(m.to.ID())
		return !ok || w.lies(to) || slices.Contains(old, to) ||
			!slices.ContainsFunc(chain.Blocks, func(b wire.Block) bool { return len(b.Next) > 0 && chain.Cohort == first.ID })
	}})
	w.expectService(serviceBound)
	// No report arrives until all are ready, or a cohort in between would have both sets of liars.
	w.reflexes = append(w.reflexes, &reflex{until: w.Elapsed() + 15*time.Second, react: func(m overheard) bool { return kindOf(m.message) != "SeatReport" }})
	for _, p := range old {
		p.Node.Leave()
	}
	if !w.RunUntil(changeBound, func() bool { return len(w.seated(w.latest().Cohort, fresh)) == voters }) {
		w.fail(Frozen, "the voters could not leave")
	}
	w.Run(time.Second)
	w.note("%v have handed over to %v, and %v lie", old, w.seated(w.latest().Cohort, w.Peers), w.liars)
}

// forgeData adds one record to every liar's disk, so that their own peers vouch for the same false state.
func forgeData(w *world, _ dice) {
	w.note("the liars vouch for a record that nobody wrote")
	for _, liar := range w.liars {
		liar.Kill()
		liar.Disk().Write([]kv.Change{{Key: append(slices.Clone(txn.Ranges(wire.Arc{}.Arc)[0].Start), "forged"...), Value: []byte{1}}})
		liar.Restart()
	}
}

func restartSome(w *world, d dice) {
	all := pick(d, "all restart", true, false)
	for _, p := range w.honest {
		if all || d.IntN(2) == 0 {
			w.note("%v restarts", p)
			p.Restart()
		}
	}
}
