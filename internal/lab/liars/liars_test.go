package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// The f liars are the next f coordinators. Then an honest voter is wiped and another leaves, so
// that there are copies, lookups and a new epoch to lie about, and the liars' turns come again.
func TestCohortBearsEveryLie(t *testing.T) {
	t.Parallel()
	for _, behaviour := range liars.Behaviours() {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			peers := simring.Servers(34)
			for i := range peers {
				peers[i].NAT = i%3 == 2
			}
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
			w.round()
			before := w.Voters(0)
			lying := w.corrupt(behaviour, w.nextCoordinators())
			honest := slices.DeleteFunc(before, func(p *simring.Peer) bool { return slices.Contains(lying, p) })
			first := w.serve(time.Minute)

			standby := w.Standbys(0)[0]
			standby.Wipe()
			standby.Restart()
			honest[0].Leave()
			second := w.serve(2 * time.Minute)
			require.False(t, honest[0].Up(), "the leaver was never relieved")

			last := w.serve(30 * time.Second)
			t.Logf("slowest %v, then %v; at last median %v, slowest %v; term %d, epoch %d", first[len(first)-1],
				second[len(second)-1], last[len(last)/2], last[len(last)-1], w.Arc(0).Term, w.Arc(0).Epoch)
			require.Less(t, last[len(last)/2], briskWrite)
			require.Equal(t, len(honest)-1, w.seated(honest), "an honest voter lost its seat")
			require.Len(t, w.Voters(0), voters)
			require.True(t, standby.Holding(0).Current, "a standby is behind")
			w.expectNobodyFramed()
			if behaviour != "never_ready" { // a voter is not asked whether it is ready
				require.Positive(t, w.liesTold())
			}
		})
	}
}
