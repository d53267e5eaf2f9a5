package simring_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestACrowdOfFirstContactsStopsNoArc(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		require.NoError(t, writeBesideACrowd(t, 1+seed, false))
	}
}

func TestACrowdThatKnowsTheArcsStopsNone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		require.NoError(t, writeBesideACrowd(t, 1+seed, true))
	}
}

// writeBesideACrowd has 100 clients each make one write at the same moment, and gives another app's first failure.
func writeBesideACrowd(t *testing.T, seed uint64, known bool) error {
	line := simring.PeerConfig{Link: simring.HomeLink(40, 2, 0)}
	w := newHonestRing(t, simring.Config{World: sim.Config{Seed: seed}, Peers: slices.Repeat([]simring.PeerConfig{line}, 4), Arcs: 8, Settings: wire.Settings{Voters: 4, ArcPeers: 1}})
	for n := range 32 {
		require.NoError(t, w.app.Put(fmt.Sprint(n), "before"))
	}
	var crowd []*simring.App
	for i := range 100 {
		crowd = append(crowd, w.NewApp("crowd"))
		if known {
			require.NoError(t, crowd[i].Put(fmt.Sprint(i), "before"))
		}
	}
	for i, app := range crowd {
		app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(i), Value: []byte("v")}}})
	}
	for n := range 100 {
		if err := w.app.Put(fmt.Sprint(n%32), "during"); err != nil {
			return err
		}
		w.Run(200 * time.Millisecond)
	}
	return nil
}

// Nobody owes a learner word of a handoff, so silent voters show it nothing.
func TestALearnerWhoseVotersHaveAllLeftAdvisesNoRecovery(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(5), Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
	require.NoError(t, w.app.Put("k", "saved"))
	learner := w.Voters(0)[0]
	for slices.Contains(slices.Concat(w.Voters(0), w.Standbys(0)), learner) {
		w.Run(time.Minute)
		joiner := w.Join(simring.PeerConfig{})
		if w.Await(time.Minute, func() bool { held := joiner.Holding(0); return held != nil && !held.Copying }) {
			learner = joiner
		}
	}
	learner.Kill()
	for _, p := range w.Voters(0) {
		w.Join(simring.PeerConfig{})
		p.Leave()
		require.True(t, w.Await(3*time.Minute, func() bool { return !p.Up() }), "set-up: it leaves")
	}
	w.Partition(learner.Host)
	learner.Restart()
	require.NotNil(t, learner.Holding(0), "set-up: it still has its copy")
	for range 120 {
		require.NoError(t, w.app.Put("k", "served"))
		require.NotContains(t, strings.Join(learner.Node.Status().Warnings, "\n"), "recover")
		w.Run(time.Second)
	}
}

func TestAStandbyKeepsUpWithWritesThatItsLineCarries(t *testing.T) {
	t.Parallel()
	line := simring.PeerConfig{Link: sim.Link{RTT: 40 * time.Millisecond, UpBytesPerSecond: 200e6 / 8, DownBytesPerSecond: 20e6 / 8}}
	w := newHonestRing(t, simring.Config{Peers: slices.Repeat([]simring.PeerConfig{line}, 5), Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
	require.NoError(t, w.app.Put("k", "saved"))
	standby, leaver, value := w.Standbys(0)[0], w.Voters(0)[3], make([]byte, 50_000)
	for n := range 30 * 40 { // 12 Mbit/s
		w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(n % 100), Value: value}}})
		if w.Run(time.Second / 30); n == 30*20 {
			require.Less(t, w.Arc(0).Height-standby.Holding(0).Height, uint64(100))
			leaver.Leave()
		}
		require.Len(t, w.Voters(0), 4)
	}
	require.Equal(t, 1, w.seated(0, standby))
}

func TestAnArcAmongPhonesThatLosesThirteenHoldersIsFinalInAMinute(t *testing.T) {
	t.Parallel()
	w := newSeededWideTrial(t, 1, 34)
	lost := w.loseThirteen()
	w.Run(time.Minute)
	voters := w.Voters(0)
	require.Len(t, voters, 19)
	require.False(t, slices.ContainsFunc(voters, func(p *simring.Peer) bool { return slices.Contains(lost, p) }))
	w.Run(40 * time.Second)
	require.True(t, slices.Equal(voters, w.Voters(0)))
}

// Not every seed shows the bug, and the first that does ends the test.
func TestAnArcAmongMostlyPhonesReplacesItsLostVotersInAMinute(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "J44", "dead voters, on seed") {
		return
	}
	for _, seed := range []uint64{10, 22, 7, 1, 2, 3, 4, 5, 6, 8, 9} {
		w := newSeededTrial(t, seed, trialLink, 28)
		lost := w.storm(6)
		w.Run(time.Minute)
		require.Zero(t, w.seated(0, lost...), "dead voters, on seed %d", seed)
	}
}
