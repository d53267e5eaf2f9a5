package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
