package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
)

// bottleneck takes a fixed time for each flight, and then does its work at some rate.
type bottleneck struct {
	host.Window
	now, trip time.Duration
	perSecond int
}

func newBottleneck(perSecond int) *bottleneck {
	b := &bottleneck{Window: host.Window{Size: 20, Least: 10, Slack: 150 * time.Millisecond}, trip: 100 * time.Millisecond, perSecond: perSecond}
	b.fly(0, 0)
	return b
}

func (b *bottleneck) fly(work int, pause time.Duration) {
	f := b.Begin(work, true, b.now)
	took := b.trip + time.Duration(work)*time.Second/time.Duration(b.perSecond) + pause
	b.now += took
	b.End(f, took, b.now)
}

func (b *bottleneck) flood(flights int) {
	for range flights {
		b.fly(b.Size, 0)
	}
}

func TestAWindowFollowsWhatItsBottleneckDoesInTheSlack(t *testing.T) {
	b := newBottleneck(10_000)
	b.flood(8)
	require.InEpsilon(t, 2000, b.Size, 0.1)
	b.perSecond = 1000
	b.flood(5)
	require.InEpsilon(t, 200, b.Size, 0.1)
}

func TestAPauseTakesLittleOffAWindow(t *testing.T) {
	b := newBottleneck(10_000)
	b.flood(8)
	size := b.Size
	b.fly(50, 3*time.Second)
	require.Equal(t, size-50, b.Size)
	b.fly(50, 0)
	b.fly(b.Size, 3*time.Second)
	b.flood(3)
	require.InEpsilon(t, size, b.Size, 0.1)
}

func TestADelayThatNoWorkCausesDoesNotKeepAWindowSmall(t *testing.T) {
	b := newBottleneck(10_000)
	b.flood(8)
	b.trip = 600 * time.Millisecond // as when the disks slow down
	b.flood(60)
	require.Greater(t, b.Size, 500)
}

func TestALittleWorkTakesNoCreditForWhatEndsJustBeforeIt(t *testing.T) {
	b := newBottleneck(100)
	first, second := b.Begin(100, true, b.now), b.Begin(100, false, b.now)
	b.now += 2 * time.Second
	b.End(first, 2*time.Second, b.now)
	empty := b.Begin(0, false, b.now)
	b.End(second, 2*time.Second, b.now)
	b.End(empty, b.trip, b.now+b.trip)
	require.Less(t, b.Size, 50)
}
