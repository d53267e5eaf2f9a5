package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The three that would be left need all three to sign.
func TestAVoterDoesNotLeaveACohortThatAFreshDeathWouldStop(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 3 * time.Second, 25 * time.Second} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: unsplit})
			dead, leaver := w.Voters(0)[1], w.Voters(0)[2]
			dead.Kill()
			w.Run(after)
			leaver.Leave()
			w.Run(2 * time.Minute)
			require.NoError(t, w.app.Put("k", "saved"))

			dead.Restart()
			require.True(t, w.Await(time.Minute, func() bool { return !leaver.Up() }), "it leaves once the other is back")
			require.NoError(t, w.app.Put("k", "saved"))
		})
	}
}

// A phone could take the leaver's seat, but the only other voter that accepts connections has just died.
func TestTheLastLiveVoterThatAcceptsConnectionsDoesNotLeave(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(5)
	for i := range 3 {
		peers[i].NAT = true
	}
	w := newHonestRing(t, simring.Config{Peers: peers, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
	w.Run(time.Minute)
	leaver, dead := w.Peers[3], w.Peers[4]
	if w.Coordinator(0) == dead {
		leaver, dead = dead, leaver
	}
	dead.Kill()
	leaver.Leave()
	w.Run(2 * time.Minute)
	require.NoError(t, w.serves("k", time.Minute))
}

// In a cohort of three, the wiped voter could never learn what it had signed.
func TestAVoterDoesNotLeaveWhileAWipedOneIsCopying(t *testing.T) {
	t.Parallel()
	for name, metered := range map[string]bool{"and offers the arc": false, "and does not": true} {
		t.Run(name, func(t *testing.T) {
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: unsplit, DeclaredBytes: 80e6})
			require.NoError(t, w.app.Put("k", "saved"))
			wiped, leaver := w.Voters(0)[1], w.Voters(0)[2]
			wiped.Wipe()
			wiped.SetLink(homeLink(10))
			wiped.Restart()
			w.Run(time.Second)
			wiped.Node.SetMetered(metered)
			w.Run(7 * time.Second)
			leaver.Leave()
			require.True(t, w.Await(3*time.Minute, func() bool { return !leaver.Up() }), "it leaves once the copy has ended")
			require.NoError(t, w.serves("k", time.Minute))
		})
	}
}
