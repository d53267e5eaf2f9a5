package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The checkpoint is a month old, there are no bridges, the cohort is large, and one holder names its cohort but never sends a page.
func TestClientsAndNewcomersGetALongLineageInPages(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(65), Settings: wire.Settings{Voters: 64, Standbys: 1, ArcPeers: 1000},
		Age: genesis.Age{Checkpoint: 30 * 24 * time.Hour, Cohorts: time.Hour, NoBridges: true},
	})
	require.NoError(t, err)
	pages, largest := 0, 0
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		switch m.(type) {
		case *wire.LineagePage:
			pages++
		case *wire.Located:
			largest = max(largest, m.Msgsize())
		}
		return true
	})
	r.Run(5 * time.Second)
	for _, silent := range r.Peers[:5] {
		silent.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if _, page := m.(*wire.LineagePage); page {
				return nil
			}
			return m
		})
		app := r.NewApp("shop")
		app.Timeout = 10 * time.Second
		_, err = app.Do(client.Op{Kind: client.OpAdd, Key: "k", Amount: 1})
		require.NoError(t, err)
		silent.Intercept(nil)
	}
	require.Greater(t, pages, 5, "each client needs more than one")

	r.Peers[0].Kill()
	newcomer := r.Join(simring.PeerConfig{})
	require.True(t, r.Await(5*time.Minute, func() bool { return newcomer.Holding(0) != nil && newcomer.Holding(0).Current }))
	require.Less(t, largest, 2<<20)
}
