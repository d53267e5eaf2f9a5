package simrun_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
	"github.com/lanternfield/ringcohort/internal/placement"
)

var (
	dampingPeers = flag.Int("peers", 100, "the ring's size in BenchmarkDamping")
	wobbleFor    = flag.Duration("wobble", time.Hour, "how long budgets swing in BenchmarkDamping")
)

var variants = []struct {
	name   string
	change func(*placement.Damping)
}{
	{"all", func(*placement.Damping) {}},
	{"none", func(d *placement.Damping) { *d = *simrun.Undamped() }},
	{"no-pressure", func(d *placement.Damping) { d.Pressure = 0 }},
	{"no-headroom", func(d *placement.Damping) { d.Headroom = 0 }},
	{"no-margin", func(d *placement.Damping) { d.GrowthMargin = 0 }},
	{"no-dwell", func(d *placement.Damping) { d.Dwell = 0 }},
	{"no-wait", func(d *placement.Damping) { d.MaxWait = 0 }},
	{"no-calm", func(d *placement.Damping) { d.Calm = 0 }},
	{"no-grace", func(d *placement.Damping) { d.Grace = 0 }},
	{"no-urgency", func(d *placement.Damping) { d.UrgentShare = 0 }},
	{"no-standby-grace", func(d *placement.Damping) { d.StandbyGrace = 0 }},
	{"no-restraint", func(d *placement.Damping) { d.WideLoss = 2 }},
}

// flapping has a tenth of the peers away for 70 s in every 140, and another restart often.
func flapping(s *scenario.Scenario) {
	seconds := func(n time.Duration) scenario.Duration { return scenario.Duration{Duration: n * time.Second} }
	s.Faults = []scenario.Fault{
		{Kind: scenario.PowerLoss, Share: 0.1, Over: seconds(60), For: seconds(70), Every: seconds(140), Times: 8},
		{Kind: scenario.PowerLoss, Share: 0.1, Over: seconds(40), For: seconds(15), Every: seconds(40), Times: 27},
	}
	s.Duration = seconds(1260)
}

// dipping has a fifth of the peers lose half their budget once, for 20 s.
func dipping(s *scenario.Scenario) {
	s.Faults = []scenario.Fault{{
		At: scenario.Duration{Duration: time.Minute}, Kind: scenario.Capacity, Share: 0.2, Class: "phone", Scale: 0.5,
		For: scenario.Duration{Duration: 20 * time.Second}, Times: 1,
	}}
}

// founding has 4 founders joined by 60 peers within a minute.
func founding(s *scenario.Scenario) {
	s.Peers, s.Classes, s.DeclaredPerPeer, s.Duration.Duration = 4, s.Classes[:1], 0, 3*time.Minute
	s.Faults = []scenario.Fault{{Kind: scenario.Join, Count: 60, Over: scenario.Duration{Duration: time.Minute}, Times: 1}}
}

func wobbling(s *scenario.Scenario) {
	for i := range s.Faults {
		s.Faults[i].Times = max(1, int(*wobbleFor/s.Faults[i].Every.Duration))
	}
	s.Duration.Duration = *wobbleFor + 3*time.Minute
}

// BenchmarkDamping runs whole peers with one damping rule changed. Choose with -bench, such as
// Damping/thrash/no-margin. The traffic is thinned and the large values are left out.
func BenchmarkDamping(b *testing.B) {
	for _, trial := range []struct {
		name, file string
		change     func(*scenario.Scenario)
	}{
		{"thrash", "thrash", wobbling}, {"dip", "thrash", dipping}, {"flapping", "thrash", flapping}, {"return", "storm-return", nil},
		{"10s", "storm-10s", nil}, {"cut", "cut-random", nil}, {"founding", "thrash", founding},
	} {
		for _, variant := range variants {
			b.Run(trial.name+"/"+variant.name, func(b *testing.B) {
				s, err := scenario.Load("../../../scenarios/"+trial.file+".json", scenario.Overrides{Width: scenario.Narrow, Peers: dampingPeers})
				require.NoError(b, err)
				if trial.change != nil {
					trial.change(s)
				}
				s.Data, s.Record.StatusEvery.Duration = s.Data[:3], 3*time.Second
				for i := range s.Streams {
					s.Streams[i].PerPeer *= 30 / s.Duration.Seconds()
				}
				damping := placement.DefaultDamping()
				variant.change(&damping)
				for b.Loop() {
					_, result := simulateWith(b, s, simrun.Options{Workers: 1 + s.Peers/200, Damping: &damping})
					reportChurn(b, result)
				}
			})
		}
	}
}

func reportChurn(b *testing.B, result *record.Record) {
	verdict, err := check.Run(result)
	require.NoError(b, err)
	terms, unanswered := map[[2]any]bool{}, 0
	for i := range result.Samples {
		for _, held := range result.Samples[i].Arcs {
			terms[[2]any{held.Cohort, held.Term}] = true
		}
	}
	for i := range result.Ops {
		if op := &result.Ops[i]; op.Phase == record.Traffic && !op.Outcome.Answered() {
			unanswered++
		}
	}
	b.ReportMetric(float64(verdict.MovedBytes)/1e6, "moved-MB")
	b.ReportMetric(float64(verdict.BouncedBytes)/1e6, "bounced-MB")
	b.ReportMetric(float64(verdict.StoredBytes)/1e6, "stored-MB")
	b.ReportMetric(float64(verdict.Placement.ReachChanges), "reach-changes")
	b.ReportMetric(float64(verdict.Placement.MaxReachChanges), "most-for-a-peer")
	b.ReportMetric(float64(len(result.Voters)-verdict.Placement.Arcs), "epochs")
	b.ReportMetric(float64(len(terms)-len(result.Voters)), "failovers")
	if n := len(verdict.Lulls); n > 0 && verdict.Lulls[n-1].LastUnsettledS != nil {
		b.ReportMetric(*verdict.Lulls[n-1].LastUnsettledS, "settled-s")
	}
	b.ReportMetric(float64(unanswered), "unanswered")
}
