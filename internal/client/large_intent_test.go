package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Eight photos of 250 kB in eight arcs are saved in one transaction. Peers have 10 Mbit/s. Nothing fails.
func TestALargeTransactionFreesItsKeys(t *testing.T) {
	t.Parallel()
	const arcs, bytes = 8, 250_000
	home := sim.Link{RTT: 80 * time.Millisecond, Loss: 0.01, UpBytesPerSecond: 10e6 / 8}
	r := settledRing(t, sim.Config{Seed: 1, Link: home}, simring.Servers(128), arcs)
	fibre := sim.HostConfig{Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 100e6 / 8}}
	writer, reader := r.Connect(r.Genesis.App("shop"), fibre), r.NewApp("shop")
	var album client.Txn
	for i := 0; len(album.Ops) < arcs; i++ {
		if key := fmt.Sprint("photo", i); int(writer.Position(key)>>61) == len(album.Ops) {
			require.NoError(t, writer.Put(key, "old"))
			album.Ops = append(album.Ops, client.Op{Kind: client.OpPut, Key: key, Value: make([]byte, bytes)})
		}
	}
	writer.Timeout = time.Minute // as large-writes.md advises
	call := writer.Go(album)
	_, err := call.Wait()
	require.NoError(t, err)
	r.Run(time.Second)
	writer.Kill() // as Close lets it

	sent := func() (megabytes uint64) {
		for _, p := range r.Peers {
			megabytes += p.Traffic().BytesOut
		}
		return megabytes / 1e6
	}
	saved, before, locked := r.Elapsed(), sent(), arcs
	for locked > 0 && r.Elapsed()-saved < time.Minute {
		r.Run(25 * time.Second)
		var checks []*simring.Call
		for _, op := range album.Ops { // a check needs no large answer
			checks = append(checks, reader.Go(client.Txn{Checks: []client.Check{{Key: op.Key, Exists: new(true)}}}))
		}
		locked = 0
		for _, check := range checks {
			if _, err := check.Wait(); err != nil {
				locked++
			}
		}
		t.Logf("saved in %v; %v later %d keys are locked, and the peers have sent %d MB", call.Took, r.Elapsed()-saved, locked, sent()-before)
	}
	require.Zero(t, locked, "keys of a saved transaction can be neither read nor written")
}
