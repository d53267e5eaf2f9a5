package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestRestingPeersFetchALongLineageInTheirOwnTime(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(64)
	for i := range peers {
		peers[i].NAT = i%4 != 0
	}
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.DefaultSettings, Age: genesis.Age{Checkpoint: 720 * time.Hour, Cohorts: time.Hour}})
	require.NoError(t, err)
	resting, fetched := map[*sim.Host]bool{}, map[*sim.Host]bool{}
	for _, p := range r.Peers {
		if p.Addr().Dial == "" && p.Holding(0) == nil {
			resting[p.Host] = true
		}
	}
	require.Greater(t, len(resting), 15)
	r.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		if _, is := m.(*wire.LineageAsk); is && resting[from] {
			fetched[from] = true
		}
		return true
	})
	r.Run(40 * time.Second)
	require.Less(t, len(fetched), len(resting)/3)
	require.True(t, r.Await(time.Hour, func() bool { return len(fetched) > len(resting)/2 }))
}
