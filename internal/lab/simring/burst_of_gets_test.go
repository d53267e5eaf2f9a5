package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// For 30 s, 24 clients ask for a photo far more often than 10 Mbit/s can carry it.
func TestALargeValueCanBeReadAgainAfterABurstOfGets(t *testing.T) {
	t.Parallel()
	peers := slices.Repeat([]simring.PeerConfig{{Link: loadHomeLink(10), Sync: 4 * time.Millisecond}}, 26)
	l := newLoadRig(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1}, 1, 24)
	require.NoError(t, l.apps[0].Put("photo", string(make([]byte, 800_000))))
	l.Run(20 * time.Second)
	get := func() client.Txn { return client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "photo"}}} }
	oneAtATime := func() (calls loadCalls) {
		for i := range 10 {
			calls = append(calls, l.apps[i].Go(get()))
			l.Run(3 * time.Second)
		}
		l.Run(3 * time.Second)
		return calls
	}
	require.Equal(t, 10, oneAtATime().answered(), "a get every 3 s is served at first")

	l.offer(30*time.Second, loadStream{perSecond: 12, txn: get})
	l.Run(30 * time.Second)
	require.Equal(t, 10, oneAtATime().answered(), "gets answered from 30 to 60 s after the burst")
}

// Each of the clients has an answer on its way when the burst ends, and the uplink would need a minute for those.
func TestAnswersThatNobodyWaitsForAreTakenBack(t *testing.T) {
	t.Parallel()
	requireTakenBack(t, 1)
}

func TestUnwantedAnswersAreTakenBackOnEverySeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed+2), func(t *testing.T) {
			t.Parallel()
			requireTakenBack(t, seed+2)
		})
	}
}

func requireTakenBack(t *testing.T, seed uint64) {
	peers := slices.Repeat([]simring.PeerConfig{{Link: loadHomeLink(10)}}, 4)
	l := newLoadRig(t, simring.Config{World: sim.Config{Seed: seed}, Peers: peers, Arcs: 1}, 1, 80)
	require.NoError(t, l.apps[0].Put("photo", string(make([]byte, 1_000_000))))
	l.Run(10 * time.Second)
	get := func() client.Txn { return client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "photo"}}} }
	l.offer(20*time.Second, loadStream{perSecond: 20, txn: get})
	l.Run(10 * time.Second)
	sent := func() (bytes uint64) {
		for _, p := range l.Peers {
			bytes += p.Host.Traffic().BytesOut
		}
		return bytes
	}
	before := sent()
	l.Run(30 * time.Second)
	require.Less(t, sent()-before, uint64(1_000_000), "bytes sent from 5 s after the last call ended")
}
