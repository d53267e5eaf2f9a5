package link_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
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

// Each client's own uplink queues and loses its packets, and the peer's downlink has room.
func TestLargeRequestsKeepTheirPaceBesideAnotherProgramsUpload(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		clients  int
		peerLoss float64
	}{"alone": {1, 0}, "alone, with a lossy peer": {1, 0.4}, "six on six lines": {6, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := sim.New(sim.Config{Seed: 1})
			server, other := peer(w, "server", sim.Link{RTT: 30 * ms}), peer(w, "other", sim.Link{RTT: 30 * ms, Loss: c.peerLoss})
			var clients []*station
			for i := range c.clients {
				client := clientOn(w, sim.Link{RTT: 30 * ms, UpBytesPerSecond: 3 * mbit, Queue: 100 * ms, Loss: 0.04})
				for flow := range 4 {
					cloud := add(w, wire.RolePeer, sim.HostConfig{Addr: fmt.Sprint("cloud", i, "-", flow), TCPOnly: true, Link: sim.Link{RTT: 30 * ms}})
					client.copyTo(cloud, client.Spawn(func(host.Host) host.Machine { return idle{} }))
				}
				clients = append(clients, client)
			}
			w.Run(4 * time.Second)
			for range 6 {
				for _, client := range clients {
					client.propose([]*station{server}, 300_000)
				}
				repeat(w, 50, 100*ms, func() { other.propose([]*station{server}, 4000) })
			}
			for _, client := range clients {
				waits := client.nth(1, 1) // the first also opened the session
				require.Less(t, slices.Max(waits), 4*time.Second, waits)
			}
		})
	}
}
