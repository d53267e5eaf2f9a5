package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// 19 voters have 10 Mbit/s uplinks. One device sends 2 or 6 values of 10 kB a second, as puts or as unsigned probes,
// for a minute. Another app puts a few bytes twice a second meanwhile.
func TestOneDeviceDoesNotStarveAnotherAppOnHomeUplinks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		probes    bool
		perSecond int
	}{{false, 2}, {false, 6}, {true, 6}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			const seconds = 60
			link := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 1.25e6}
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 9, Link: link}, Peers: simring.Servers(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 1000}})
			w.put("k", "before")
			file, err := w.Genesis.App("other").Device(sim.Scheme, nil, c.probes, time.Time{}) // probes need no right to write
			require.NoError(t, err)
			device := w.Connect(&file, sim.HostConfig{})
			_, err = device.Get("connects")
			require.NoError(t, err)

			before, voters, random := w.Arc(0), w.Voters(0), rand.NewChaCha8([32]byte{})
			for i := range seconds * c.perSecond {
				w.After(time.Duration(i)*time.Second/time.Duration(c.perSecond), func() {
					value := make([]byte, 10_000)
					_, _ = random.Read(value)
					if !c.probes {
						device.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(i % 50), Value: value}}})
						return
					}
					probe := txn.Unsigned(wire.StepProbe, wire.Txn{Ops: []wire.Op{{Kind: wire.OpPut, Value: value}}})
					device.Process().Send(voters[i%len(voters)].Addr(), &wire.Submit{Cohort: before.Cohort, Entries: []wire.Entry{probe}})
				})
			}
			var calls []*simring.Call
			for range 2 * seconds {
				calls = append(calls, w.app.Go(putOf("k", "during")))
				w.Run(500 * time.Millisecond)
			}
			terms, ended := w.Arc(0).Term-before.Term, w.Elapsed()
			for w.app.Put("k", "after") != nil && w.Elapsed()-ended < 5*time.Minute {
			}
			again := w.Elapsed() - ended
			w.Run(6 * time.Second)
			saved := 0
			for _, call := range calls {
				if call.Err == nil {
					saved++
				}
			}
			t.Logf("the other app saved %d of %d; %d changes of term; it was served again %v after the flood", saved, len(calls), terms, again.Round(time.Second))
			require.GreaterOrEqual(t, saved, len(calls)*9/10)
		})
	}
}
