package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// fourOfSeven has an arc that is out, in which k is "old".
func fourOfSeven(t *testing.T) (w *world, survivors []*simring.Peer) {
	t.Parallel()
	w = newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	w.put("k", "old")
	w.Run(3 * time.Second)
	killAll(w.Peers[4:])
	return w, w.Peers[:4]
}

func TestVotersThatGoBackToBeforeARecoveryWaitForTheLastHolder(t *testing.T) {
	w, survivors := fourOfSeven(t)
	var restores []func()
	for _, p := range survivors[:3] {
		backup := p.Disk().Backup()
		restores = append(restores, func() { p.Disk().Restore(backup) })
	}
	s := w.newSteward("k")
	revived := s.plan().Revived
	s.publish(revived)
	w.Run(5 * time.Second)
	w.put("k", "saved")
	w.Run(5 * time.Second)
	cutPower(survivors)
	for _, restore := range restores {
		restore()
	}
	restartAll(survivors[:3])
	s.publish(revived)
	w.Run(time.Minute)
	w.app = w.NewApp("shop")
	w.expectRefused(w.app, "k")
	survivors[3].Restart()
	w.Run(15 * time.Second)
	w.expect("k", "saved")
}

func TestAnAcceptedOutageMakesNoSurvivorOfADoubtedDisk(t *testing.T) {
	w, survivors := fourOfSeven(t)
	cutPower(survivors)
	restartAll(survivors)
	w.Run(time.Minute)
	w.acceptOutage(w.Now())
	w.Run(2 * time.Minute)
	require.Zero(t, w.newSteward("k").plan().Survivors)
}

func TestVotersThatAreTooFewToServeDoNotAskForAnAcceptedOutage(t *testing.T) {
	w, survivors := fourOfSeven(t)
	cutPower(survivors)
	restartAll(survivors[:2])
	w.Run(2 * time.Minute)
	require.False(t, warns(survivors[0], "--accept-outage"))
	require.True(t, warns(survivors[0], "ringcohort recover '*'"))

	cutPower(w.Peers)
	restartAll(w.Peers[:5])
	w.Run(2 * time.Minute)
	require.True(t, warns(survivors[0], "--accept-outage"), "five are enough")
	require.False(t, warns(survivors[0], "ringcohort recover"))
}

// Two survivors go back to before they halted, and meet the three voters that the recovery left out.
func TestRestoredSurvivorsDoNotBringBackTheReplacedGeneration(t *testing.T) {
	restoreTwoSurvivors(t, false)
}

// A voter whose witness goes back with its disk says what a liar would: that it never halted, and doubts nothing.
func TestARestoredSurvivorAndALiarDoNotBringBackTheReplacedGeneration(t *testing.T) {
	if !openbug.Fails(t, "FJ10", `expected: "unavailable"`) {
		restoreTwoSurvivors(t, true)
	}
}

func restoreTwoSurvivors(t *testing.T, oneLies bool) {
	w, survivors := fourOfSeven(t)
	survivors[0].KeepsWitness = oneLies
	one, other := survivors[0].Disk().Backup(), survivors[1].Disk().Backup()
	s := w.newSteward("k")
	s.publish(s.plan().Revived)
	w.Run(5 * time.Second)
	w.put("k", "saved")
	cutPower(survivors)
	survivors[0].Disk().Restore(one)
	survivors[1].Disk().Restore(other)
	w.Partition(w.app.Host, s.host)
	restartAll(slices.Concat(survivors[:2], w.Peers[4:]))
	w.Run(time.Minute)
	w.expectRefused(w.NewApp("shop"), "k")
}

// Every member answers, and two say that they have halted. The checkpoint is still being signed.
func TestRestoredSurvivorsServeNobodyBesideOnesThatHaveHalted(t *testing.T) {
	w, survivors := fourOfSeven(t)
	restore := snapshotAll(survivors[:2])
	w.newSteward("k").plan()
	cutPower(w.Peers)
	restore()
	restartAll(w.Peers)
	w.Run(time.Minute)
	w.expectRefused(w.NewApp("shop"), "k")
}

func TestVotersRebootInTurnBesideADeadOne(t *testing.T) {
	t.Parallel()
	for voters := 5; voters <= 7; voters++ {
		w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(voters), Arcs: 1, Settings: wire.Settings{Voters: uint8(voters), ArcPeers: 1000}})
		seats := w.voters("k")
		seats[voters-1].Kill()
		for _, p := range seats[:voters-1] {
			p.PowerOff()
			p.Restart()
			w.Run(10 * time.Second)
			w.put("k", "v")
		}
	}
}

func TestAnAcceptedOutageOutlastsARestartOnceTheArcHasServed(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	cutPower(w.Peers)
	restartAll(w.Peers[1:])
	w.Run(5 * time.Second)
	w.acceptOutage(w.Now())
	w.Run(10 * time.Second)
	w.put("k", "saved")
	restartAll(w.Peers[1:])
	w.Run(15 * time.Second)
	w.expect("k", "saved")
}

// A voter's snapshot is from a time when it had given the arc up. It copies the arc again from voters that went back too.
func TestASnapshotFromBetweenTwoSeatsMakesNoSurvivor(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(5), 0)
	w.put("k", "old")
	twice := w.voters("k")[0]
	twice.SetCapacity(0)
	require.True(t, w.Await(time.Hour, func() bool { return twice.Holding(0) == nil }))
	restoreOne := snapshotAll([]*simring.Peer{twice})
	twice.SetCapacity(1 << 40)
	w.voters("k")[0].Leave()
	require.True(t, w.Await(time.Hour, func() bool { return slices.Contains(w.voters("k"), twice) }))
	w.Run(time.Minute)
	others := slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return p == twice })[:2]
	restoreOthers := snapshotAll(others)
	w.put("k", "saved")
	cutPower(w.Peers)
	restoreOne()
	restoreOthers()
	restartAll(append(others, twice))
	w.Run(2 * time.Minute)
	require.False(t, twice.Holding(0).Copying)
	require.Zero(t, w.newSteward("k").plan().Survivors)
}
