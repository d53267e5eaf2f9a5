package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/probe"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const upperHalf = ring.Position(1 << 63)

// holding is the side's newest at a position.
func (s *side) holding(at ring.Position) (newest *node.ArcStatus) {
	for _, p := range s.peers {
		if arc := p.Holding(at); arc != nil && (newest == nil || arc.Epoch > newest.Epoch) {
			newest = arc
		}
	}
	return newest
}

func (s *side) amend(t *testing.T, edit func(*wire.Charter)) {
	next := *s.steward.trust.Charter()
	next.Serial++
	edit(&next)
	require.NoError(t, s.steward.trust.Adopt(new(s.steward.Genesis.Sign(next))))
	s.steward.tellAll(&wire.Checkpoints{Chain: s.steward.trust.Since(0)})
}

// anchor issues a checkpoint that names the side's present cohorts.
func (s *side) anchor(t *testing.T) {
	s.amend(t, func(c *wire.Charter) {
		c.Anchors = nil
		for _, at := range []ring.Position{0, upperHalf} {
			held := s.holding(at)
			c.Anchors = append(c.Anchors, wire.Anchor{Arc: wire.Arc{Arc: probe.Arc(held)}, Generation: 1, Epoch: held.Epoch, Cohort: held.Cohort})
		}
		c.Anchors = slices.Compact(c.Anchors)
	})
}

// split adds peers, and makes arcs smaller until the side's has split.
func (s *side) split(t *testing.T, w *world) {
	for range 5 {
		s.peers = append(s.peers, w.Join(simring.PeerConfig{}))
	}
	s.amend(t, func(*wire.Charter) {})
	w.splitAt(4, s.peers, time.Hour, func() bool { return s.holding(0).Arc != ring.Arc{}.String() })
	s.amend(t, func(*wire.Charter) {})
	w.Run(time.Minute)
}

// advance changes the cohort of one half, by ending a peer that votes only there.
func (s *side) advance(t *testing.T, w *world, at ring.Position) {
	before, sibling := s.holding(at), s.holding(^at)
	i := slices.IndexFunc(s.peers, func(p *simring.Peer) bool {
		return slices.Contains(before.Voters, p.ID()) && !slices.Contains(sibling.Voters, p.ID())
	})
	s.peers[i].Kill()
	s.peers = slices.Delete(s.peers, i, i+1)
	require.True(t, w.Await(10*time.Minute, func() bool { return s.holding(at).Epoch > before.Epoch }), "set-up: the cohort changes")
	w.Run(10 * time.Second)
}

// Each side of a cut is recovered. One splits, and its halves reach different epochs. The other stays whole,
// and stops at the later of those if it wins, and at the earlier if it loses.
func TestOfTwoRecoveriesOnlyOneServesThoughOneHasSplit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ahead     ring.Position
		splitWins bool
	}{
		"the loser splits": {upperHalf, false}, "the winner splits": {0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(8), Arcs: 1, Settings: wire.Settings{Voters: 8, ArcPeers: 1000}})
			var keys [2]string
			for i := 0; keys[0] == "" || keys[1] == ""; i++ {
				key := fmt.Sprint("key", i)
				keys[w.app.Position(key)>>63] = key
			}
			w.put(keys[0], "before")
			halved := &side{slices.Clone(w.Peers[:4]), w.newSteward(keys[0]), w.NewApp("shop")}
			whole := &side{slices.Clone(w.Peers[4:]), w.newSteward(keys[0]), w.NewApp("shop")}
			heal := w.Cut(func(from, to *sim.Host) bool {
				return slices.Contains(halved.hosts(), from) != slices.Contains(halved.hosts(), to)
			})
			for _, s := range []*side{halved, whole} {
				s.steward.publish(s.steward.plan().Revived)
				w.Run(10 * time.Second)
			}
			halved.split(t, w)
			for halved.holding(c.ahead).Epoch <= halved.holding(^c.ahead).Epoch {
				halved.advance(t, w, c.ahead)
			}
			winner, loser, goal := whole, halved, halved.holding(c.ahead).Epoch
			if c.splitWins {
				winner, loser, goal = halved, whole, halved.holding(^c.ahead).Epoch
			}
			for whole.epoch() < goal {
				whole.grow(t, w)
			}
			winner.anchor(t)
			winner.amend(t, func(c *wire.Charter) { c.Serial = 10 })
			for _, key := range keys {
				require.NoError(t, loser.app.Put(key, "loser's"))
				require.NoError(t, winner.app.Put(key, "winner's"))
			}
			held := [2]*node.ArcStatus{loser.holding(0), loser.holding(upperHalf)}

			heal()
			require.True(t, w.Await(30*time.Minute, func() bool {
				return !slices.ContainsFunc(loser.peers, func(p *simring.Peer) bool { return p.Trust.Charter().Serial < 10 })
			}), "set-up: the sides meet")
			w.Run(20 * time.Second) // the loser must ask the winner's voters
			for _, key := range []string{keys[^c.ahead>>63], keys[c.ahead>>63]} {
				require.NoError(t, loser.app.Put(key, "late"), "the loser's client moves to the winner")
				got, err := winner.app.Get(key)
				require.NoError(t, err)
				require.Equal(t, "late", string(got.Value), "a confirmed write is missing")
			}
			for i, at := range []ring.Position{0, upperHalf} {
				for _, p := range loser.peers {
					if slices.Contains(held[i].Voters, p.ID()) {
						require.Equal(t, held[i].Cohort, p.Holding(at).Cohort, "the loser keeps its data")
						require.True(t, warns(p, "arc "+held[i].Arc+" has two histories"), p.Node.Status().Warnings)
					}
				}
			}
		})
	}
}
