package simrun_test

import (
	"flag"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/expected"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
)

var large = flag.Bool("large", false, "have TestScenarios run the listed scenarios of over 100 peers too, which take minutes each")

var scenarioNames = flag.String("scenarios", "audit-*", "a pattern for the scenarios that TestScenarios runs, besides those with an expected failure")

// TestScenarios runs scenarios as they are shipped, which keeps those that are expected to fail running.
func TestScenarios(t *testing.T) {
	patterns := []string{*scenarioNames}
	for _, failure := range expected.List {
		if pattern, listed := strings.CutPrefix(failure.Test, t.Name()+"/"); listed {
			patterns = append(patterns, pattern)
		}
	}
	var files []string
	for _, pattern := range slices.DeleteFunc(patterns, func(pattern string) bool { return pattern == "" }) {
		found, err := filepath.Glob("../../../scenarios/" + pattern + ".json")
		require.NoError(t, err)
		require.NotEmpty(t, found, "no scenario is named %s", pattern)
		files = append(files, found...)
	}
	slices.Sort(files)
	for _, file := range slices.Compact(files) {
		t.Run(strings.TrimSuffix(path.Base(file), ".json"), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(file, scenario.Overrides{})
			require.NoError(t, err)
			if asked, _ := path.Match(*scenarioNames+".json", path.Base(file)); s.Peers > 100 && !asked && !*large {
				t.Skip("this needs -large")
			}
			requirePromises(t, s)
		})
	}
}

func TestTheBriefsThreeFailuresAtASmallSize(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"storm", "thrash", "partition", "restarts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../../scenarios/"+name+".json", scenario.Overrides{Peers: new(48)})
			require.NoError(t, err)
			requirePromises(t, s)
		})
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
	expected.Promises(t, verdict)
}
