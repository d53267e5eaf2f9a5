package simrun_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/report"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const homeClasses = `
	"classes": [{"name": "cable", "share": 0.2, "link": {"rtt": "80ms", "loss": 0.01, "up_mbit": 30}},
	            {"name": "dsl", "share": 0.2, "link": {"rtt": "80ms", "loss": 0.01, "up_mbit": 10}},
	            {"name": "phone", "share": 0.6, "nat": true, "link": {"rtt": "100ms", "loss": 0.01, "up_mbit": 10}}],`

// eachSeed judges a scenario on some seeds, since not every one shows its bug.
func eachSeed(t *testing.T, text string, seeds uint64, judge func(*check.Verdict)) {
	for seed := uint64(1); seed <= seeds; seed++ {
		s, err := scenario.Parse([]byte(text), scenario.Overrides{Width: scenario.Narrow, Seed: &seed})
		require.NoError(t, err)
		_, result := simulate(t, s, 1)
		verdict, err := check.Run(result)
		require.NoError(t, err)
		judge(verdict)
	}
}

func unbroken(t *testing.T, promise string) func(*check.Verdict) {
	return func(verdict *check.Verdict) {
		for _, p := range verdict.Promises {
			require.False(t, p.Name == promise && p.Violations > 0, "%s is broken: %q", p.Name, p.Examples)
		}
	}
}

func TestAnArcSettlesThoughItsMachinesPause(t *testing.T) {
	t.Parallel()
	eachSeed(t, `{
		"peers": 8, "warmup": "16s", "duration": "200s", "ring": {"voters": 7, "standbys": 1, "arc_peers": 64},
		"classes": [{"name": "busy", "share": 1, "link": {"rtt": "80ms"}, "paused": 0.2, "pause": "1s"}],
		"data": [{"name": "m", "kind": "value", "preload": true}],
		"streams": [{"op": "put", "data": "m", "per_second": 2}],
		"faults": [{"at": "1s", "kind": "power_loss", "count": 1}]}`, 20, unbroken(t, "settles"))
}

func TestABusyAccountIsServedThoughItsMachinesPause(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		serveThroughPauses(t, seed)
	}
}

func serveThroughPauses(t *testing.T, seed uint64) {
	s, err := scenario.Parse([]byte(`{
		"peers": 19, "warmup": "6s", "duration": "8s", "drain": "1s", "ring": {"arc_peers": 8}, "apps": {"min": 1},`+homeClasses+`
		"data": [{"name": "a", "kind": "counter", "keys_per_peer": 5, "preload": true, "balance": 10000}],
		"streams": [{"op": "transfer", "data": "a", "per_second": 150, "one_app": true, "hot": 1}]}`), scenario.Overrides{Width: scenario.Narrow, Seed: &seed})
	require.NoError(t, err)
	for i := range s.Classes {
		s.Classes[i].Paused, s.Classes[i].Pause = 0.05, scenario.Duration{Duration: 300 * time.Millisecond}
	}
	_, result := simulate(t, s, 1)
	judged, err := report.New(result)
	require.NoError(t, err)
	writes := judged.Windows["all"].All.Write
	require.Greater(t, writes.Offered, 1000, "set-up")
	require.GreaterOrEqual(t, float64(writes.Answered), 0.999*float64(writes.Offered), "seed %d: %v", seed, writes.Outcomes)
}

func TestACutFailsNoRequestWhoseSuperMajorityIsInReach(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "J39", "requests answered in the cut") {
		return
	}
	eachSeed(t, `{
		"peers": 48, "warmup": "16s", "duration": "40s", "apps": {"min": 8},`+homeClasses+`
		"data": [{"name": "a", "kind": "counter", "keys_per_peer": 5, "preload": true, "balance": 10000}],
		"streams": [{"op": "transfer", "data": "a", "per_second": 15, "one_app": true, "hot": 1},
		            {"op": "get", "data": "a", "per_second": 24, "one_app": true, "hot": 1}],
		"faults": [{"at": "5s", "kind": "partition", "share": 0.3, "for": "30s"}]}`, 20, func(verdict *check.Verdict) {
		cut := verdict.Cuts[0]
		require.GreaterOrEqual(t, float64(cut.Answered), 0.999*float64(cut.Servable), "requests answered in the cut")
	})
}

func TestAnArcSettlesWithNoVoterCopyingAfterAQuarterIsLost(t *testing.T) {
	t.Parallel()
	storm := strings.NewReplacer(`"standbys": 0`, `"standbys": 13`, `"peers": 32`, `"peers": 40`, "160s", "80s").Replace(stormWithNoStandbys)
	eachSeed(t, storm, 2, func(verdict *check.Verdict) {
		unbroken(t, "settles")(verdict)
		for _, lull := range verdict.Lulls {
			require.Empty(t, lull.SeatedCopies)
		}
	})
}

func TestAnArcSettlesAfterAStormThatLeavesNoStandby(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "E32", "settles is broken") {
		return
	}
	eachSeed(t, stormWithNoStandbys, 5, unbroken(t, "settles"))
}

// Few seeds show the bug, and any change to what peers send may move it to others.
func TestANewcomerAmidMuchChurnGetsItsVote(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, "J50", "settles is broken") {
		return
	}
	text, err := os.ReadFile("../../../scenarios/audit-members.json")
	require.NoError(t, err)
	s, err := scenario.Parse(text, scenario.Overrides{Width: scenario.Narrow, Seed: new(uint64(990032))})
	require.NoError(t, err)
	_, result := simulate(t, s, 1)
	verdict, err := check.Run(result)
	require.NoError(t, err)
	unbroken(t, "settles")(verdict)
}

const stormWithNoStandbys = `{
	"peers": 32, "warmup": "16s", "duration": "160s", "declared_per_peer": "12MB", "ring": {"standbys": 0, "arc_peers": 64},` + homeClasses + `
	"data": [{"name": "m", "kind": "value", "bytes": ["500B", "2KB"], "preload": true}],
	"streams": [{"op": "put", "data": "m", "per_second": 20}],
	"faults": [{"at": "5s", "kind": "power_loss", "share": 0.25}]}`
