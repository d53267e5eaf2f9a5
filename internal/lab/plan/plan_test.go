package plan_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
)

func load(t *testing.T, path string, peers int) *plan.Plan {
	s, err := scenario.Load(path, scenario.Overrides{Width: scenario.Narrow, Peers: &peers})
	require.NoError(t, err)
	p, err := plan.New(s)
	require.NoError(t, err, "%s with %d peers", path, peers)
	return p
}

// replay checks that each event finds its peer running or stopped, as it needs.
func replay(t *testing.T, p *plan.Plan) {
	up := make([]bool, len(p.Members))
	for i, member := range p.Members {
		up[i] = member.Founder
	}
	for _, e := range p.Events {
		switch e.Action {
		case plan.Join, plan.Start:
			require.False(t, up[e.Peer], e)
			up[e.Peer] = true
		case plan.Leave, plan.Stop, plan.Kill, plan.PowerLoss:
			require.True(t, up[e.Peer], e)
			up[e.Peer] = false
		case plan.Freeze, plan.Thaw:
			require.True(t, up[e.Peer], e)
		case plan.Wipe, plan.Restore, plan.Damage, plan.Move:
			require.False(t, up[e.Peer], e)
		}
	}
}

func TestShippedScenariosScaleAndRepeat(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.json")
	require.GreaterOrEqual(t, len(paths), 7)
	for _, path := range paths {
		for _, peers := range []int{16, 32, 3000} {
			p := load(t, path, peers)
			require.Equal(t, p, load(t, path, peers))
			replay(t, p)
		}
	}
}

func TestTheStormTakesFivePercentInAMinute(t *testing.T) {
	p := load(t, "../../../scenarios/storm.json", 40_000)
	replay(t, p)
	var struck, churned, phones int
	for _, e := range p.Events {
		if e.Fault == 0 {
			struck++
			require.InDelta(t, 90, e.At.Seconds(), 30)
		} else if e.Action == plan.PowerLoss {
			churned++
		}
	}
	for _, member := range p.Members {
		if member.Class.NAT {
			phones++
			require.InEpsilon(t, 0.7*26/40_000, member.Reach, 0.001)
		}
	}
	require.Equal(t, 2000, struck)
	require.InDelta(t, 18_000, phones, 10)
	require.InDelta(t, 330, churned, 80, "two minutes of 2 h and 24 h sessions")
	require.LessOrEqual(t, p.Quiet, 2*time.Minute)
}

func TestAFaultWithTooFewPeersIsRefused(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"peers": 4, "duration": "1m", "faults": [
		{"kind": "kill", "count": 3}, {"at": "30s", "kind": "freeze", "count": 2}]}`), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	_, err = plan.New(s)
	require.ErrorContains(t, err, "/faults/1 finds only 1 peers")
}

func TestDoorsOutliveEveryFounder(t *testing.T) {
	p := load(t, "../../../scenarios/growth.json", 4)
	gone := map[int]bool{}
	for _, e := range p.Events {
		gone[e.Peer] = e.Action != plan.Join
	}
	doors := p.DoorsAt(p.Duration.Duration)
	require.Len(t, doors, 4)
	for _, door := range doors {
		require.False(t, gone[door] || p.Members[door].Founder || p.Members[door].Class.NAT, door)
	}
}

func TestKeysKeepToTheirStretch(t *testing.T) {
	p := load(t, "../../../scenarios/large/storm-peak.json", 100)
	position := func(name string) ring.Position { return ring.PositionOf([]byte(name)) }
	names := map[string]bool{}
	for n := range 100 {
		name := p.KeyName(0, n, position)
		require.True(t, ring.Divide(6)[0].Contains(position(name)), name)
		names[name] = true
	}
	require.Len(t, names, 100)
}

func TestLargeScenariosHavePlans(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/large/*.json")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for _, peers := range []int{100, 3000} {
			p := load(t, path, peers)
			require.Equal(t, p, load(t, path, peers))
			replay(t, p)
		}
	}
}

func planOf(t *testing.T, text string) *plan.Plan {
	s, err := scenario.Parse([]byte(text), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	p, err := plan.New(s)
	require.NoError(t, err)
	return p
}

func TestEveryClassHasItsShareOfRoutersAndOfNetworksWithoutUDP(t *testing.T) {
	p := planOf(t, `{"peers": 10000, "duration": "1s", "classes": [{"name": "open", "share": 0.25},
		{"name": "asked", "share": 0.25, "nat": true, "mapping": true}, {"name": "nat", "share": 0.5, "nat": true}]}`)
	routers, noUDP := map[netmodel.NAT]int{}, map[string]int{}
	for _, member := range p.Members {
		routers[member.Router]++
		if member.NoUDP {
			noUDP[member.Class.Name]++
		}
	}
	require.InDeltaMapValues(t, map[netmodel.NAT]int{netmodel.Open: 2500, netmodel.Mapping: 2500, netmodel.Punchable: 4000, netmodel.Symmetric: 1000}, routers, 10)
	require.InDeltaMapValues(t, map[string]int{"open": 100, "asked": 100, "nat": 200}, noUDP, 10)
}

func TestHeavyTailedSessionsKeepTheirMeanFromTheStart(t *testing.T) {
	p := planOf(t, `{"peers": 4000, "duration": "10h", "classes": [{"name": "a", "share": 1, "session": "1h", "absence": "1s", "spread": 1.5}]}`)
	replay(t, p)
	perHour, left := make([]int, 10), map[int]bool{}
	for _, e := range p.Events {
		if e.Action == plan.PowerLoss {
			perHour[int(e.At.Hours())]++
			left[e.Peer] = true
		}
	}
	require.InDeltaSlice(t, slices.Repeat([]int{4000}, 10), perHour, 400)
	require.InDelta(t, 0.11, 1-float64(len(left))/4000, 0.03, "they stay for ten means, which one exponential session in 22,000 does")
}

func TestFewerPeersAreUpAtNight(t *testing.T) {
	p := planOf(t, `{"peers": 2000, "duration": "25h", "daily_wave": 0.5, "classes": [{"name": "a", "share": 1, "session": "1h", "absence": "15m"}]}`)
	upAt := func(at time.Duration) float64 {
		up := p.Peers
		for _, e := range p.Events {
			if e.At < at {
				up += map[plan.Action]int{plan.Start: 1, plan.PowerLoss: -1}[e.Action]
			}
		}
		return float64(up) / float64(p.Peers)
	}
	require.InDelta(t, 0.5, upAt(12*time.Hour), 0.04)
	require.InDelta(t, 0.8, upAt(24*time.Hour), 0.04)
}
