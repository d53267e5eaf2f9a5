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

const longOutage = 13 * time.Hour

// A super-majority is away for a long time, and the stewards recover the arc from the other voters. It then
// returns, cut off from those, beside a client that has not heard of the recovery.
func TestAReplacedCohortConfirmsNothingAfterALongOutage(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(w *world, lost []*simring.Peer) (back func()){
		"off": func(_ *world, lost []*simring.Peer) func() {
			killAll(lost)
			return func() { restartAll(lost) }
		},
		"asleep": func(_ *world, lost []*simring.Peer) func() {
			for _, p := range lost {
				p.Freeze()
			}
			return func() {
				for _, p := range lost {
					p.Thaw()
				}
			}
		},
		"each cut off": func(w *world, lost []*simring.Peer) func() {
			var heals []func()
			for _, p := range lost {
				heals = append(heals, w.Partition(p.Host))
			}
			return func() {
				for _, heal := range heals {
					heal()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := map[string]int{"off": 19, "asleep": 7, "each cut off": 4}[name] // peers that run for hours are slow to simulate
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 2}, Peers: simring.Servers(n), Arcs: 1, Settings: wire.Settings{Voters: uint8(n), ArcPeers: 1000}})
			w.put("k", "before")
			w.Run(time.Second)
			voters := w.voters("k")
			lost, survivors := voters[:n*4/5], voters[n*4/5:]
			s := w.newSteward("k")
			heal := w.Partition(append(simring.Hosts(survivors...), w.app.Host, s.host)...)
			back := leave(w, lost)
			w.Run(longOutage)
			s.publish(s.plan().Revived)
			w.Run(5 * time.Second)
			w.put("k", "in the new generation")
			w.Run(10 * time.Minute)

			unaware := w.NewApp("shop")
			back()
			for range 3 {
				w.expectRefused(unaware, "k")
				w.Run(time.Minute)
			}
			require.True(t, warns(lost[0], "may have recovered it"), lost[0].Node.Status().Warnings)
			heal()
			w.Run(10 * time.Minute)
			got, err := unaware.Get("k")
			require.NoError(t, err)
			require.Equal(t, "in the new generation", string(got.Value))
			require.False(t, slices.ContainsFunc(w.Peers, func(p *simring.Peer) bool { return len(p.Node.Status().Warnings) > 0 }))
		})
	}
}

func blackout(t *testing.T, length time.Duration) *world {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: mixed(26), Arcs: 1})
	w.put("k", "v")
	w.Run(time.Second)
	killAll(w.Peers)
	w.Run(length)
	return w
}

func TestAnArcServesAfterALongOutageOnceEveryMemberIsBack(t *testing.T) {
	w := blackout(t, longOutage)
	restartAll(w.Peers)
	w.Run(15 * time.Second)
	w.expect("k", "v")
	w.put("k", "new")
}

func TestASuperMajorityIsEnoughAfterAShortOutage(t *testing.T) {
	w := blackout(t, 10*time.Hour)
	restartAll(w.Peers[:20])
	w.Run(15 * time.Second)
	w.expect("k", "v")
}

func TestACheckpointEndsTheWaitForAMemberThatIsGone(t *testing.T) {
	w := blackout(t, longOutage)
	restartAll(w.Peers[1:])
	w.Run(time.Minute)
	w.expectRefused(w.app, "k")
	s := w.newSteward("k")
	next := *s.trust.Charter()
	next.Serial, next.Issued = next.Serial+1, wire.TimeOf(w.Now())
	s.tellAll(&wire.Checkpoints{Chain: []wire.SignedCharter{w.Genesis.Sign(next)}})
	w.Run(15 * time.Second)
	w.expectRefused(w.app, "k") // a routine one says nothing of an arc that is out
	w.acceptOutage(w.Now())
	w.Run(15 * time.Second)
	w.expect("k", "v")
}

// Seven voters leave no peer to take their seats. One is gone for good, and the arc is idle throughout.
func TestAVoterThatWasLongAwayNeedsOnlyTheVotersThatStayed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	w.put("k", "v")
	w.Run(time.Second)
	voters := w.voters("k")
	killAll(voters[5:])
	w.Run(longOutage)
	w.expect("k", "v")
	voters[4].Kill()
	voters[5].Restart()
	w.Run(15 * time.Second)
	w.put("k", "new")
}

// writeBehindACut has five voters of seven go on behind a cut while the stewards recover the arc from the other two.
func writeBehindACut(t *testing.T) (w *world, writeErr error) {
	w = newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	w.put("k", "before")
	w.Run(time.Second)
	s, unaware := w.newSteward("k"), w.NewApp("shop")
	heal := w.Partition(append(simring.Hosts(w.voters("k")[5:]...), w.app.Host, s.host)...)
	w.Run(time.Minute)
	s.publish(s.plan().Revived)
	w.Run(5 * time.Second)
	writeErr = unaware.Put("paid", "yes")
	heal()
	w.Run(10 * time.Minute)
	return w, writeErr
}

func TestHoldersSayThatARecoveryLeftTheirBlocksOut(t *testing.T) {
	t.Parallel()
	w, err := writeBehindACut(t)
	require.NoError(t, err)
	restartAll(w.Peers)
	w.Run(time.Minute)
	require.Len(t, slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return !warns(p, "left out blocks") }), 5)
}

func TestACohortThatWasReplacedWhileItRanLosesNoWrite(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R40", `expected: "yes"`) {
		return
	}
	if w, err := writeBehindACut(t); err == nil {
		w.expect("paid", "yes")
	}
}

func TestAStepOfEveryClockLapsesNoSeatInAnArcThatWorks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	w.put("k", "v")
	w.voters("k")[3].Kill()
	w.Run(time.Minute)
	for _, h := range w.Hosts() {
		h.StepClock(24 * time.Hour)
	}
	w.Run(time.Minute)
	w.put("k", "new")
}
