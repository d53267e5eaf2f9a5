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
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Five voters of seven lose power as their arc splits, and one half is recovered without them. They
// come back and get the checkpoint. They must then sign nothing in that half's old generation.
func TestAVoterWithTheCheckpointDoesNotEnterTheOldGeneration(t *testing.T) {
	t.Parallel()
	for recovered, name := range []string{"lower half recovered", "upper half recovered"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
			halves, key := ring.Arc{}.Halves(), ""
			for i := 0; key == "" || !halves[recovered].Contains(w.app.Position(key)); i++ {
				key = fmt.Sprint("key", i)
			}
			w.put(key, "old")
			lost := slices.DeleteFunc(w.voters(key), func(p *simring.Peer) bool { return p == w.coordinator(key) })[:5]
			survivors := slices.DeleteFunc(w.voters(key), func(p *simring.Peer) bool { return slices.Contains(lost, p) })
			isLost := func(h *sim.Host) bool { return slices.Contains(simring.Hosts(lost...), h) }
			struck := false
			w.pass = func(_, to *sim.Host, m wire.Message) bool {
				if c, ok := m.(*wire.Chain); ok && !struck && c.Commit != nil && len(c.Commit.Vote.Commit.Next) == 2 {
					struck = true
					w.After(0, func() { killAll(lost) })
				}
				return !struck || !isLost(to)
			}
			s := w.newSteward(key)
			issue := func(edit func(*wire.Charter), cohort wire.Cohort) {
				next := *s.trust.Charter()
				next.Serial++
				edit(&next)
				signed := w.Genesis.Sign(next)
				require.NoError(t, s.trust.Adopt(&signed))
				s.tellAll(&wire.Located{Position: s.at, Lineage: &wire.Lineage{Checkpoints: s.trust.Since(0), Cohort: cohort}})
			}
			issue(func(*wire.Charter) {}, w.Genesis.Founding.Cohorts[0])
			w.splitAt(4, w.Peers, time.Hour, func() bool { return w.Arc(0).Arc == halves[0].String() })
			w.Run(time.Second)
			_, err := w.app.Get(key) // the client learns the half's cohort
			require.Error(t, err)
			reconnect := w.Partition(w.app.Host)

			plan, sibling := s.plan(), w.Arc(halves[1-recovered].Start)
			require.Equal(t, 2, plan.Survivors)
			issue(func(c *wire.Charter) {
				c.Anchors = make([]wire.Anchor, 2)
				c.Anchors[recovered] = plan.Revived.Anchor()
				c.Anchors[1-recovered] = wire.Anchor{Arc: wire.Arc{Arc: probe.Arc(&sibling)}, Epoch: sibling.Epoch, Cohort: sibling.Cohort}
			}, plan.Revived.Cohort)
			w.Run(time.Minute)

			// The survivors pass the checkpoint on, and are cut off before a lineage gets through.
			w.pass = func(from, to *sim.Host, m wire.Message) bool {
				if !slices.Contains(simring.Hosts(survivors...), from) || slices.Contains(simring.Hosts(survivors...), to) {
					return true
				}
				_, located := m.(*wire.Located)
				return !located
			}
			restartAll(lost)
			require.True(t, w.Await(time.Minute, func() bool {
				return !slices.ContainsFunc(lost, func(p *simring.Peer) bool { return p.Trust.Charter().Serial < s.trust.Charter().Serial })
			}), "set-up: all five have the checkpoint")
			w.pass = nil
			heal := w.Partition(simring.Hosts(survivors...)...)
			w.Run(time.Minute)
			reconnect()
			for _, p := range lost {
				if arc := p.Holding(s.at); arc != nil {
					t.Logf("%v: checkpoint %d, %s generation %d epoch %d, %s, current %v", p, p.Node.Status().Checkpoint, arc.Arc, arc.Generation, arc.Epoch, arc.Role, arc.Current)
				}
			}
			saved := w.app.Put(key, "new") == nil

			heal()
			w.Run(5 * time.Minute)
			got, err := w.NewApp("shop").Get(key)
			require.NoError(t, err)
			require.False(t, saved, "the old generation confirmed a write")
			require.Equal(t, "old", string(got.Value))
			other := ""
			for i := 0; other == "" || halves[recovered].Contains(w.app.Position(other)); i++ {
				other = fmt.Sprint("key", i)
			}
			w.put(other, "the other half has its voters back")
		})
	}
}
