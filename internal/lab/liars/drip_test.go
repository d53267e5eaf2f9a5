package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// drip has a liar send its victims no proposals. It gives them the true blocks more slowly than they are
// made, and says each time that more is to come. An app writes 20 times a second.
func drip(w *world, liar *simring.Peer, victims []*simring.Peer, drips bool) {
	var write func()
	write = func() {
		w.writer.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: "k", Value: []byte("v")}}})
		w.After(50*time.Millisecond, write)
	}
	write()
	arc := w.Arc(0)
	// backlog is its own peer's answers to a fetch that follows the arc closely.
	var backlog []*wire.Chain
	var dripping *wire.Chain
	next, asking := wire.Fetch{Cohort: arc.Cohort, Height: arc.Height}, false
	liar.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		if !slices.Contains(victims, w.Peer(to.ID)) {
			return m
		}
		switch m := m.(type) {
		case *wire.Chain:
			if m == dripping {
				return m
			}
			if asking && len(m.Blocks) > 0 && m.Commit != nil && m.High != nil {
				backlog = append(backlog, withMore(m))
				next.Height, next.High = m.Commit.Vote.Committed(), m.High.Vote.Round
			}
			return nil
		case *wire.Proposal, *wire.Abridged:
			return nil
		}
		return m
	})
	repeatEvery(liar, 25*time.Millisecond, func() {
		asking = true
		liar.Node.Receive(host.Sender{Addr: victims[0].Addr(), Grant: &wire.Grant{Card: victims[0].Card}}, new(next))
		asking = false
	})
	repeatEvery(liar, 100*time.Millisecond, func() {
		if drips && len(backlog) > 0 {
			dripping, backlog = backlog[0], backlog[1:]
			for _, p := range victims {
				liar.Process().Send(p.Addr(), dripping)
			}
		}
	})

}

// The coordinator is the only liar. It does that to five honest voters.
func TestACoordinatorCannotHaveHonestVotersBarred(t *testing.T) {
	t.Parallel()
	for name, drips := range map[string]bool{"control, it sends them nothing": false, "it sends them blocks slowly": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := servers(t, 32)
			w.round()
			w.Run(time.Second)
			liar, victims, arc := w.Coordinator(0), w.Voters(0)[5:10], w.Arc(0)
			drip(w, liar, victims, drips)
			w.Run(30 * time.Second)

			// It charges them, and hands round what honest witnesses then sign.
			seats, words := w.Voters(0), map[wire.Key][]wire.Witness{}
			w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
				if word, ok := m.(*wire.Witness); ok {
					words[word.Accused] = append(words[word.Accused], *word)
				}
				return true
			})
			tell := func(m wire.Message) {
				for _, p := range seats[1:] {
					liar.Process().Send(p.Addr(), m)
				}
			}
			for _, p := range victims {
				tell(&wire.Charge{Cohort: arc.Cohort, Accused: p.ID()})
			}
			w.Run(20 * time.Second)
			for _, p := range victims {
				tell(&wire.Neglect{Witnesses: words[p.ID()]})
			}
			w.Run(20 * time.Second)
			witness := seats[1]
			t.Logf("%d honest voters are barred, and %d of the 5 still vote", len(witness.Node.Status().Barred), w.seated(victims))
			require.Zero(t, len(witness.Node.Status().Barred), "a coordinator cannot make a voter look idle by starving it")
		})
	}
}

func withMore(m *wire.Chain) *wire.Chain {
	more := *m
	more.More = true
	return &more
}

// The coordinator does that to the standbys. The ring has no other peers.
func TestACoordinatorCannotHoldEveryStandbyBack(t *testing.T) {
	t.Parallel()
	for name, drips := range map[string]bool{"control, it sends them nothing": false, "it sends them blocks slowly": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := servers(t, voters+7)
			w.round()
			w.Run(5 * time.Second)
			drip(w, w.Coordinator(0), w.Standbys(0), drips)
			w.Run(time.Minute)
			dead := w.Voters(0)[voters-1:]
			dead[0].Kill()
			w.Run(3 * time.Minute)
			require.Zero(t, w.seated(dead), "three minutes after it died")
		})
	}
}
