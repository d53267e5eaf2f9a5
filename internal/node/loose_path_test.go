package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client of the second release skips by voters that signed only the later certificate.
func TestAPeerLooksAnArcUpWhenItIsSentAPathOfTheSecondRelease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(26), Arcs: 2, Age: genesis.Age{Checkpoint: 7 * 24 * time.Hour, Cohorts: time.Hour},
	})
	stranger := w.Join(simring.PeerConfig{Metered: true})
	w.Run(10 * time.Second)
	arc := ring.ArcAt(^identity.Position(&stranger.Card), 1)
	var held wire.Holding
	kv.MustParse(w.Voters(arc.Start)[0].Disk().Get(wire.Arc{Arc: arc}.Key([]byte("nh"))), &held)
	var loose *wire.Lineage
	for i := 1; loose == nil; i++ {
		shorter := &wire.Lineage{Cohort: held.Lineage.Cohort, Links: slices.Delete(slices.Clone(held.Lineage.Links), i, i+1)}
		if _, err := lineage.NewDirectory(stranger.Trust.Fork(), 1).Learn(shorter); errors.Is(err, lineage.ErrUnrooted) {
			loose = shorter
		}
	}
	knows := func() (known bool) {
		w.pass = func(from, to *sim.Host, m wire.Message) bool {
			located, ok := m.(*wire.Located)
			known = known || ok && from == stranger.Host && to == w.app.Host && located.Lineage != nil
			return true
		}
		w.app.Process().Send(stranger.Addr(), &wire.Locate{Position: arc.Start, Wants: wire.WantsShort})
		w.Run(time.Second)
		return known
	}
	require.False(t, knows(), "set-up")

	heal := w.Partition(stranger.Host, w.app.Host)
	w.app.Process().Send(stranger.Addr(), &wire.Located{Position: arc.Start, Lineage: loose})
	require.False(t, knows(), "it believed the path")
	heal()
	w.Run(10 * time.Second)
	require.True(t, knows())
}
