package liars_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every voter is honest. Four standbys tell six voters that they are ready, and the others that they are behind.
func TestFourLyingStandbysCannotKeepADeadVoterSeated(t *testing.T) {
	t.Parallel()
	w := servers(t, 60)
	w.round()
	for _, p := range w.Standbys(0)[4:] {
		p.Kill()
	}
	w.Run(time.Minute) // the dead standbys are awaited for two more, so no honest one takes their places
	seats, liars := w.Voters(0), slices.DeleteFunc(w.Standbys(0), func(p *simring.Peer) bool { return !p.Up() })
	require.Len(t, liars, 4)
	for _, liar := range liars {
		editAnswers(liar, func(m *wire.Readiness) {
			if m.Stance = wire.StanceBehind; slices.Contains(seats[:faults], w.Peer(m.Voter)) {
				m.Stance = wire.StanceReady
			}
		}, nil)
	}
	dead, began := seats[voters-2:][:1], w.Elapsed()
	dead[0].Kill()
	w.Await(30*time.Minute, func() bool { return w.seated(dead) == 0 })
	t.Logf("the dead voter kept its seat for %v, of the 30 minutes watched", w.Elapsed()-began)
	require.LessOrEqual(t, w.Elapsed()-began, 90*time.Second)
}

// Every member is honest. The nearest strangers tell half of the voters that they are ready, and the others
// that they have no room. They copy nothing. A voter dies every five minutes.
func TestLyingStrangersCannotStopAnArc(t *testing.T) {
	t.Parallel()
	for name, count := range map[string]int{"control, none": 0, "four": 4, "ten": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := servers(t, 60)
			w.round()
			seats, liars := w.Voters(0), w.nearest(ring.Arc{})[voters+7:][:count]
			for _, liar := range liars {
				editAnswers(liar, func(m *wire.Readiness) {
					if m.Stance, m.Height = wire.StanceDeclined, math.MaxUint32; slices.Index(seats, w.Peer(m.Voter))%2 == 0 {
						m.Stance = wire.StanceReady
					}
				}, nil)
			}
			w.writer.Timeout = 5 * time.Second
			var dead []*simring.Peer
			for range 14 { // the first seven use up the standbys
				live := slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return !p.Up() })
				dead = append(dead, live[len(live)-1])
				dead[len(dead)-1].Kill()
				w.Run(5 * time.Minute)
				seats = w.Voters(0)
			}
			err := w.writer.Put("k", "v")
			t.Logf("%d dead voters are still seated; write: %v", w.seated(dead), err)
			require.NoError(t, err)
			require.Zero(t, w.seated(dead))
		})
	}
}
