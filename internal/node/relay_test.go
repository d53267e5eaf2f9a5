package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	homeLine   = sim.Link{RTT: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01, UpBytesPerSecond: 30e6 / 8}
	closedHome = simring.PeerConfig{NAT: true, Router: netmodel.Symmetric, Link: homeLine}
)

// closedHomes has one public voter, and four more public peers that store nothing.
func closedHomes(t testing.TB, seed uint64) (w *world, public *simring.Peer, relays []*simring.Peer) {
	t.Helper()
	peers := append([]simring.PeerConfig{{Link: homeLine}}, slices.Repeat([]simring.PeerConfig{closedHome}, 19)...)
	w = newWorld(t, simring.Config{World: sim.Config{Seed: seed}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 19, Standbys: 3, ArcPeers: 64}})
	for range 4 {
		relay := w.Join(simring.PeerConfig{Link: homeLine, Metered: true})
		relay.Process().LimitRelaying(false, 0) // it stands for a peer whose disk is full
		relays = append(relays, relay)
	}
	w.Run(30 * time.Second)
	w.app = w.NewApp("shop") // which knows of them
	w.fill(20)
	return w, w.Peers[0], relays
}

func TestAnArcWhoseVotersAreAllBehindNATServes(t *testing.T) {
	t.Parallel()
	w, public, relays := closedHomes(t, 1)
	require.Equal(t, public, w.coordinator("key0"))
	public.PowerOff()
	w.Run(15 * time.Second)
	w.app = w.NewApp("shop")
	w.expectFilled(20)
	bank := w.openBank(100 * time.Millisecond)
	for _, relay := range relays[:2] {
		w.Run(5 * time.Second)
		relay.PowerOff()
	}
	w.Run(5 * time.Second)
	require.InDelta(t, 1, bank.audit(), 0)
}

func TestAPublicVoterGetsTheRoleBack(t *testing.T) {
	t.Parallel()
	w, public, _ := closedHomes(t, 1)
	public.PowerOff()
	w.Run(5 * time.Second)
	w.put("key0", "relayed")
	require.NotEqual(t, public.ID(), w.coordinator("key0").ID())
	public.Restart()
	w.Run(time.Minute)
	require.Equal(t, public.ID(), w.coordinator("key0").ID())
}

func TestPeersBehindNATServeCopies(t *testing.T) {
	t.Parallel()
	w, public, _ := closedHomes(t, 1)
	public.PowerOff()
	newcomer := w.Join(closedHome)
	w.Run(2 * time.Minute)
	arc, held := w.arcOf(newcomer, "key0")
	require.True(t, held && !arc.Copying && arc.Bytes > 0, "%+v", arc)
}

// The loss of one peer in five is a wide one, and the relay is then the only peer that can vouch for a newcomer.
func TestANewcomerIsSeatedThroughTheOnlyRelayAfterALoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		peers := []simring.PeerConfig{{Link: homeLine}, closedHome, closedHome, closedHome}
		w := newWorld(t, simring.Config{World: sim.Config{Seed: seed}, Peers: peers, Arcs: 1, Settings: wire.DefaultSettings})
		w.fill(20)
		w.Join(simring.PeerConfig{Link: homeLine, Metered: true}).Process().LimitRelaying(false, 0)
		w.Run(20 * time.Second)
		w.Peers[0].Kill()
		w.Run(20 * time.Second)
		newcomer := w.Join(closedHome)
		require.True(t, w.Await(20*time.Second, func() bool {
			arc, held := w.arcOf(newcomer, "key0")
			return held && !arc.Copying && arc.Bytes > 0
		}), "seed %d", seed)
	}
}

// BenchmarkRelayedArc reports simulated waits.
func BenchmarkRelayedArc(b *testing.B) {
	for seed := uint64(21); seed <= 23; seed++ {
		for _, relayed := range []bool{false, true} {
			b.Run(fmt.Sprint("seed=", seed, "/relayed=", relayed), func(b *testing.B) {
				w, public, _ := closedHomes(b, seed)
				if relayed {
					public.PowerOff()
				}
				w.Run(time.Minute)
				w.fill(20)
				for name, op := range map[string]client.Op{"put": {Kind: client.OpPut, Value: make([]byte, 1000)}, "get": {Kind: client.OpGet}} {
					var waits []time.Duration
					for i := range 1000 {
						op.Key = fmt.Sprint("key", i%20)
						call := w.app.Go(client.Txn{Ops: []client.Op{op}})
						_, err := call.Wait()
						require.NoError(b, err)
						waits = append(waits, call.Took)
					}
					slices.Sort(waits)
					b.ReportMetric(float64(waits[500].Milliseconds()), name+"-p50-ms")
					b.ReportMetric(float64(waits[990].Milliseconds()), name+"-p99-ms")
				}
			})
		}
	}
}
