package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// churnOnce has a quick or a slow newcomer join, or a voter leave or restart.
func (r *testRing) churnOnce(a *testArc) {
	switch voter := r.voter(a, r.Rand().IntN(len(a.Voters))); r.Rand().IntN(6) {
	case 0, 1:
		r.start(r.joinNear(a, true))
	case 2, 3:
		slow := r.start(r.joinNear(a, true))
		slow.stalled = true
		r.After(time.Duration(r.Rand().IntN(100))*time.Second, func() { slow.stalled = false })
	case 4:
		voter.Leave()
	case 5:
		r.kill(voter)
		r.start(voter)
	}
}

func TestAfterMixedChurnEveryNearerPeerHasAPlaceAndTheArcIsQuiet(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRing(t, 1+seed, 40, 0)
			for range 2 + r.Rand().IntN(14) {
				r.Run(time.Duration(r.Rand().Uint64N(1+seed%4*12)) * time.Second)
				r.churnOnce(r.arcs[0])
			}
			stopped := r.Elapsed()
			r.Run(10 * time.Minute)
			require.Zero(t, r.mostChanges(stopped+time.Minute))
			require.LessOrEqual(t, r.mostChanges(stopped), 2)

			var staying []wire.Member
			for _, p := range r.peers {
				if !p.contact.Leaving {
					staying = append(staying, p.Member)
				}
			}
			nearest, _ := Ideal(standard, r.arcs[0].Arc.Arc, staying)
			require.Subset(t, r.arcs[0].Members(), nearest)

			quiet := r.messages()
			r.Run(5 * time.Minute)
			require.Equal(t, quiet, r.messages())
		})
	}
}
