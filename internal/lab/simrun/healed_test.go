package simrun_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/report"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// The windows begin 5 s after the healing. The peers that were cut off get their seats back in the last.
func TestSlowUplinksFailNoWriteOnceACutHasHealed(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../../scenarios/cut-backlog.json")
	require.NoError(t, err)
	s, err := scenario.Parse(text, scenario.Overrides{Width: scenario.Narrow, Seed: new(uint64(4400))})
	require.NoError(t, err)
	_, result := simulate(t, s, 1)
	judged, err := report.New(result)
	require.NoError(t, err)
	for _, window := range []string{"after5", "after10", "after20"} {
		writes := judged.Windows[window].All.Write
		require.Greater(t, writes.Offered, 200, "set-up")
		require.Equal(t, writes.Offered, writes.Answered, "later writes answered, in %s: %v", window, writes.Outcomes)
	}
}
