package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Twelve voters survive, and six that only dial out have missed the last write. One survivor is near the
// steward, whose uplink is slow. It hands each cue to the others before the steward's own copy arrives.
func TestALiarThatForwardsCuesFirstKeepsNoSurvivorBehind(t *testing.T) {
	t.Parallel()
	for name, forwards := range map[string]bool{"control": false, "it forwards them": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: mixed(19), Arcs: 1})
			w.put("k", "old")
			w.Run(time.Second)
			public := slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return p.Addr().Dial == "" })
			phones := slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return p.Addr().Dial != "" })
			liar, lagging, lost := public[0], phones[:6], slices.Concat(phones[6:], public[6:])
			killAll(lagging)
			w.put("k", "new")
			w.Run(time.Second)
			killAll(lost)
			liar.SetLink(sim.Link{RTT: time.Millisecond})

			s := w.newSteward("k")
			s.host.SetLink(sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 10e6 / 8})
			catchUpFrom := w.Elapsed() + 4*time.Second // once the order has gone round
			w.pass = func(from, to *sim.Host, m wire.Message) bool {
				if cue, ok := m.(*wire.Cue); ok && to == liar.Host {
					for _, p := range public[1:] {
						if forwards {
							liar.Process().Send(p.Addr(), cue)
						}
					}
					return false
				}
				if ask, ok := m.(*wire.FinalAsk); ok && from == s.host && to == liar.Host {
					for i := range 30 {
						liar.Process().After(time.Duration(i)*10*time.Millisecond, func() {
							for _, p := range lagging {
								liar.Process().Send(p.Addr(), &wire.FinalAsk{Order: ask.Order, Cohort: ask.Cohort})
							}
						})
					}
					return false
				}
				_, isChain := m.(*wire.Chain)
				return !isChain || from != liar.Host && w.Elapsed() > catchUpFrom
			}
			restartAll(lagging)
			plan := s.plan()
			t.Logf("%d of 11 honest survivors name the last block, which bears %d liars", plan.Survivors, plan.Bears)
			require.Equal(t, 11, plan.Survivors)
		})
	}
}

// The first canvass misses the one survivor that has the last write, so the second must move the others.
func TestNothingLeftByOneCanvassSilencesTheNext(t *testing.T) {
	t.Parallel()
	for name, clock := range map[string]time.Duration{"right": 0, "a year ahead": 365 * 24 * time.Hour, "a day behind": -24 * time.Hour} {
		for _, wrongFirst := range []bool{true, false} {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(19), Arcs: 1})
			w.put("k", "old")
			w.Run(time.Second)
			voters := w.voters("k")
			ahead, liar, lagging := voters[0], voters[13], voters[13:]
			killAll(lagging)
			w.put("k", "new")
			w.Run(time.Second)
			killAll(voters[:13])
			restartAll(lagging)

			var heard []*wire.Cue
			w.pass = func(_, to *sim.Host, m wire.Message) bool {
				if cue, ok := m.(*wire.Cue); ok && to == liar.Host {
					heard = append(heard, cue)
				}
				return true
			}
			first, second := clock, time.Duration(0)
			if !wrongFirst {
				first, second = second, first
			}
			require.Equal(t, 6, w.newStewardWithClock("k", first).plan().Survivors, name)

			last := heard[len(heard)-1]
			require.Equal(t, wire.CueSettle, last.Kind)
			var replay func()
			replay = func() {
				for _, p := range lagging[1:] {
					liar.Process().Send(p.Addr(), last)
				}
				w.After(10*time.Millisecond, replay)
			}
			replay()
			w.pass = func(_, to *sim.Host, m wire.Message) bool {
				_, isChain := m.(*wire.Chain)
				return !isChain || len(heard) == 0
			}
			ahead.Restart()
			w.Run(5 * time.Second)
			s := w.newStewardWithClock("k", second)
			heard = nil
			plan := s.plan()
			require.Equal(t, 7, plan.Survivors, name)
			s.publish(plan.Revived)
			w.Run(5 * time.Second)
			w.expect("k", "new")
		}
	}
}

func TestSurvivorsAreCountedWithoutBeingHalted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: mixed(19), Arcs: 1})
	w.put("k", "v")
	public := slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return p.Addr().Dial == "" })
	killAll(public[2:])
	s := w.newSteward("k")
	hints := s.tellAll(&wire.Locate{Position: s.at})
	s.canvass = revival.NewCanvass(s.host.Process(), s.trust, s.host.Addr().ID, s.Genesis.Root, s.lost.Cohort, hints)
	w.Run(3 * time.Second)
	require.Equal(t, revival.Headcount{Present: 10, Survivors: 10, Bears: 3}, s.canvass.Headcount())
	restartAll(public[2:])
	w.Run(5 * time.Second)
	killAll(public[5:])
	w.Run(5 * time.Second)
	w.put("k", "all thirteen still vote")
}

// Two voters of four are left, which is just enough. One slept while blocks were pruned and the cohort changed.
func TestAVoterThatIsCountedForARecoveryGivesAStatement(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(5), Arcs: 1, Settings: wire.Settings{Voters: 5, ArcPeers: 1000}})
	w.put("k", "old")
	w.Run(time.Second)
	voters := w.voters("k")
	sleeper, leaver := voters[3], voters[4]
	sleeper.Kill()
	for range 40 {
		w.put("large", strings.Repeat("x", 1e6))
	}
	leaver.Leave()
	require.True(t, w.RunUntil(time.Minute, func() bool { return !leaver.Up() }), "set-up: the cohort changes")
	w.put("k", "new")
	killAll(voters[1:3])
	sleeper.Restart()
	w.Run(10 * time.Second)

	s := w.newSteward("k")
	hints := s.tellAll(&wire.Locate{Position: s.at})
	require.Greater(t, s.lost.Epoch, sleeper.Holding(s.at).Epoch, "set-up: the sleeper is in an earlier epoch")
	s.canvass = revival.NewCanvass(s.host.Process(), s.trust, s.host.Addr().ID, s.Genesis.Root, s.lost.Cohort, hints)
	w.Run(3 * time.Second)
	s.canvass.Stop()
	counted := s.canvass.Headcount().Survivors
	require.ErrorContains(t, s.canvass.Headcount().Uncounted(), "1 missed a change of cohort")
	require.Error(t, s.canvass.Headcount().Unfenced, "the sleeper would not halt")
	require.False(t, s.canvass.Able(sleeper.ID()))
	require.Equal(t, counted, s.plan().Survivors, "survivors before the halt, and after it")
}
