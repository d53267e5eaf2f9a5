package liars_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// importFor saves 50 records of 1.5 kB a second, which is 13 Mbit/s for 18 voters, and gives the waits in order.
func (w *world) importFor(d time.Duration) (waits []time.Duration) {
	var calls []*simring.Call
	for end := w.Elapsed() + d; w.Elapsed() < end; w.Run(20 * time.Millisecond) {
		calls = append(calls, w.writer.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(len(calls)), Value: make([]byte, 1500)}}}))
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(w.t, err)
		waits = append(waits, call.Took)
	}
	slices.Sort(waits)
	return waits
}

// Every uplink carries 10 Mbit/s, so the arc cannot do without carriers. All times are simulated.
func TestLyingOrDeadCarriersOnlyDelayAnArcBriefly(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"honest", "swallow", "dawdle", "tamper", "starve", "dead"} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			importBesideCarriers(t, 1, behaviour)
		})
	}
}

func TestStarvingCarriersNeverKeepAnArcSlow(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{11, 22} {
		importBesideCarriers(t, seed, "starve")
	}
}

func importBesideCarriers(t *testing.T, seed uint64, behaviour string) {
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: seed, Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 1.25e6}}, Peers: simring.Servers(voters),
	})
	var carriers []*simring.Peer
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if shard, ok := m.(*wire.Shard); ok && shard.Carry && !slices.Contains(carriers, w.Peer(to.ID())) {
			carriers = append(carriers, w.Peer(to.ID()))
		}
		return true
	})
	w.round()
	term := w.Arc(0).Term
	w.importFor(6 * time.Second)
	require.GreaterOrEqual(t, len(carriers), faults)
	switch bad := carriers[:faults]; behaviour {
	case "honest":
	case "dead":
		w.After(time.Second, func() {
			for _, p := range bad {
				p.PowerOff()
			}
		})
	default:
		w.corrupt(behaviour, bad)
	}
	first, later := w.importFor(8*time.Second), w.importFor(4*time.Second)
	t.Logf("%d carriers; slowest %v; later median %v, slowest %v", len(carriers), first[len(first)-1], later[len(later)/2], later[len(later)-1])
	require.Less(t, first[len(first)-1], 2*time.Second)
	require.Less(t, later[len(later)/2], 2*briskWrite)
	require.Equal(t, term, w.Arc(0).Term, "the coordinator took the blame")
	w.expectNobodyFramed()
}

func TestReplayedProposalsKeepNoDeadCoordinatorInItsRole(t *testing.T) {
	t.Parallel()
	failover := func(replays bool) time.Duration {
		w := newWorld(t, simring.Config{
			World: sim.Config{Seed: 1, Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 1.25e6}}, Peers: simring.Servers(voters),
		})
		var said []wire.Message
		coordinator, liar := w.Coordinator(0), w.Voters(0)[voters-1]
		coordinator.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.Manifest, *wire.Shard:
				if !slices.Contains(said[:min(len(said), 1)], m) {
					said = slices.Insert(said, 0, m)
				}
			}
			return m
		})
		w.round()
		w.importFor(6 * time.Second)
		require.Greater(t, len(said), 40, "set-up")
		coordinator.PowerOff()
		liar.SetLink(sim.Link{RTT: 80 * time.Millisecond})
		for i := 0; replays && i < 400; i++ {
			liar.Process().After(time.Duration(i)*25*time.Millisecond, func() {
				for _, p := range w.Peers {
					if p != liar {
						liar.Process().Send(p.Addr(), said[i%40])
					}
				}
			})
		}
		return w.round()
	}
	require.Less(t, failover(true), failover(false)+briskWrite)
}

// Sixty devices read one record 600 times a second, which is more than any one uplink could answer.
func TestLyingCarriersOfRepliesCostLessThanHavingNone(t *testing.T) {
	t.Parallel()
	// It gives the reads that failed or were slow: in all, and in the last quarter.
	run := func(behaviour string, carriers bool) (late, lastly int) {
		w := newWorld(t, simring.Config{
			World: sim.Config{Seed: 1, Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 1.25e6}}, Peers: simring.Servers(voters),
		})
		w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
			_, offer := m.(*wire.CarrierOffer)
			return carriers || !offer
		})
		require.NoError(t, w.writer.Put("record", strings.Repeat("v", 1000)))
		w.corrupt(behaviour, slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return p == w.Coordinator(0) })[:faults])
		var devices []*simring.App
		for range 60 {
			devices = append(devices, w.Connect(w.writer.File, sim.HostConfig{}))
		}
		var calls []*simring.Call
		for i := range 9000 {
			calls = append(calls, devices[i%len(devices)].Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "record"}}}))
			w.Run(time.Second / 600)
		}
		for i, call := range calls {
			if _, err := call.Wait(); err != nil || call.Took > 2*briskWrite {
				if late++; i >= len(calls)*3/4 {
					lastly++
				}
			}
		}
		t.Logf("%q, with carriers %v: %d late, and %d in the last quarter", behaviour, carriers, late, lastly)
		return late, lastly
	}
	withNone, _ := run("", false)
	for _, behaviour := range []string{"", "swallow"} {
		late, lastly := run(behaviour, true)
		require.Less(t, late, withNone, behaviour)
		require.Zero(t, lastly, behaviour)
	}
}
