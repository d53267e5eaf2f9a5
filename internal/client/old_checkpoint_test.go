package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The newest checkpoint is old. One transaction adds 1 to eight counters, in eight arcs. Nothing fails.
func TestOneSmallTransactionDoesNotStopARingWhoseCheckpointIsOld(t *testing.T) {
	t.Parallel()
	for _, days := range []time.Duration{7, 30} {
		t.Run(fmt.Sprint(int(days), " days"), func(t *testing.T) {
			t.Parallel()
			payAcrossEightArcs(t, days*24*time.Hour)
		})
	}
}

func payAcrossEightArcs(t *testing.T, checkpointAge time.Duration) {
	const arcs, wait = 8, 45 * time.Second
	home := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 10e6 / 8}
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1, Link: home}, Peers: simring.Servers(16 * arcs), Arcs: arcs,
		Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000},
		Age:      genesis.Age{Checkpoint: checkpointAge, Cohorts: time.Minute},
	})
	require.NoError(t, err)
	r.Run(30 * time.Second)
	fibre := sim.HostConfig{Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 100e6 / 8}}
	app := r.Connect(r.Genesis.App("shop"), fibre)
	var payday client.Txn
	for i := 0; len(payday.Ops) < arcs; i++ {
		if key := fmt.Sprint("account", i); int(app.Position(key)>>(61)) == len(payday.Ops) {
			_, err := app.Do(addOp(key, 100))
			require.NoError(t, err)
			payday.Ops = append(payday.Ops, addOp(key, 1))
		}
	}
	call := app.Go(payday)
	_, err = call.Wait()
	require.NoError(t, err)

	sent := func() (megabytes uint64) {
		for _, p := range r.Peers {
			megabytes += p.Traffic().BytesOut
		}
		return megabytes / 1e6
	}
	saved, before, locked := r.Elapsed(), sent(), len(payday.Ops)
	for locked > 0 && r.Elapsed()-saved < wait {
		r.Run(10 * time.Second)
		var gets, others []*simring.Call
		for _, op := range payday.Ops {
			gets = append(gets, app.Go(client.Txn{Ops: []client.Op{getOp(op.Key)}}))
			others = append(others, app.Go(client.Txn{Ops: []client.Op{addOp("{"+op.Key+"}other", 1)}}))
		}
		out := 0
		locked = 0
		for i := range gets {
			if _, err := gets[i].Wait(); err != nil {
				locked++
			}
			if _, err := others[i].Wait(); err != nil {
				out++
			}
		}
		t.Logf("saved in %v; %v later %d accounts cannot be read, %d arcs take no other write, and the peers have sent %d MB; term %d",
			call.Took, r.Elapsed()-saved, locked, out, sent()-before, r.Arc(0).Term)
		locked = max(locked, out) // either is a failure
	}
	require.Zero(t, locked)
}
