package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const fillingArcs = 8

func ringToFill(t *testing.T, noBridges bool) *simring.Ring {
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1, Workers: 1}, Peers: simring.Servers(40), Arcs: fillingArcs, Settings: wire.Settings{Voters: 7, Standbys: 3, ArcPeers: 1000},
		Age: genesis.Age{Checkpoint: 5 * 24 * time.Hour, Cohorts: time.Hour, NoBridges: noBridges},
	})
	require.NoError(t, err)
	return r
}

func TestAVoterStoresEveryOtherArcsCohortAndThenRests(t *testing.T) {
	t.Parallel()
	r := ringToFill(t, false)
	r.Run(70 * time.Second)
	voter, stored, lookups := r.Coordinator(0), 0, 0
	voter.Disk().Scan(kv.Prefixed([]byte("nD")), func(_, _ []byte) bool {
		stored++
		return true
	})
	require.Equal(t, fillingArcs, stored+len(voter.Node.Status().Arcs))
	r.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		if _, is := m.(*wire.Locate); is && from == voter.Host {
			lookups++
		}
		return true
	})
	r.Run(70 * time.Second)
	require.Zero(t, lookups)
}

func TestFillingPullsNoLongLineageAndGivesUp(t *testing.T) {
	t.Parallel()
	r := ringToFill(t, true)
	r.Run(time.Second)
	voter, lookups := r.Coordinator(0), 0
	r.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		if _, is := m.(*wire.Locate); is && from == voter.Host {
			lookups++
		}
		if _, is := m.(*wire.LineageAsk); is {
			require.NotEqual(t, voter.ID(), from.ID())
		}
		return true
	})
	r.Run(5 * time.Minute)
	require.NotZero(t, lookups)
	require.LessOrEqual(t, lookups, 8*fillingArcs)
}
