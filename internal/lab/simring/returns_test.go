package simring_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestASwingingBudgetDoesNotBringBackAnArcThatWasShedAlone(t *testing.T) {
	t.Parallel()
	const size = 2e6
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(5), Arcs: 4, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 2}})
	for i := range 20 {
		require.NoError(t, w.app.Put(fmt.Sprint("{club}", i), strings.Repeat("x", size/20)))
	}
	at := w.app.Position("{club}")
	p := w.Voters(at)[0]
	holds := func() bool { return p.Holding(at) != nil }
	for _, dwell := range []time.Duration{5 * time.Minute, 10 * time.Minute} {
		p.SetCapacity(1.4 * size)
		require.True(t, w.Await(3*time.Minute, func() bool { return !holds() }), "set-up: it sheds the arc")
		p.SetCapacity(2.6 * size)
		p.Restart()
		require.False(t, w.Await(dwell-time.Minute, holds), "it stays away for %v", dwell)
		require.True(t, w.Await(8*time.Minute, holds), "a gain that lasts is used")
		w.Run(3 * time.Minute)
	}
}

func TestAVoterThatHasCopiedAgainIsSoonHeard(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(4)
	peers[3].Link = homeLink(2)
	w := newHonestRing(t, simring.Config{Peers: peers, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}, DeclaredBytes: 85e6})
	require.NoError(t, w.app.Put("k", "saved"))
	wiped := w.Peers[3]
	wiped.Wipe()
	wiped.Restart()
	require.True(t, w.Await(20*time.Minute, func() bool { held := wiped.Holding(0); return held != nil && held.Current }), "set-up: it copies")
	wiped.SetLink(homeLink(1000))
	w.Peers[2].Kill()
	newcomer := w.Join(simring.PeerConfig{})
	require.True(t, w.Await(time.Minute, func() bool { return w.seated(0, newcomer) == 1 }))
}

func TestPhonesCanRestartBesideAPublicVoterThatOffersNothing(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: []simring.PeerConfig{{}, {NAT: true}, {NAT: true}, {NAT: true}}, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	require.NoError(t, w.app.Put("k", "saved"))
	w.Peers[0].Node.LimitReach(0)
	for _, phone := range w.Peers[1:3] {
		w.Run(20 * time.Second)
		phone.Restart()
	}
	require.NoError(t, w.serves("k", 30*time.Second))
}

func TestAnArcServesOnceTheVotersThatCopiersReplacedAreBack(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(7), Settings: wire.Settings{Voters: 7, ArcPeers: 1000}, DeclaredBytes: 25e6})
	require.NoError(t, w.app.Put("k", "saved"))
	first, second := w.Peers[:2], w.Peers[2:3:3]
	for _, p := range first {
		p.Kill()
		second = append(second, w.Join(simring.PeerConfig{Link: homeLink(1)}))
	}
	w.Run(90 * time.Second)
	for _, p := range second {
		p.Kill()
	}
	for _, p := range first {
		p.Restart()
	}
	require.NoError(t, w.serves("k", 90*time.Second))
}

func TestAPhoneTakesADeadOnesSeatBesideAPublicVoterThatOffersNothing(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: []simring.PeerConfig{{}, {NAT: true}, {NAT: true}, {NAT: true}}, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	w.Peers[0].Node.LimitReach(0)
	w.Peers[1].Kill()
	phone := w.Join(simring.PeerConfig{NAT: true})
	require.True(t, w.Await(2*time.Minute, func() bool { return w.seated(0, phone) == 1 }))
}

// The newcomers live, but their copies need 200 s.
func TestAnArcWaitsForNoCopyOnceTheVotersThatCopiersReplacedAreBack(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(7), Settings: wire.Settings{Voters: 7, ArcPeers: 1000}, DeclaredBytes: 25e6})
	require.NoError(t, w.app.Put("k", "saved"))
	first := w.Peers[:2]
	for _, p := range first {
		p.Kill()
		w.Join(simring.PeerConfig{Link: homeLink(1)})
	}
	w.Run(time.Minute)
	w.Peers[2].Kill()
	for _, p := range first {
		p.Restart()
	}
	require.NoError(t, w.serves("k", time.Minute))
}
