package report

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/atlas"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// planted is what one run adds to a well ring of four arcs: to its peers' class, to its streams, and its faults.
type planted struct {
	class, stream, faults string
	// spared is the share of the peers that the class leaves alone.
	spared float64
}

const plantedSeconds = 20

var fullUplinks = planted{class: `, "link": {"rtt": "80ms", "jitter": "10ms", "up_mbit": 1}`}

func (p planted) start(t *testing.T) *simrun.Run {
	spared := ""
	if p.spared > 0 {
		spared = fmt.Sprintf(`, {"name": "spared", "share": %g, "capacity": "1GB"}`, p.spared)
	}
	s, err := scenario.Parse(fmt.Appendf(nil, `{
		"name": "planted", "seed": 1, "peers": 32, "warmup": "4s", "duration": "%ds", "drain": "6s",
		"ring": {"voters": 7, "standbys": 1, "arc_peers": 16},
		"link": {"rtt": "80ms", "jitter": "10ms"},
		"classes": [{"name": "home", "share": %g, "capacity": "1GB" %s} %s],
		"apps": {"min": 4},
		"data": [{"name": "member", "kind": "value", "keys_per_peer": 10, "bytes": ["1KB", "2KB"]}],
		"streams": [{"op": "put", "data": "member", "per_peer": 1}, {"op": "get", "data": "member", "per_peer": 1} %s],
		"faults": [%s]
	}`, plantedSeconds, 1-p.spared, p.class, spared, p.stream, p.faults), scenario.Overrides{})
	require.NoError(t, err)
	made, err := plan.New(s)
	require.NoError(t, err)
	run, err := simrun.New(made, simrun.Options{Workers: 1})
	require.NoError(t, err)
	return run
}

// standouts asks every arc, as `ringcohort health` does.
func standouts(t *testing.T, run *simrun.Run) atlas.Standouts {
	app, loads := run.Ring.Connect(run.Ring.Genesis.App("viewer"), sim.HostConfig{}), map[string]wire.Load{}
	app.Process().After(0, func() {
		for _, arc := range ring.Divide(2) {
			app.Client.Inspect(arc.Start, 4*time.Second, func(found client.Inspection, _ error) { loads[found.Arc] = found.Load })
		}
	})
	run.Ring.Run(4 * time.Second)
	require.Len(t, loads, 4)
	return atlas.StandoutsOf(loads)
}

func causes(reasons []spent.Reason) []spent.Cause {
	return slices.Compact(slices.Sorted(slices.Values(each(reasons, func(r spent.Reason) spent.Cause { return r.Cause }))))
}

func TestWhatIsPlantedIsNamedByTheTableAndByHealth(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		planted
		want []spent.Cause
	}{
		"nothing":        {},
		"a slow disk":    {planted{class: `, "sync": "100ms"`}, []spent.Cause{spent.Disk}},
		"a full uplink":  {fullUplinks, []spent.Cause{spent.Uplink}},
		"a starved host": {planted{class: `, "paused": 0.4, "pause": "100ms"`}, []spent.Cause{spent.Starved}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := c.start(t)
			run.Ring.Run(plantedSeconds * time.Second)
			health := standouts(t, run)
			judged, err := New(run.Finish())
			require.NoError(t, err)
			w := judged.Windows["all"]
			assert.Equal(t, c.want, causes(w.SlowestArcs[0].Why), "the slowest arc: %v", w.SlowestArcs)
			assert.Equal(t, c.want, causes(w.SlowestHosts[0].Why), "the slowest host: %v", w.SlowestHosts)
			require.NotEmpty(t, health.Slowest)
			assert.Equal(t, c.want, causes(health.Slowest[0].Why), "health: %+v", health.Slowest)
		})
	}
}

func TestHealthNamesFullUplinksThoughTheCoordinatorsIsIdle(t *testing.T) {
	t.Parallel()
	// Peers with fast uplinks come to coordinate, and ballots fill the others'.
	run := planted{class: `, "link": {"rtt": "80ms", "up_mbit": 0.1}`, spared: 0.5}.start(t)
	run.Ring.Run(plantedSeconds * time.Second)
	health := standouts(t, run)
	assert.Equal(t, []spent.Cause{spent.Uplink}, causes(health.Slowest[0].Why), "health: %+v", health.Slowest)
}

func TestHealthNamesWhatSlowsOnlySomeVoters(t *testing.T) {
	t.Parallel()
	for cause, class := range map[spent.Cause]string{
		spent.Disk: `, "sync": "300ms"`, spent.Uplink: `, "link": {"rtt": "80ms", "up_mbit": 0.25}`, spent.Starved: `, "paused": 0.4, "pause": "100ms"`,
	} {
		t.Run(string(cause), func(t *testing.T) {
			t.Parallel()
			run := planted{class: class, spared: 0.4}.start(t)
			run.Ring.Run(plantedSeconds * time.Second)
			health := standouts(t, run)
			assert.Equal(t, []spent.Cause{cause}, causes(health.Slowest[0].Why), "health: %+v", health.Slowest)
		})
	}
}

func TestAHotArcIsNamedAndNoOtherIs(t *testing.T) {
	t.Parallel()
	run := planted{stream: `, {"name": "hot", "apart": "hot", "op": "get", "data": "member", "per_second": 200, "one_app": true, "hot": 1}`}.start(t)
	run.Ring.Run(plantedSeconds * time.Second)
	health := standouts(t, run)
	r := run.Finish()
	judged, err := New(r)
	require.NoError(t, err)
	hot := ring.ArcAt(r.Keys[0].Position, 2).String()
	require.Len(t, judged.Windows["all"].SlowestArcs, 4)
	for _, arc := range judged.Windows["all"].SlowestArcs {
		assert.Equal(t, arc.Name == hot, slices.Contains(causes(arc.Why), spent.Load), "%v", arc)
	}
	assert.Equal(t, hot, health.Busiest[0].Arc)
	assert.Equal(t, []spent.Cause{spent.Load}, causes(health.Busiest[0].Why))
	assert.Empty(t, health.Busiest[1].Why)
}

func TestThePhasesOfAWellRingsWritesAreThoseOfTheLimit(t *testing.T) {
	t.Parallel()
	r := planted{class: `, "sync": "10ms"`}.start(t).Finish()
	writes := where(r.Spent.Calls, func(c record.Call) bool { return c.Class != record.Read && c.Due > 5*time.Second })
	require.Greater(t, len(writes), 300)
	votes := votesOf(r.Spent.Votes)
	for _, c := range writes {
		vote, timed := votes[voteKey{c.Arc, c.Tag}]
		require.True(t, timed, "%+v", c)
		require.Equal(t, c.Wait, c.Total())
		require.GreaterOrEqual(t, vote.Rounds, 160*time.Millisecond, "two round trips")
		require.InDelta(t, 85, ms(c.InArc-vote.Queue-vote.Rounds), 10, "one round trip is left of %+v", c)
	}
}

func TestAnOutageCanBeTracedFromTheReports(t *testing.T) {
	t.Parallel()
	r := planted{faults: `{"at": "4s", "kind": "partition", "share": 0.5, "for": "8s"}`}.start(t).Finish()
	dir, out := t.TempDir(), new(strings.Builder)
	require.NoError(t, Publish(r, dir, out))
	read := func(name string) string {
		text, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		return string(text)
	}
	for _, text := range []string{out.String(), read("time.md"), read("report.html")} {
		assert.Regexp(t, `fault \(the cut at 4 s took \d of its voters[;)]`, text)
	}
	trace := read("trace.txt")
	assert.Regexp(t, `(?m)^\d\d\* +4.00  cut of \d voters$`, trace)
	assert.Regexp(t, `unanswered, due up to \d+ s: \d+ × read, unavailable: the arc .* voters answered`, trace)
	assert.Regexp(t, `epoch 0 term \d+: the coordinator was (down|silent) \(\d\)`, trace)

	kept, unanswered := 0, 0
	for _, f := range r.Spent.Failures {
		kept += f.Count * count(f.Due >= 0 && f.Due < plantedSeconds*time.Second)
	}
	for _, second := range r.Seconds {
		unanswered += second.Outcomes[record.Unavailable] + second.Outcomes[record.Unknown]
	}
	assert.Equal(t, unanswered, kept)
}

func TestTheHalvesOfAnArcShareItsErrorsAndAStallIsNoSlowDisk(t *testing.T) {
	halves := ring.Arc{}.Halves()
	stalled := spent.Figures{Span: time.Minute, Stalled: 30 * time.Second}
	stalled.Syncs.Add(200 * time.Millisecond)
	s := &span{to: time.Minute, peers: []*peerSpan{{PeerSpent: record.PeerSpent{Figures: stalled, Seats: halves[:]}}}, Record: &record.Record{}}
	s.Spent.Failures = []record.Failure{{Count: 3}, {Due: time.Second, Count: 3}, {Arc: halves[1], Count: 1}}
	s.gatherArcs()
	assert.Equal(t, []int{3, 4}, each(s.arcs, func(a *arcSpan) int { return a.unanswered }))
	assert.Equal(t, []spent.Cause{spent.Starved}, causes(s.whyArc(s.arcs[0])))
}
