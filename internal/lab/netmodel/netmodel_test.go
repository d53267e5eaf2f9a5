package netmodel

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

// wire carries one stream between two like links, in virtual time.
type wire struct {
	Stream
	path   Path
	up     Line
	random *rand.Rand
	now    time.Duration
	// cut loses all that leaves before it.
	cut time.Duration
}

func newWire(link Link, seed uint64) *wire {
	path := Path{&Access{link, 2 * seed}, &Access{link, 2*seed + 1}}
	return &wire{Stream: NewStream(), path: path, up: link.Up(), random: rand.New(rand.NewPCG(seed, 0))}
}

func (w *wire) RTT() time.Duration { return w.path.RTT() }

func (w *wire) Carry(bytes int) (time.Duration, bool) {
	left, ok := w.up.Send(w.now, bytes)
	return left, ok && left >= w.cut && !w.path.Loses(left, w.random)
}

// send gives the time until a message has arrived whole.
func (w *wire) send(bytes int) time.Duration {
	began, end := w.now, w.Write(bytes)
	for {
		burst, ok := w.Next(w.now, w)
		switch {
		case w.Whole() == end:
			return burst.Left + w.RTT()/2 - began
		case !ok:
			w.now = w.Wake(w.RTT())
		}
	}
}

// On emulated links, Linux's CUBIC carried 96% with no loss. With 1% it carried 15, 5 and 2% if all
// losses were single, and five times that if all came in outages.
func TestACopyGetsWhatCUBICGets(t *testing.T) {
	for _, c := range []struct{ mbit, loss, least, most float64 }{
		{10, 0, 0.92, 0.966}, {100, 0, 0.9, 0.966}, {10, 0.01, 0.15, 0.2}, {30, 0.01, 0.05, 0.07}, {100, 0.01, 0.015, 0.021},
	} {
		const bytes = 500e6
		rate := c.mbit * 1e6 / 8
		share := bytes / newWire(Link{RTT: 80 * ms, Loss: c.loss, UpBytesPerSecond: rate}, 1).send(bytes).Seconds() / rate
		require.True(t, share >= c.least && share <= c.most, "%v got %.3f", c, share)
	}
}

func TestTheWindowStartsSmallAndShrinksWhenIdle(t *testing.T) {
	w := newWire(Link{RTT: 80 * ms}, 1)
	require.Equal(t, 200*ms, w.send(70*segmentBytes), "10, 20 and 40 packets")
	w.now += 80 * ms
	require.Equal(t, 40*ms, w.send(70*segmentBytes))
	w.now += time.Minute
	require.Equal(t, 200*ms, w.send(70*segmentBytes))
}

func TestALonePacketThatIsLostWaitsOutATimeout(t *testing.T) {
	w := newWire(Link{RTT: 80 * ms, Loss: 0.02}, 1)
	waits := make([]time.Duration, 100_000)
	for i := range waits {
		waits[i] = w.send(200)
		w.now += time.Second
	}
	slices.Sort(waits)
	require.Equal(t, 40*ms, waits[97_500])
	require.Equal(t, 320*ms, waits[98_500])
}

func TestResendsBackOffAcrossACut(t *testing.T) {
	w := newWire(Link{}, 1)
	w.cut = time.Second
	require.Equal(t, (200+400+800)*ms, w.send(1))
}

func TestSomeLossComesInOutages(t *testing.T) {
	w, lost, running := newWire(Link{RTT: 80 * ms, Loss: 0.01}, 1), 0.0, 0.0
	const packets = 4_000_000
	for i, last := 0, false; i < packets; i++ {
		now := w.path.Loses(time.Duration(i)*ms, w.random)
		if now {
			lost++
		}
		if now && last {
			running++
		}
		last = now
	}
	require.InDelta(t, 0.01, lost/packets, 0.0005)
	require.InDelta(t, 0.23, running/lost, 0.03, "it would be 0.01 if all losses were single")
}

func TestAQueueDropsWhatWouldWaitTooLong(t *testing.T) {
	link := Link{UpBytesPerSecond: 1e6, Queue: 10 * ms}
	for want, line := range map[int]Line{11: link.Up(), 51: link.Down()} {
		taken := 0
		for range 100 {
			if _, ok := line.Send(0, 1000); ok {
				taken++
			}
		}
		require.Equal(t, want, taken)
	}
}

func TestRouters(t *testing.T) {
	a, b := netip.MustParseAddrPort("240.0.0.1:1"), netip.MustParseAddrPort("240.0.0.2:1")
	for kind, want := range map[NAT]struct{ stranger, onePort, grants, lapses bool }{
		Open: {stranger: true, onePort: true}, Mapping: {onePort: true, grants: true, lapses: true},
		Punchable: {onePort: true, lapses: true}, Symmetric: {lapses: true},
	} {
		r := &Router{Kind: kind}
		passes := func(now time.Duration, from netip.AddrPort, port uint16) bool {
			inner, ok := r.In(now, from, port)
			return ok && inner == 7
		}
		port := r.Out(0, 7, a)
		require.Equal(t, want.stranger, passes(0, b, port))
		require.Equal(t, want.onePort, r.Out(0, 7, b) == port)
		require.True(t, passes(FlowLife-1, a, port))
		require.True(t, passes(2*FlowLife-2, a, port), "an answer keeps a flow alive")
		require.Equal(t, want.lapses, !passes(3*FlowLife, a, port))
		require.Equal(t, want.lapses, r.Out(3*FlowLife, 7, a) != port)

		require.Equal(t, want.grants, r.Map(time.Hour, 7, time.Hour))
		require.Equal(t, want.grants || want.stranger, passes(2*time.Hour-1, b, 7))
		require.Equal(t, want.stranger, passes(2*time.Hour, b, 7))
	}
}
