package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One peer with no place in the arc says that it is copying, and ignores questions for 12 s in every 25.
// Five minutes after it began, a voter dies. Seven honest standbys are ready.
func TestAStrangerCannotDelayEveryHandoff(t *testing.T) {
	t.Parallel()
	for name, quiet := range map[string]time.Duration{"control, it always answers": 0, "it is silent now and then": 12 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := servers(t, 60)
			w.round()
			liar := w.addNear()
			editAnswers(liar, func(m *wire.Readiness) {
				if m.Stance = wire.StanceBehind; w.Elapsed()%(25*time.Second) < quiet {
					m.Stance = wire.StanceSilent
				}
			}, nil)
			liar.Restart()
			w.Run(5 * time.Minute)
			dead, began := []*simring.Peer{w.Voters(0)[voters-2]}, w.Elapsed()
			dead[0].Kill()
			w.Await(10*time.Minute, func() bool { return w.seated(dead) == 0 })
			t.Logf("the dead voter kept its seat for %v", w.Elapsed()-began)
			require.LessOrEqual(t, w.Elapsed()-began, time.Minute)
		})
	}
}
