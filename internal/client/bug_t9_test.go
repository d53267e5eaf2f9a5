package client_test

import (
	"flag"
	"fmt"
	"math/bits"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	bugT9Seed = flag.Uint64("bugt9.seed", 1, "the seed")
	bugT9Days = flag.Int("bugt9.days", 7, "the age of the newest checkpoint")
	bugT9Arcs = flag.Uint("bugt9.arcs", 8, "how many arcs there are, each with 16 peers")
	bugT9Keys = flag.Int("bugt9.keys", 8, "how many of them the transaction touches")
	bugT9Mbit = flag.Float64("bugt9.mbit", 10, "the peers' uplinks")
	bugT9Wait = flag.Duration("bugt9.wait", 45*time.Second, "how long the keys get to become free")
)

// The newest checkpoint is a week old. One transaction adds 1 to eight counters, in eight arcs. Nothing fails.
func TestBugT9OneSmallTransactionDoesNotStopARingWhoseCheckpointIsOld(t *testing.T) {
	if openbug.Fails(t, "T9") {
		return
	}
	home := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: *bugT9Mbit * 1e6 / 8}
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: *bugT9Seed, Link: home}, Peers: simring.Servers(16 * int(*bugT9Arcs)), Arcs: *bugT9Arcs,
		Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000},
		Age:      genesis.Age{Checkpoint: time.Duration(*bugT9Days) * 24 * time.Hour, Cohorts: time.Minute},
	})
	require.NoError(t, err)
	r.Run(30 * time.Second)
	fibre := sim.HostConfig{Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 100e6 / 8}}
	app := r.Connect(r.Genesis.App("shop"), fibre)
	var payday client.Txn
	for i := 0; len(payday.Ops) < *bugT9Keys; i++ {
		if key := fmt.Sprint("account", i); int(app.Position(key)>>(65-bits.Len(*bugT9Arcs))) == len(payday.Ops) {
			_, err := app.Do(bugTAdd(key, 100))
			require.NoError(t, err)
			payday.Ops = append(payday.Ops, bugTAdd(key, 1))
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
	for locked > 0 && r.Elapsed()-saved < *bugT9Wait {
		r.Run(10 * time.Second)
		var gets, others []*simring.Call
		for _, op := range payday.Ops {
			gets = append(gets, app.Go(client.Txn{Ops: []client.Op{bugTGet(op.Key)}}))
			others = append(others, app.Go(client.Txn{Ops: []client.Op{bugTAdd("{"+op.Key+"}other", 1)}}))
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
