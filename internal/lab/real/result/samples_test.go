package result

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

func TestThinningKeepsEveryChangeAndAllTheCosts(t *testing.T) {
	r := &record.Record{Scenario: &scenario.Scenario{Record: scenario.Record{StatusEvery: scenario.Duration{Duration: time.Second}}}}
	for second := range time.Duration(10) {
		s := record.Sample{At: second * time.Second, Run: 1, CPU: second * time.Millisecond, MemoryBytes: 1}
		switch {
		case second < 3:
			s.Arcs = []record.Holding{{Role: "standby"}}
		case second < 7:
			s.Arcs = []record.Holding{{Role: "voter"}}
		}
		r.Samples = append(r.Samples, s)
	}
	coarsenSamples(r)
	r = thin(r, 1)
	var kept []int
	for _, s := range r.Samples {
		kept = append(kept, int(s.At.Seconds()))
	}
	require.Equal(t, []int{0, 3, 6, 7, 9}, kept)
	var sum record.Usage
	for _, u := range append(r.Usage, r.SampledUsage()...) {
		sum.Add(&u)
	}
	require.Equal(t, record.Usage{Samples: 10, MemoryBytes: 10, Watched: 9 * time.Second, CPU: 9 * time.Millisecond}, sum)
}
