package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/pacemaker"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const ms = time.Millisecond

func flightOf(entries int, sent time.Duration) []*flight {
	b := new(blocklog.Block)
	b.Block = &wire.Block{Entries: make([]wire.Entry, entries)}
	return []*flight{{block: b, sent: sent}}
}

func TestWhenTheNextBeatLeaves(t *testing.T) {
	b := beat{echo: host.Pace{Mean: 80 * ms}, certifying: host.Pace{Mean: 90 * ms}}
	for name, c := range map[string]struct {
		now, want time.Duration
		waiting   int
		flights   []*flight
	}{
		"half a round after the last":            {now: 1010 * ms, want: 30 * ms},
		"at once if that is past":                {now: 1050 * ms},
		"sooner for a crowd":                     {now: 1010 * ms, want: 10 * ms, waiting: 2 * crowd},
		"but never at once":                      {now: 1000 * ms, want: leastGap, waiting: 1000 * crowd},
		"before a commit that is far off":        {now: 1050 * ms, flights: flightOf(1, 1000*ms)},
		"with one that is nearly due":            {now: 1075 * ms, want: 35 * ms, flights: flightOf(1, 1000*ms)},
		"without one that is late":               {now: 1110 * ms, flights: flightOf(1, 1000*ms)},
		"an empty block leads to no commit":      {now: 1075 * ms, flights: flightOf(0, 1000*ms)},
		"with one that comes just after its own": {now: 1010 * ms, want: 60 * ms, flights: flightOf(1, 960*ms)},
	} {
		require.Equal(t, c.want, b.wait(1000*ms, c.now, c.waiting, c.flights), name)
	}
}

func TestNoMeasureMakesAWaitThatAVoterWouldNotAllow(t *testing.T) {
	for echo := ms; echo < time.Minute; echo += echo / 4 {
		for certifying := ms; certifying < time.Minute; certifying += certifying / 4 {
			b := beat{echo: host.Pace{Mean: echo}, certifying: host.Pace{Mean: certifying}}
			require.LessOrEqual(t, b.wait(0, 0, 1, flightOf(1, 0)), min(2*max(echo/2, leastGap), pacemaker.LeastTimeout/2))
		}
	}
}
