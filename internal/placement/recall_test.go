package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Three near peers have shed the arc, and have room for it again. It has more holders than its floor.
func TestEachLostVoterRecallsOnePeerThatShedTheArc(t *testing.T) {
	for name, test := range map[string]struct {
		lost int
		lose func(*testRing, *testPeer)
	}{
		"one dies":     {1, (*testRing).kill},
		"two die":      {2, (*testRing).kill},
		"one retires":  {1, func(_ *testRing, p *testPeer) { p.Leave() }},
		"two retire":   {2, func(_ *testRing, p *testPeer) { p.Leave() }},
		"four at once": {4, (*testRing).kill},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRing(t, 1, 40, 0)
			r.estimate = 16
			shedders := []*testPeer{r.voter(r.arcs[0], 4), r.voter(r.arcs[0], 5), r.voter(r.arcs[0], 6)}
			for _, p := range shedders {
				p.SetCapacity(1 << 20)
			}
			r.requireSettles()
			for range 3 {
				r.start(r.joinNear(r.arcs[0], true))
			}
			for _, p := range shedders {
				p.SetCapacity(1 << 30)
			}
			r.Run(7 * time.Minute)
			require.EqualValues(t, 1, shedders[0].Reach())
			require.Len(t, r.arcs[0].Members(), 26)

			a := r.arcs[0]
			for i := range test.lost {
				test.lose(r, r.voter(a, 9+i))
			}
			back := map[*testPeer]bool{}
			r.RunUntil(time.Minute, func() bool {
				for _, p := range shedders {
					back[p] = back[p] || len(p.copies) > 0
				}
				return false
			})
			settled := r.Elapsed()
			r.Run(3 * time.Minute)
			require.Zero(t, r.mostChanges(settled))
			copied := slices.DeleteFunc(slices.Clone(shedders), func(p *testPeer) bool { return !back[p] && len(p.copies) == 0 })
			require.Equal(t, min(test.lost, len(shedders)), len(copied))
			for _, p := range copied {
				require.True(t, r.arcs[0].Has(p.ID))
			}
		})
	}
}

// A voter of four retires, and its standby's answers are lost for a while. Three nearer peers have shed the arc.
func TestARetirementRecallsMorePeersOnlyIfItsSeatStaysWithoutATaker(t *testing.T) {
	for name, test := range map[string]struct {
		unheardFor, copyTakes time.Duration
		recalled              int
	}{
		"the standby answers late":      {3 * time.Second, time.Minute, 1},
		"no standby, and a quick copy":  {time.Hour, 0, 1},
		"no standby, and a longer copy": {time.Hour, time.Minute, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRingWith(t, wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 16}, 1, 11, 0)
			r.estimate = 16
			shedders := []*testPeer{r.voter(r.arcs[0], 0), r.voter(r.arcs[0], 1), r.voter(r.arcs[0], 2)}
			for _, capacity := range []uint64{1 << 20, 1 << 30} {
				for _, p := range shedders {
					p.SetCapacity(capacity)
				}
				r.Run(7 * time.Minute)
			}
			a, until := r.arcs[0], r.Elapsed()+test.unheardFor
			require.False(t, slices.ContainsFunc(shedders, func(p *testPeer) bool { return a.Has(p.ID) || p.Reach() < 1 }), "set-up")
			a.bytes = copyRate * uint64(test.copyTakes.Seconds())
			r.Filter(func(from, _ *sim.Host, m wire.Message) bool {
				_, answers := m.(*wire.Readiness)
				return !answers || !has(a.Standbys, from.ID()) || r.Elapsed() >= until
			})

			r.voter(a, 2).Leave()
			r.notify(a.Voters)
			back := map[*testPeer]bool{}
			r.RunUntil(15*time.Second, func() bool {
				for _, p := range shedders {
					if len(p.copies) > 0 {
						back[p] = true
					}
				}
				return false
			})
			require.Equal(t, test.recalled, len(back))
		})
	}
}
