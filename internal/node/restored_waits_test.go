package node_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func cutPower(peers []*simring.Peer) {
	for _, p := range peers {
		p.PowerOff()
	}
}

// snapshotAll gives the way back to some peers' present disks.
func snapshotAll(peers []*simring.Peer) (restore func()) {
	var backups []*kv.Memory
	for _, p := range peers {
		backups = append(backups, p.Disk().Backup())
	}
	return func() {
		for i, p := range peers {
			p.Disk().Restore(backups[i])
		}
	}
}

// acceptOutage publishes a checkpoint, as the stewards do for an arc that waits for members who are gone.
func (w *world) acceptOutage(drafted time.Time) {
	newest := slices.MaxFunc(w.Peers, func(a, b *simring.Peer) int { return cmp.Compare(a.Trust.Charter().Serial, b.Trust.Charter().Serial) })
	next := *newest.Trust.Charter()
	next.Serial, next.Issued = next.Serial+1, wire.TimeOf(drafted)
	identity.Resume(&next)
	w.newSteward("k").tellAll(&wire.Checkpoints{Chain: []wire.SignedCharter{w.Genesis.Sign(next)}})
}

// Every disk but one goes back. The restored peers are restarted while they wait, and the last holder has lost power too.
func TestRestoredVotersWaitForTheLastHolderOfASavedWrite(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]int{"a voter": 1, "a standby": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := oneArc(t, simring.Servers(5), 1)
			w.put("k", "old")
			w.Run(3 * time.Second)
			all := slices.Concat(w.voters("k"), w.Standbys(w.app.Position("k")))
			sound, others := all[last], slices.Delete(slices.Clone(all), last, last+1)
			var restores []func()
			for _, p := range others {
				backup := p.Disk().Backup()
				restores = append(restores, func() { p.Disk().Restore(backup) })
			}
			w.put("k", "saved")
			w.Run(5 * time.Second)
			cutPower(all)
			for _, restore := range restores {
				restore()
			}
			w.app = w.NewApp("shop")
			for range 2 {
				restartAll(others)
				w.Run(time.Minute)
				w.expectRefused(w.app, "k")
			}
			sound.Restart()
			w.Run(15 * time.Second)
			w.expect("k", "saved")
			w.put("k", "new")
		})
	}
}

func TestAMemberThatComesBackWipedEndsTheWaitAfterAPowerCut(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "saved")
	w.Run(time.Second)
	cutPower(w.Peers)
	w.Peers[2].Disk().Wipe()
	restartAll(w.Peers)
	w.Run(15 * time.Second)
	w.expect("k", "saved")
}

func TestOnlyANewCheckpointEndsTheWaitForAMemberThatAPowerCutTook(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "saved")
	w.Run(time.Minute)
	before := w.Now()
	cutPower(w.Peers)
	w.Run(time.Minute)
	restartAll(w.Peers[1:])
	w.acceptOutage(before)
	w.Run(15 * time.Second)
	w.expectRefused(w.app, "k")
	require.True(t, warns(w.Peers[1], fmt.Sprintf("%.8s. If some are gone for good", w.Peers[0].Signer.Key())))
	w.acceptOutage(w.Now())
	w.Run(15 * time.Second)
	w.expect("k", "saved")
}

func TestAnOutageCanBeAcceptedAfterATryFromAFastClock(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "saved")
	cutPower(w.Peers)
	restartAll(w.Peers[1:])
	w.acceptOutage(w.Now().Add(24 * time.Hour))
	restartAll(w.Peers[1:])
	w.Run(5 * time.Second)
	w.acceptOutage(w.Now())
	w.Run(15 * time.Second)
	w.expect("k", "saved")
}

func TestAVoterThatLostPowerAloneNeedsOnlyASuperMajority(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "saved")
	w.Run(time.Second)
	cutPower(w.Peers[:2])
	w.Peers[0].Restart()
	w.Run(5 * time.Second)
	w.expect("k", "saved")
}

// Three disks of four go back to before a saved write, and only the fourth has it.
func TestVotersWhoseDisksMayHaveGoneBackAreNotSurvivors(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	w.Run(3 * time.Second)
	var restores []func()
	for _, p := range w.Peers[1:] {
		backup := p.Disk().Backup()
		restores = append(restores, func() { p.Disk().Restore(backup) })
	}
	w.put("k", "saved")
	cutPower(w.Peers)
	for _, restore := range restores {
		restore()
	}
	restartAll(w.Peers[1:])
	w.Run(time.Minute)
	s := w.newSteward("k")
	plan := s.plan()
	require.Zero(t, plan.Survivors)
	require.Zero(t, s.canvass.Headcount().Survivors)
	s.publish(plan.Revived)
	w.Run(10 * time.Second)
	w.expect("k", "old")
}

// The others may have gone back to snapshots, and the stewards who revoke it may know nothing of that.
func TestRevokingTheLastHolderDoesNotEndTheWaitForIt(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "saved")
	w.Run(3 * time.Second)
	cutPower(w.Peers)
	restartAll(w.Peers[1:])
	next := *w.Peers[1].Trust.Charter()
	next.Serial, next.Revoked = next.Serial+1, []wire.Key{w.Peers[0].ID()}
	w.newSteward("k").tellAll(&wire.Checkpoints{Chain: []wire.SignedCharter{w.Genesis.Sign(next)}})
	w.Run(time.Minute)
	w.app = w.NewApp("shop")
	w.expectRefused(w.app, "k")
	w.acceptOutage(w.Now())
	w.Run(15 * time.Second)
	w.expect("k", "saved")
}

// The last holder was mending its data when the others went back, and its copy cannot end.
func TestAHolderThatIsMendingItsCopyDoesNotSayThatItHasNone(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.fill(20)
	w.put("k", "old")
	w.Run(time.Minute)
	last, others := w.voters("k")[3], w.voters("k")[:3]
	restore := snapshotAll(others)
	w.put("k", "saved")
	w.Run(3 * time.Second)
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		_, piece := m.(*wire.CopyPiece)
		return !piece
	}
	rot(t, last, 2)
	w.nextDay()
	require.True(t, w.Await(2*time.Minute, func() bool { return last.Holding(0).Copying }))
	cutPower(others)
	restore()
	restartAll(others)
	w.Run(time.Minute)
	neverOld(t, w.NewApp("shop"))
}

// The machines have not rebooted, so each witness shows that its disk has gone back. The other voters lose power.
func TestVotersThatKnowThatTheirDisksWentBackNeedMoreThanFThatDoNot(t *testing.T) {
	t.Parallel()
	for restored, kept := range map[int]string{2: "saved", 3: "saved", 4: "old"} {
		w := oneArc(t, simring.Servers(4), 0)
		w.put("k", "old")
		w.Run(3 * time.Second)
		restore := snapshotAll(w.Peers[:restored])
		w.put("k", "saved")
		cutPower(w.Peers[restored:])
		killAndRestore(w.Peers[:restored], restore)
		restartAll(w.Peers)
		w.Run(time.Minute)
		if w.app = w.NewApp("shop"); restored > 2 {
			cutPower(w.Peers)
			restartAll(w.Peers)
			w.Run(time.Minute)
			w.expectRefused(w.app, "k")
			require.True(t, warns(w.Peers[0], "has gone back"))
			s := w.newSteward("k")
			s.publish(s.plan().Revived)
			w.Run(15 * time.Second)
		}
		w.expect("k", kept)
	}
}
