package simrun_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

// The product's own timers run for minutes, which is longer than these scenarios do. They are run as shipped too,
// since a later read-back is easier on a stuck key.
func TestTheAuditScenariosStaySettledForTwentyQuietMinutes(t *testing.T) {
	t.Parallel()
	files, err := filepath.Glob("../../../scenarios/audit-*.json")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".json"), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(file, scenario.Overrides{Width: scenario.Narrow})
			require.NoError(t, err)
			s.Drain.Duration += 20 * time.Minute
			p, err := plan.New(s)
			require.NoError(t, err)
			liar, err := liars.Simulated(p)
			require.NoError(t, err)
			_, result := simulateWith(t, s, simrun.Options{Workers: 1, Liar: liar})
			verdict, err := check.Run(result)
			require.NoError(t, err)
			assertPromises(t, verdict)
		})
	}
}
