package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Twenty devices ask for ten photos 100 times a second, which is far more than the peers can send.
func TestAnAppsLargeGetsDoNotStopItsSmallOnes(t *testing.T) {
	t.Parallel()
	link := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 50e6 / 8}
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1, Link: link}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000},
	})
	require.NoError(t, err)
	r.Run(30 * time.Second)
	office := r.NewApp("shop")
	for i := range 10 {
		_, err = office.Do(client.Op{Kind: client.OpPut, Key: fmt.Sprint("photo", i), Value: make([]byte, 1<<20)})
		require.NoError(t, err)
	}
	devices := make([]*simring.App, 20)
	for i := range devices {
		devices[i] = r.NewApp("shop")
	}
	r.Run(10 * time.Second)

	var small []*simring.Call
	for i := range 1000 {
		devices[i%len(devices)].Go(client.Txn{Ops: []client.Op{getOp(fmt.Sprint("photo", i%10))}})
		if i%20 == 0 {
			small = append(small, office.Go(client.Txn{Ops: []client.Op{getOp("visits")}}))
		}
		r.Run(10 * time.Millisecond)
	}
	for _, call := range small {
		_, err := call.Wait()
		require.NoError(t, err)
	}
}
