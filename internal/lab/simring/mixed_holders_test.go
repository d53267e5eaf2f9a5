package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Liars can play either part: the slow holders, or the one that is quick only at first.
func TestACopyFromHoldersOfMixedSpeedsKeepsItsWindow(t *testing.T) {
	t.Parallel()
	line := func(mbit float64) sim.Link {
		return sim.Link{RTT: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01, UpBytesPerSecond: mbit * 1e6 / 8}
	}
	for name, c := range map[string]struct {
		public, fast int
		fastMbit     float64
		fades        bool
	}{
		"all are slow": {19, 0, 50, false}, "six of seven are slow": {7, 1, 50, false}, "three of nineteen are fast": {19, 3, 50, false},
		"the fast ones turn slow": {19, 6, 50, true}, "three are only a little faster": {19, 3, 2, false},
	} {
		peers := slices.Repeat([]simring.PeerConfig{{Link: line(0.8)}}, 19)
		for i := range peers {
			if peers[i].NAT = i >= c.public; i < c.fast {
				peers[i].Link = line(c.fastMbit)
			}
		}
		r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Settings: unsplit, DeclaredBytes: 100e6})
		require.NoError(t, err)
		w := &honestRing{Ring: r}
		w.Run(3 * time.Second)
		p := w.admit(simring.PeerConfig{Link: line(10), NAT: true}, func(at ring.Position) bool { return ring.Arc{}.Centre().Distance(at) > 1<<63-1<<56 })
		p.Restart()
		require.True(t, w.Await(time.Hour, func() bool { return p.Holding(0) != nil }))
		began := w.Elapsed()
		if w.Run(3 * time.Second); c.fades {
			for _, holder := range w.Peers[:c.fast] {
				holder.SetLink(line(0.8))
			}
		}
		require.True(t, w.Await(time.Hour, func() bool { return p.Holding(0) != nil && !p.Holding(0).Copying }))
		t.Log(name, w.Elapsed()-began)
		assert.Less(t, w.Elapsed()-began, 100*time.Second, name)
	}
}

func TestACopyUsesFastHoldersThatHeardOfItLate(t *testing.T) {
	t.Parallel()
	require.Less(t, copyTimeBesideAWrite(t, true), copyTimeBesideAWrite(t, false)*11/10, "the copy stayed with the slow holders")
}

// copyTimeBesideAWrite has six fast holders of 19, which may hear of the copy only once the write has taken them past its height.
func copyTimeBesideAWrite(t *testing.T, late bool) time.Duration {
	peers := slices.Repeat([]simring.PeerConfig{{Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 1e5}}}, 19)
	const fast = 6
	for i := range fast {
		peers[i].Link.UpBytesPerSecond = 6e6
	}
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Settings: unsplit, DeclaredBytes: 100e6})
	require.NoError(t, err)
	w := &honestRing{Ring: r}
	w.Run(3 * time.Second)
	p := w.admit(simring.PeerConfig{Link: sim.Link{RTT: 80 * time.Millisecond}}, func(at ring.Position) bool { return ring.Arc{}.Centre().Distance(at) > 1<<63-1<<56 })
	fetching := false
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		_, asks := m.(*wire.CopyAsk)
		_, fetches := m.(*wire.CopyFetch)
		fetching = fetching || fetches
		return !late || !asks || to.Index() >= fast
	})
	p.Restart()
	require.True(t, w.Await(time.Hour, func() bool { return fetching }))
	began := w.Elapsed()
	require.NoError(t, w.NewApp("shop").Put("k", "the fast holders pass the copy's height"))
	w.Run(time.Second)
	late = false
	require.True(t, w.Await(time.Hour, func() bool { return !p.Holding(0).Copying }))
	return w.Elapsed() - began
}
