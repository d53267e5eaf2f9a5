package reads_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestHeavyRoundsSpareTheLatestVoterUntilOneIsLate(t *testing.T) {
	const reads, busy = 128, 2
	voters := cohort(t)
	lead := voters[0]
	gatherer := lead.server.Lead(lead, lead)
	// ask has all but some voters answer what is sent, the busy one last, and gives who was asked.
	ask := func(silent ...int) (asked []int, answered bool) {
		gatherer.Send()
		rounds, asked := rostertest.Take[*wire.ReadRound](lead.Holder)
		for i, round := range rounds {
			if asked[i] != busy && !slices.Contains(silent, asked[i]) {
				voters[asked[i]].server.OnRound(lead.Self, round)
			}
		}
		return asked, len(lead.gather(voters)) > 0
	}
	offer := func() {
		for key := range reads {
			lead.get(key)
		}
	}
	for range 3 {
		offer()
		asked, _ := ask()
		require.Len(t, asked, len(voters)-1, "over home lines, one spare is too few")
	}
	lead.OwnUplink = func() float64 { return host.LocalRate }
	spared := 0
	for range 24 {
		offer()
		asked, answered := ask()
		require.True(t, answered)
		require.GreaterOrEqual(t, len(asked), lead.Cohort.Quorum(), "one is spare")
		if !slices.Contains(asked, busy) {
			spared++
		}
	}
	require.Equal(t, 21, spared, "all but the first, and two races")

	offer()
	_, answered := ask(1, 3)
	require.False(t, answered)
	lead.Run(time.Second)
	for range 20 {
		asked, answered := ask(1)
		require.True(t, answered)
		require.Len(t, asked, len(voters)-1)
		offer()
	}
}
