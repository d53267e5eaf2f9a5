package node_test

import (
	"fmt"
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

// bySeat is one arc of 19 voters, each of which is set up by its distance from the arc.
func bySeat(t *testing.T, configure func(seat int, peer *simring.PeerConfig)) *world {
	config := simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(19), Settings: wire.Settings{Voters: 19, ArcPeers: 100}}
	for seat, p := range newWorld(t, config).voters("k") {
		configure(seat, &config.Peers[p.Index()])
	}
	w := newWorld(t, config)
	w.put("k", "v")
	require.Equal(t, w.voters("k")[0].ID(), w.coordinator("k").ID())
	return w
}

func lineOf(megabits float64) sim.Link {
	return sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: megabits * 1e6 / 8}
}

// putEvery begins a write of 1.5 kB after each gap, and gives the coordinators meanwhile.
func (w *world) putEvery(gap, lasting time.Duration) (coordinators []*simring.Peer) {
	for i := range lasting / gap {
		w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(int(i)), Value: make([]byte, 1500)}}})
		w.Run(gap)
		if now := w.coordinator("k"); len(coordinators) == 0 || now != coordinators[len(coordinators)-1] {
			coordinators = append(coordinators, now)
		}
	}
	return coordinators
}

func TestABusyArcIsNotLedByAPeerWithoutUDP(t *testing.T) {
	t.Parallel()
	w := bySeat(t, func(seat int, peer *simring.PeerConfig) { peer.Link, peer.BlocksUDP = lineOf(100), seat < 2 })
	coordinators := w.putEvery(40*time.Millisecond, 10*time.Second)
	require.Len(t, coordinators, 2)
	require.Equal(t, w.voters("k")[2].ID(), coordinators[1].ID())
}

func TestABurstTakesTheRoleStraightToAnAmpleUplink(t *testing.T) {
	t.Parallel()
	w := bySeat(t, func(seat int, peer *simring.PeerConfig) { peer.Link = lineOf([]float64{10, 30, 10, 100}[seat%4]) })
	coordinators := w.putEvery(8*time.Millisecond, 3*time.Second)
	require.Len(t, coordinators, 2)
	require.Equal(t, w.voters("k")[3].ID(), coordinators[1].ID())
}

// It may keep the role, since carriers make up for its line.
func TestAVoterThatBoastsOfItsUplinkCostsABusyArcLittle(t *testing.T) {
	t.Parallel()
	w := bySeat(t, func(seat int, peer *simring.PeerConfig) {
		if peer.Link = lineOf(60); seat == 0 || seat == 18 {
			peer.Link = lineOf(6)
		}
	})
	liar := w.voters("k")[18]
	liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.RoomAnswer:
			return &wire.RoomAnswer{Cohort: m.Cohort, Yes: true, Spare: 1 << 40}
		case *wire.RoomAsk:
			return nil
		}
		return m
	})
	w.putEvery(8*time.Millisecond, 2*time.Second)
	w.putEvery(25*time.Millisecond, 30*time.Second)
	var waits []time.Duration
	for range 11 {
		call := w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: "k", Value: make([]byte, 1500)}}})
		w.putEvery(25*time.Millisecond, 500*time.Millisecond)
		_, err := call.Wait()
		require.NoError(t, err)
		waits = append(waits, call.Took)
	}
	slices.Sort(waits)
	require.Less(t, waits[5], 6*80*time.Millisecond, "three round trips, a beat, half a trip for each round's carriers, and sending")
}
