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

// Two voters of seven sleep through a split, and through the recovery of one half. Nobody has
// ordered them to halt in the other half.
func TestARecoveryOfOneHalfHaltsNobodyInTheOther(t *testing.T) {
	t.Parallel()
	for recovered, name := range []string{"lower half recovered", "upper half recovered"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
			halves, keys := ring.Arc{}.Halves(), [2]string{}
			for i := 0; keys[0] == "" || keys[1] == ""; i++ {
				key := fmt.Sprint("key", i)
				keys[w.app.Position(key)>>63] = key
				w.put(key, "v")
			}
			other := halves[1-recovered].Start
			sleepers := w.voters(keys[0])[5:]
			struck := false
			w.pass = func(_, to *sim.Host, m wire.Message) bool {
				if p, ok := m.(*wire.Proposal); ok && len(p.Block.Next) == 2 && !struck {
					struck = true
					w.After(0, func() { killAll(sleepers) })
				}
				return true
			}

			s := w.newSteward(keys[recovered])
			issue := func(edit func(*wire.Charter), cohort wire.Cohort) {
				next := *s.trust.Charter()
				next.Serial++
				edit(&next)
				signed := w.Genesis.Sign(next)
				require.NoError(t, s.trust.Adopt(&signed))
				s.tellAll(&wire.Located{Position: s.at, Lineage: &wire.Lineage{Checkpoints: s.trust.Since(0), Cohort: cohort}})
			}
			issue(func(*wire.Charter) {}, w.Genesis.Founding.Cohorts[0])
			w.splitAt(4, w.Peers, 3*time.Hour, func() bool { return w.Arc(0).Arc == halves[0].String() })
			w.Run(time.Minute)

			plan := s.plan()
			require.Equal(t, halves[recovered], plan.Revived.Arc.Arc)
			sibling := w.Arc(other)
			issue(func(c *wire.Charter) {
				c.Anchors = make([]wire.Anchor, 2)
				c.Anchors[recovered] = plan.Revived.Anchor()
				c.Anchors[1-recovered] = wire.Anchor{Arc: wire.Arc{Arc: probe.Arc(&sibling)}, Epoch: sibling.Epoch, Cohort: sibling.Cohort}
			}, plan.Revived.Cohort)
			w.put(keys[0], "after")
			w.put(keys[1], "after")

			restartAll(sleepers)
			w.Run(3 * time.Hour)
			for _, p := range sleepers {
				if arc := p.Holding(other); arc != nil {
					t.Logf("%v: %s %s epoch %d current %v; %d voters; %q", p, arc.Arc, arc.Role, arc.Epoch, arc.Current, len(w.Voters(other)), p.Node.Status().Warnings)
				} else {
					t.Logf("%v holds nothing; %d voters", p, len(w.Voters(other)))
				}
			}
			awake := slices.DeleteFunc(w.Voters(other), func(p *simring.Peer) bool { return slices.Contains(sleepers, p) })
			killAll(awake[len(awake)-2:])
			w.Run(5 * time.Minute)
			require.NoError(t, w.app.Put(keys[recovered], "last"), "the recovered half bears two absent voters of seven")
			require.NoError(t, w.app.Put(keys[1-recovered], "last"), "so should the other half")
		})
	}
}
