package simrun_test

import (
	"flag"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "where TestManySeeds begins")
	seedCount = flag.Uint64("seeds", 0, "how many seeds TestManySeeds runs; by default 100 for each core, up to 300")
)

// mixed overlaps its faults, so that arcs lose and regain their super-majority, and changes members
// for good. Only one disk forgets, since a cohort of 7 bears 2. It then runs on until all has settled.
const mixed = `{
	"peers": 18, "warmup": "6s", "duration": "90s", "drain": "4s",
	"ring": {"voters": 7, "standbys": 2, "arc_peers": 8},
	"link": {"rtt": "80ms", "jitter": "10ms", "loss": 0.01},
	"classes": [{"name": "home", "share": 0.7, "clock_offset": "100ms"}, {"name": "phone", "share": 0.3, "nat": true, "sync": "5ms"}],
	"apps": {"min": 3},
	"data": [{"name": "m", "kind": "value", "keys_per_peer": 0.7},
	         {"name": "a", "kind": "counter", "keys_per_peer": 0.7, "preload": true, "balance": 20},
	         {"name": "l", "kind": "list"}],
	"streams": [{"op": "get", "data": "m", "per_peer": 0.3, "cold": 0.1, "rate": [{"at": "30s", "times": 0.2}]},
	            {"op": "cas", "data": "m", "per_peer": 0.1, "resend": 0.2, "rate": [{"at": "30s", "times": 0.2}]},
	            {"op": "swap", "data": "m", "per_peer": 0.05, "abandon": 0.2, "rate": [{"at": "30s", "times": 0.2}]},
	            {"op": "audit", "data": "a", "per_peer": 0.05, "rate": [{"at": "30s", "times": 0.2}]},
	            {"op": "transfer", "data": "a", "per_peer": 0.15, "resend": 0.2, "abandon": 0.1, "rate": [{"at": "30s", "times": 0.2}]},
	            {"op": "append", "data": "l", "per_peer": 0.05, "resend": 0.2, "rate": [{"at": "30s", "times": 0.2}]}],
	"faults": [{"at": "1s", "kind": "leave", "count": 1},
	           {"at": "22s", "kind": "power_loss", "count": 1},
	           {"at": "2s", "kind": "power_loss", "count": 1, "for": "2s", "disk": "%s"},
	           {"at": "3s", "kind": "kill", "count": 4, "over": "4s", "for": "2s"},
	           {"at": "5s", "kind": "freeze", "count": 2, "over": "3s", "for": "5s"},
	           {"at": "6s", "kind": "clock_step", "count": 1, "by": "1h", "for": "5s"},
	           {"at": "10s", "kind": "partition", "share": 0.35, "for": "7s", "one_way": "%s"},
	           {"at": "14s", "kind": "move", "count": 1, "for": "1s"},
	           {"at": "18s", "kind": "stop", "count": 2, "over": "2s", "for": "4s"},
	           {"at": "4s", "kind": "join", "count": 3, "over": "20s"}]}`

func TestManySeedsKeepEveryPromise(t *testing.T) {
	count := *seedCount
	if count == 0 {
		count = uint64(min(100*runtime.GOMAXPROCS(0), 300))
	}
	if testing.Short() {
		count = min(count, 6)
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			file := fmt.Appendf(nil, mixed, []string{"old", "empty"}[seed%2], []string{"", "in", "out"}[seed%3])
			s, err := scenario.Parse(file, scenario.Overrides{Width: scenario.Narrow, Seed: &seed})
			require.NoError(t, err)
			_, result := simulate(t, s, 1)
			verdict, err := check.Run(result)
			require.NoError(t, err)
			assertPromises(t, verdict, "linearizable", "saved_writes", "strictly_serializable", "money_conserved", "no_stuck_keys", "cohort_changes")
		})
	}
}

func TestRunsThatOnceLeftAnArcUnsettled(t *testing.T) {
	for name, run := range map[string]struct {
		file string
		seed uint64
	}{
		"the role goes to a voter that does not know how long another has been dead": {"audit-thrift.json", 120017},
		"a retirement in a cut leaves one live voter that accepts connections":       {"audit-members.json", 140089},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../../scenarios/"+run.file, scenario.Overrides{Width: scenario.Narrow, Seed: &run.seed})
			require.NoError(t, err)
			_, result := simulate(t, s, 1)
			verdict, err := check.Run(result)
			require.NoError(t, err)
			assertPromises(t, verdict, "settles", "cohort_changes", "no_stuck_keys")
		})
	}
}
