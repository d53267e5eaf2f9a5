package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// killAndRestore takes disks back with no reboot, so that each witness shows it.
func killAndRestore(peers []*simring.Peer, restore func()) {
	killAll(peers)
	restore()
	for _, p := range peers {
		p.Disk().Write([]kv.Change{{Key: kv.MayBeOldKey, Value: []byte{1}}, {Key: kv.IsOldKey, Value: []byte{1}}})
	}
}

// loseWrites saves some after a snapshot of three voters, and gives the last version. The fourth is gone for good.
func loseWrites(t *testing.T) (w *world, restore func(), version uint64) {
	w = oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	w.Run(3 * time.Second)
	restore = snapshotAll(w.Peers[:3])
	for range 100 {
		w.put("k", "lost")
	}
	got, err := w.app.Get("k")
	require.NoError(t, err)
	w.Peers[3].Kill()
	w.app = w.NewApp("shop")
	return w, restore, got.Version
}

func (w *world) expectVersionAbove(lost uint64) {
	w.put("k", "new")
	got, err := w.app.Get("k")
	require.NoError(w.t, err)
	require.Greater(w.t, got.Version, lost, "a lost write's version is given out again")
}

func TestDisksThatAreKnownToBeOldGiveNoVersionOutAgain(t *testing.T) {
	t.Parallel()
	w, restore, lost := loseWrites(t)
	killAndRestore(w.Peers[:3], restore)
	restartAll(w.Peers[:3])
	w.Run(time.Minute)
	require.True(t, warns(w.Peers[0], "--accept-loss"))
	w.acceptOutage(w.Now())
	w.Run(15 * time.Second)
	w.expectRefused(w.app, "k")

	s := w.newSteward("k")
	require.NoError(t, s.trust.Adopt(&w.Peers[0].Trust.Since(0)[0]))
	s.publish(s.plan().Revived)
	w.Run(15 * time.Second)
	w.expectVersionAbove(lost)
}

func TestOldDisksThatRebootedGiveNoVersionOutAgain(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "OP30", "a lost write's version is given out again") {
		return
	}
	w, restore, lost := loseWrites(t)
	cutPower(w.Peers[:3])
	restore()
	restartAll(w.Peers[:3])
	w.Run(time.Minute)
	w.acceptOutage(w.Now())
	w.Run(15 * time.Second)
	w.expectVersionAbove(lost)
}

// The last seat is dead, so the two that only rebooted are no majority.
func TestAnAcceptedOutageSeatsAnOldDiskBesideMoreThanFOthers(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	voters := w.voters("k")
	restore := snapshotAll(voters[:1])
	w.put("k", "saved")
	w.Run(3 * time.Second)
	cutPower(voters[1:])
	killAndRestore(voters[:1], restore)
	restartAll(voters[:3])
	w.Run(time.Minute)
	w.expectRefused(w.app, "k")
	w.acceptOutage(w.Now())
	w.Run(15 * time.Second)
	w.expect("k", "saved")
}

func TestSurvivorsWithOldDisksMayRestartWhileTheStewardsSign(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func([]*simring.Peer){"a restart": killAll, "a reboot": cutPower} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, restore, lost := loseWrites(t)
			survivors := w.Peers[:3]
			killAndRestore(survivors, restore)
			restartAll(survivors)
			w.Run(time.Minute)
			s := w.newSteward("k")
			plan := s.plan()
			stop(survivors)
			restartAll(survivors)
			w.Run(5 * time.Second)
			s.publish(plan.Revived)
			w.Run(15 * time.Second)
			w.expectVersionAbove(lost)
		})
	}
}
