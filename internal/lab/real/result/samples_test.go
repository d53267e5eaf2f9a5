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

func TestAHostThatEndsLateStillShowsItsPeersRunningToTheEnd(t *testing.T) {
	var all []record.Sample
	for peer, seconds := range []time.Duration{26, 8} {
		for second := range seconds {
			all = append(all, record.Sample{Peer: peer, Run: 1, At: second * time.Second})
		}
	}
	for thinned, samples := range map[bool][]record.Sample{false: all, true: thinSamples(all)} {
		last := map[int]time.Duration{}
		for _, s := range cutSamples(samples, 22*time.Second, thinned) {
			last[s.Peer] = s.At
		}
		require.InDelta(t, 22, last[0].Seconds(), 1)
		require.Equal(t, 7*time.Second, last[1])
	}
}
