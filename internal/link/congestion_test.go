package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func clientOn(w *sim.World, line sim.Link) *station {
	return add(w, wire.RoleApp, sim.HostConfig{Link: line})
}

func TestBlocksPassTheLargeRequestsOfManyClients(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{Seed: 1})
	voter, coordinator := peer(w, "voter", home(4)), peer(w, "coordinator", home(30))
	propose := func() { coordinator.propose([]*station{voter}, 10_000) }
	repeat(w, 10, 100*ms, propose)
	for range 60 {
		clientOn(w, home(100)).Process().Send(voter.Addr(), note(500_000))
	}
	repeat(w, 20, 100*ms, propose)
	from := uint64(len(coordinator.asked))
	repeat(w, 60, 100*ms, propose)
	w.Run(10 * time.Second)
	require.Less(t, quantile(coordinator.nth(1, from), 0.5), 600*ms)
	require.Equal(t, 60, voter.notes)
}

// The only queue is the one that the client's own pacer holds.
func TestAClientAloneOnALossyLineKeepsItsPace(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{Seed: 1})
	line := home(2)
	line.Loss = 0.24 // the path has half of it
	server, client := peer(w, "server", home(30)), clientOn(w, line)
	client.Process().Send(server.Addr(), note(100))
	w.Run(time.Second)
	client.Process().Send(server.Addr(), note(1e6))
	require.True(t, w.RunUntil(12*time.Second, func() bool { return server.notes == 2 }))
}
