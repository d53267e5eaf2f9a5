package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A greedy app sends 15 transactions of 12 kB a second, or 1.5 Mbit/s, to one arc on 10 Mbit/s uplinks.
// Probes need no signature, so a read-only device can send them too.
func TestAGreedyAppDoesNotStarveAnotherOnHomeUplinks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name      string
		step      wire.Step
		perSecond int
	}{
		{"the Go client within the arc's means", wire.StepVote, 1},
		{"the Go client", wire.StepVote, 15},
		{"probes", wire.StepProbe, 15},
	} {
		t.Run(c.name, func(t *testing.T) {
			home := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 10e6 / 8}
			r := settledRing(t, sim.Config{Seed: 1, Link: home}, simring.Servers(26), 1)
			greedy, victim := r.NewApp("greedy"), r.NewApp("shop")
			require.NoError(t, greedy.Put("k", "v"))
			require.NoError(t, victim.Put("k", "v"))

			term := r.Arc(0).Term
			var writes []*simring.Call
			for i := range 60 * c.perSecond {
				value, now := make([]byte, 12_000), wire.TimeOf(r.Now())
				for j := range value {
					value[j] = byte(r.Rand().Uint32())
				}
				if c.step == wire.StepVote {
					greedy.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: "k", Value: value}}})
				} else {
					probe := txn.Unsigned(c.step, wire.Txn{
						App: greedy.File.Grant.Card.App, ID: host.NewID(greedy.Process()), Born: now, Deadline: now.Add(5 * time.Second),
						Ops: []wire.Op{{Kind: wire.OpPut, Value: value}},
					})
					greedy.Process().Send(r.Coordinator(0).Addr(), &wire.Submit{Cohort: r.Arc(0).Cohort, Entries: []wire.Entry{probe}})
				}
				if i%c.perSecond == 0 {
					writes = append(writes, victim.Go(client.Txn{Ops: []client.Op{addOp("visits", 1)}}))
				}
				r.Run(time.Second / time.Duration(c.perSecond))
			}
			failed := 0
			for _, write := range writes {
				if _, err := write.Wait(); err != nil {
					failed++
				}
			}
			t.Logf("%d of another app's %d writes failed; %d changes of term", failed, len(writes), r.Arc(0).Term-term)
			require.LessOrEqual(t, failed, len(writes)/10)
		})
	}
}
