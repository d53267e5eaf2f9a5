package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// An honest voter restarts, and is away for 15 s. Three liars stop answering questions meanwhile.
func TestLiarsCannotUnseatAVoterThatIsBackInTime(t *testing.T) {
	t.Parallel()
	for name, count := range map[string]int{"control, no liars": 0, "three liars": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := servers(t, 60)
			w.round()
			w.Run(time.Minute)
			seats, quiet := w.Voters(0), true
			victim, doubts := seats[10], &wire.Doubts{Cohort: w.Arc(0).Cohort}
			for _, liar := range seats[3:][:count] {
				doubts.Peers = append(doubts.Peers, wire.Doubt{Peer: liar.ID()})
				editAnswers(liar, func(m *wire.Readiness) {
					if quiet {
						m.Stance = wire.StanceSilent
					}
				}, nil)
			}
			for _, p := range seats {
				seats[3].Process().Send(p.Addr(), doubts)
			}
			victim.Kill()
			w.After(15*time.Second, func() { victim.Restart(); quiet = false })
			lost := w.Await(time.Minute, func() bool { return !slices.Contains(w.Voters(0), victim) })
			require.False(t, lost, "a voter that is back within 30 s keeps its seat")
		})
	}
}
