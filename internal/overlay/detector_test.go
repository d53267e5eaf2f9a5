package overlay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// cohort is 20 peers that all hold one arc.
func cohort(t *testing.T) (w *world, coordinator *peer) { return cohortWith(t, *seedOffset) }

func cohortWith(t *testing.T, seed uint64) (w *world, coordinator *peer) {
	w = foundWith(t, 20, seed)
	coordinator = w.watchArcs(0)[0]
	w.Run(5 * time.Second)
	return w, coordinator
}

func seenDown(victim *peer, by ...*peer) func() error {
	return func() error {
		for _, p := range by {
			if !p.Down(victim.ID()) {
				return fmt.Errorf("%v does not see %v down", p, victim)
			}
		}
		return nil
	}
}

func (w *world) anyBut(public bool, not *peer) *peer {
	for {
		if p := w.any(public); p != not {
			return p
		}
	}
}

func (w *world) probe(p *peer, id wire.Key) (alive bool, took time.Duration) {
	began, done := w.Elapsed(), false
	p.Probe(id, func(answer bool) { alive, done = answer, true })
	require.False(w.t, done, "Probe called back at once")
	require.True(w.t, w.RunUntil(time.Minute, func() bool { return done }))
	return alive, w.Elapsed() - began
}

func TestSilenceIsNoticedInAboutFourSeconds(t *testing.T) {
	t.Parallel()
	w, coordinator := cohort(t)
	for _, public := range []bool{true, false} {
		member := w.anyBut(public, coordinator)
		member.PowerOff()
		w.within(4500*time.Millisecond, seenDown(member, coordinator))
	}
	coordinator.PowerOff()
	w.within(4500*time.Millisecond, seenDown(coordinator, w.running()...))

	p := w.any(false)
	before := p.DownFor(coordinator.ID())
	w.Run(time.Second)
	require.Equal(t, time.Second, (p.DownFor(coordinator.ID()) - before).Round(time.Millisecond))
	require.Zero(t, p.UpFor(coordinator.ID()))
}

func TestARefusedRedialIsDownAtOnceButAClosedLinkIsNot(t *testing.T) {
	t.Parallel()
	// Only a connection closes when its peer is killed.
	w := newWorld(t, sim.Config{Seed: 20 + *seedOffset*1000, Link: homeLink, Chaos: sim.Chaos{Recode: true}, TCPOnly: true}, 20)
	w.Run(15 * time.Second)
	coordinator := w.watchArcs(0)[0]
	w.Run(5 * time.Second)
	for _, p := range w.peers {
		p.LinkDown(coordinator.ID())
		p.LinkDown(coordinator.ID())
		coordinator.LinkDown(p.ID())
	}
	w.Run(10 * time.Second)
	require.Zero(t, w.condemned())

	coordinator.SetLink(sim.Link{RTT: 80 * time.Millisecond})
	p := w.anyBut(true, coordinator)
	p.SetLink(sim.Link{RTT: 80 * time.Millisecond})
	coordinator.Kill()
	w.within(200*time.Millisecond, seenDown(coordinator, p))
	w.Run(time.Millisecond)
	require.Equal(t, 1, p.condemned)
}

func TestLossRaisesNoFalseAlarm(t *testing.T) {
	t.Parallel()
	w, coordinator := cohort(t)
	w.Run(10 * time.Minute)
	require.Zero(t, w.condemned())
	require.InDelta(t, 0.09, w.anyBut(true, coordinator).RTT(coordinator.ID()).Seconds(), 0.04)
}

func TestAPausedPeerBlamesNobody(t *testing.T) {
	t.Parallel()
	w, coordinator := cohort(t)
	for i := range 10 {
		coordinator.Freeze()
		w.Run(time.Duration(i+1) * 1130 * time.Millisecond)
		coordinator.Thaw()
		w.Run(3 * time.Second)
	}
	require.Zero(t, coordinator.condemned)
	w.agreeWithin(5 * time.Second)
}

func TestAPeerThatGrowsSlowIsNotCondemned(t *testing.T) {
	t.Parallel()
	w, coordinator := cohort(t)
	for range 20 {
		coordinator.lag += 200 * time.Millisecond
		w.Run(5 * time.Second)
	}
	require.Zero(t, w.condemned())
}

// Failure case 18. Much depends on which pings are under way as the overload begins and ends, so it
// takes many worlds.
func TestOverloadedPeersDoNotJudgeEachOtherDead(t *testing.T) {
	t.Parallel()
	for i := range uint64(40) {
		seed := *seedOffset*40 + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) { overload(t, seed) })
	}
}

func overload(t *testing.T, seed uint64) {
	w, coordinator := cohortWith(t, seed)
	for _, p := range w.peers {
		p.lag = 2 * time.Second
	}
	w.Run(time.Minute)
	for _, p := range w.peers {
		p.lag = 0
	}
	w.Run(time.Minute)
	require.Zero(t, w.condemned(), "live peers that were taken for dead")
	coordinator.PowerOff()
	w.within(4500*time.Millisecond, seenDown(coordinator, w.running()...))
}

func TestPeersThatOnlyDialOutProbeEachOtherThroughPublicOnes(t *testing.T) {
	t.Parallel()
	w, _ := cohort(t)
	p := w.any(false)
	other := w.anyBut(false, p)
	alive, took := w.probe(p, other.ID())
	require.True(t, alive)
	require.Less(t, took, time.Second)

	other.PowerOff()
	w.Run(time.Second)
	alive, took = w.probe(p, other.ID())
	require.False(t, alive)
	require.Less(t, took, 3*time.Second)
	require.True(t, p.Down(other.ID()))

	stranger := wire.Key{1}
	require.False(t, p.Down(stranger))
	alive, _ = w.probe(p, stranger)
	require.False(t, alive)
	alive, _ = w.probe(p, p.ID())
	require.True(t, alive)
}

func TestABusyLinkNeedsNoPings(t *testing.T) {
	t.Parallel()
	w, coordinator := cohort(t)
	p, pings := w.anyBut(true, coordinator), 0
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if _, ping := m.(*wire.Ping); ping && from == p.Host && to == coordinator.Host {
			pings++
		}
		return true
	})
	for i := range 120 {
		if i == 2 {
			pings = 0
		}
		p.Process().Send(coordinator.Host.Addr(), &wire.Locate{})
		coordinator.Process().Send(p.Host.Addr(), &wire.Located{})
		w.Run(500 * time.Millisecond)
	}
	require.Zero(t, pings)
}
