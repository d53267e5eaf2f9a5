package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// sevenVoters has no peer to take a seat.
func sevenVoters(t *testing.T, peers []simring.PeerConfig) *world {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	w.put("k", "before")
	w.Run(time.Second)
	return w
}

// Four voters of seven run on behind a cut. Each of them has three others to vouch for it, and none has seen the arc work.
func TestAMinorityCannotKeepItsOwnSeatsFromLapsing(t *testing.T) {
	w := sevenVoters(t, simring.Servers(7))
	voters, s, unaware := w.voters("k"), w.newSteward("k"), w.NewApp("shop")
	w.Run(2 * time.Hour)
	voters[4].Kill()
	w.Partition(append(simring.Hosts(voters[5:]...), w.app.Host, s.host)...)
	w.Run(longOutage)
	s.publish(s.plan().Revived)
	w.Run(5 * time.Second)
	w.put("k", "in the new generation")
	voters[4].Restart()
	w.Run(time.Minute)
	w.expectRefused(unaware, "k")
}

// What a peer believed as it fell asleep says nothing of the hour at which it wakes.
func TestABriefWakingDoesNotPutOffALapse(t *testing.T) {
	w := sevenVoters(t, simring.Servers(7))
	voters, s, unaware := w.voters("k"), w.newSteward("k"), w.NewApp("shop")
	lost := voters[:5]
	w.Partition(append(simring.Hosts(voters[5:]...), w.app.Host, s.host)...)
	for _, p := range lost {
		p.Freeze()
	}
	w.Run(7 * time.Hour)
	for _, p := range lost {
		p.Thaw()
		w.Run(2 * time.Second)
		p.Freeze()
	}
	w.Run(6 * time.Hour)
	s.publish(s.plan().Revived)
	w.Run(5 * time.Second)
	w.put("k", "in the new generation")
	for _, p := range lost {
		p.Thaw()
	}
	w.Run(time.Minute)
	w.expectRefused(unaware, "k")
}

// Most voters only dial out, so they never meet each other. One is gone for good, and the others take turns to sleep.
func TestAnIdleArcOfPhonesThatSleepInTurnNeverLapses(t *testing.T) {
	peers := simring.Servers(7)
	for i := range 5 {
		peers[i].NAT = true
	}
	w := sevenVoters(t, peers)
	w.Peers[0].Kill()
	for _, p := range w.Peers[1:3] {
		p.Freeze()
		w.Run(longOutage)
		p.Thaw()
		w.Run(time.Minute)
	}
	w.Peers[3].Kill()
	w.Run(time.Minute)
	w.put("k", "new")
	require.False(t, warns(w.Peers[2], "out for so long"))
}
