package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// shedRing has one arc. Three of its seven voters have shed it for a metered link, and have kept their copies as spares.
type shedRing struct {
	*honestRing
	shedders []*simring.Peer
}

func newShedRing(t *testing.T) *shedRing {
	settings := wire.Settings{Voters: 7, Standbys: 3, ArcPeers: 64}
	w := &shedRing{honestRing: newHonestRing(t, simring.Config{Peers: simring.Servers(13), Arcs: 1, Settings: settings})}
	require.NoError(t, w.app.Put("k", "saved"))
	w.shedders = slices.Clone(w.Voters(0)[1:4])
	w.meter(true)
	w.Run(3 * time.Minute)
	require.Zero(t, w.back(), "set-up: they shed the arc")
	for _, p := range w.shedders {
		require.NotEmpty(t, p.Node.Status().Spares, "set-up")
	}
	return w
}

func (w *shedRing) meter(metered bool) {
	for _, p := range w.shedders {
		p.Process().After(0, func() { p.Node.SetMetered(metered) })
	}
}

// back counts those that hold the arc again.
func (w *shedRing) back() int {
	return len(slices.DeleteFunc(slices.Clone(w.shedders), func(p *simring.Peer) bool { return p.Holding(0) == nil }))
}

func TestALeaveRecallsOnePeerThatShedTheArcThoughOthersHaveSpares(t *testing.T) {
	t.Parallel()
	w := newShedRing(t)
	w.meter(false)
	w.Run(3 * time.Minute)
	require.Zero(t, w.back(), "set-up: an offer alone brings none back")
	w.Voters(0)[6].Leave()
	w.Run(time.Minute)
	require.Equal(t, 1, w.back())
}

func TestARestartBringsBackNoPeerThatShedTheArcThoughItHasASpare(t *testing.T) {
	t.Parallel()
	w := newShedRing(t)
	for _, p := range w.shedders {
		p.Kill()
		w.Run(5 * time.Second)
		p.Restart() // on a link that is not metered
	}
	w.Run(2 * time.Minute)
	require.Zero(t, w.back())
}
