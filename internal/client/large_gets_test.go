package client_test

import (
	"fmt"
	"slices"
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
	var photos [][]client.Op
	for i := range 10 {
		photos = append(photos, []client.Op{getOp(fmt.Sprint("photo", i))})
	}
	getSmallBesideLarge(t, 1<<20, photos...)
}

// They ask for an album instead, in which no one value is large.
func TestAnAppsLargeBatchesDoNotStopItsSmallGets(t *testing.T) {
	var album []client.Op
	for i := range 64 {
		album = append(album, getOp(fmt.Sprint("{album}", i)))
	}
	getSmallBesideLarge(t, 14<<10, album)
}

func getSmallBesideLarge(t *testing.T, valueBytes int, large ...[]client.Op) {
	t.Parallel()
	link := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 50e6 / 8}
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1, Link: link}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000},
	})
	require.NoError(t, err)
	r.Run(30 * time.Second)
	office := r.NewApp("shop")
	for _, get := range slices.Concat(large...) {
		_, err = office.Do(client.Op{Kind: client.OpPut, Key: get.Key, Value: make([]byte, valueBytes)})
		require.NoError(t, err)
	}
	devices := make([]*simring.App, 20)
	for i := range devices {
		devices[i] = r.NewApp("shop")
	}
	r.Run(10 * time.Second)

	var small []*simring.Call
	for i := range 1000 {
		devices[i%len(devices)].Go(client.Txn{Ops: large[i%len(large)]})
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
