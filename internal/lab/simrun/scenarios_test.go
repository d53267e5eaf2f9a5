package simrun_test

import (
	"flag"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

var scenarioNames = flag.String("scenarios", "audit-*", "a pattern for the scenarios that TestScenarios runs")

// TestScenarios runs scenarios as they are shipped.
func TestScenarios(t *testing.T) {
	files, err := filepath.Glob("../../../scenarios/" + *scenarioNames + ".json")
	require.NoError(t, err)
	require.NotEmpty(t, files, "no scenario is named %s", *scenarioNames)
	for _, file := range files {
		t.Run(strings.TrimSuffix(path.Base(file), ".json"), func(t *testing.T) {
			t.Parallel()
			atEachWidth(t, file, scenario.Overrides{})
		})
	}
}

func TestTheBriefsThreeFailuresAtASmallSize(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"storm", "thrash", "partition", "restarts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEachWidth(t, "../../../scenarios/"+name+".json", scenario.Overrides{Peers: new(48)})
		})
	}
}

// atEachWidth runs a scenario with the default settings, and with narrow ones unless it names its own.
func atEachWidth(t *testing.T, file string, overrides scenario.Overrides) {
	var last scenario.Ring
	for _, overrides.Narrow = range []bool{false, true} {
		s, err := scenario.Load(file, overrides)
		require.NoError(t, err)
		if s.Ring != last {
			t.Run(fmt.Sprint("arc_peers=", s.Ring.ArcPeers), func(t *testing.T) {
				t.Parallel()
				requirePromises(t, s)
			})
		}
		last = s.Ring
	}
}

func requirePromises(t *testing.T, s *scenario.Scenario) {
	p, err := plan.New(s)
	require.NoError(t, err)
	liar, err := liars.Simulated(p)
	require.NoError(t, err)
	_, result := simulateWith(t, s, simrun.Options{Workers: 1 + s.Peers/200, Liar: liar})
	verdict, err := check.Run(result)
	require.NoError(t, err)
	assertPromises(t, verdict)
}

// assertPromises checks that a run kept every promise, and put the named ones to the test.
func assertPromises(t *testing.T, verdict *check.Verdict, exercised ...string) {
	t.Helper()
	var names []string
	for _, p := range verdict.Promises {
		names = append(names, p.Name)
		p.Exercised = p.Exercised || slices.Contains(exercised, p.Name)
		assert.False(t, p.Failed(), "%s is %s: %q", p.Name, p.Status, p.Examples)
	}
	assert.Subset(t, names, exercised)
}
