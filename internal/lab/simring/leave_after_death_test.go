package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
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

// It is asked before it has found that it has a seat, and a leaver is already waiting.
func TestAWipedVotersFirstRefusalLetsNobodyLeave(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: unsplit, DeclaredBytes: 80e6})
	require.NoError(t, w.app.Put("k", "saved"))
	wiped, leaver := w.Voters(0)[1], w.Voters(0)[2]
	wiped.Wipe()
	w.Run(2 * time.Second)
	leaver.Leave()
	w.Run(10 * time.Second)
	wiped.SetLink(homeLink(10))
	wiped.Restart()
	wiped.Node.SetMetered(true)
	require.True(t, w.Await(5*time.Minute, func() bool { return !leaver.Up() }), "it leaves once the copy has ended")
	require.NoError(t, w.serves("k", time.Minute))
}

// With one voter dead, the next cohort would need the standby, whose last answer was that it is ready.
func TestALeaversSeatDoesNotGoToAStandbyThatHasJustDied(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{10 * time.Second, 14 * time.Second} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(5), Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
			w.Run(time.Minute)
			voters := w.Voters(0)
			standby := w.Peers[slices.IndexFunc(w.Peers, func(p *simring.Peer) bool { return !slices.Contains(voters, p) })]
			voters[3].Kill()
			w.Run(after)
			standby.Kill()
			voters[2].Leave()
			w.Run(2 * time.Minute)
			require.NoError(t, w.app.Put("k", "saved"))

			standby.Restart()
			require.True(t, w.Await(time.Minute, func() bool { return !voters[2].Up() }), "it leaves once the standby is back")
			require.NoError(t, w.serves("k", time.Minute))
		})
	}
}

func TestAVoterThatDeclinesWhileItsDiskHangsLetsNobodyLeave(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: unsplit})
	hung, leaver := w.Voters(0)[3], w.Voters(0)[2]
	hung.Node.SetMetered(true)
	w.Run(time.Minute)
	hung.Disk().SetSync(time.Hour)
	require.NoError(t, w.app.Put("k", "before"))
	w.Run(3 * time.Second)
	leaver.Leave()
	w.Run(2 * time.Minute)
	require.NoError(t, w.app.Put("k", "saved"))
}

func TestAPeerWhoseOwnDiskHangsCanLeave(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: unsplit})
	leaver, stays := w.Voters(0)[3], w.Voters(0)[0]
	leaver.Disk().SetSync(time.Hour)
	require.NoError(t, w.app.Put("k", "before"))
	w.Run(3 * time.Second)
	leaver.Leave()
	require.True(t, w.Await(20*time.Second, func() bool { return len(stays.Node.Status().Arcs[0].Voters) == 3 }), "it is still seated")
	require.NoError(t, w.app.Put("k", "saved"))
}

// Its seat would have been the second that is silent, whenever it had died. That stops the arc, but only until either is back.
func TestAnArcServesAgainAfterALeaversSuccessorDiedAsItWasSeated(t *testing.T) {
	t.Parallel()
	for _, back := range []string{"the voter", "the successor"} {
		t.Run(back, func(t *testing.T) {
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(5), Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
			require.NoError(t, w.app.Put("k", "saved"))
			w.Run(time.Minute)
			successor, dead, leaver := w.Standbys(0)[0], w.followers()[0], w.followers()[1]
			w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
				if _, polled := m.(*wire.Poll); polled && successor.Up() {
					w.After(0, successor.Kill)
				}
				return true
			})
			dead.Kill()
			leaver.Leave()
			w.Run(2 * time.Minute)
			require.Equal(t, 2, w.seated(0, successor, dead), "set-up")
			w.Filter(nil)
			map[string]*simring.Peer{"the voter": dead, "the successor": successor}[back].Restart()
			require.NoError(t, w.serves("other", time.Minute))
			got, err := w.app.Get("k")
			require.NoError(t, err)
			require.Equal(t, "saved", string(got.Value))
		})
	}
}
