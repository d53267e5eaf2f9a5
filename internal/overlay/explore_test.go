package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const cohortSize = 26

// explore asks as a coordinator does, and says how many seconds it was told to wait.
func (w *world) explore(p *peer, at ring.Position) (seconds int) {
	for ; !p.Explore(at, cohortSize) && seconds < 60; seconds++ {
		w.Run(time.Second)
	}
	return seconds
}

// missing counts the peers nearest a position that p does not know to be alive.
func (w *world) missing(p *peer, at ring.Position) (count int) {
	known := p.Around(at)
	for _, near := range nearest(w.running(), at, cohortSize) {
		if !slices.ContainsFunc(known, func(k overlay.Peer) bool { return k.ID == near.ID() && k.Live }) {
			count++
		}
	}
	return count
}

func TestAFarRegionIsKnownOnlyWhileItIsWanted(t *testing.T) {
	t.Parallel()
	w := found(t, 300)
	w.Run(10 * time.Second)
	p := w.any(true)
	require.Zero(t, w.explore(p, p.position))
	far := p.position + 1<<63
	require.Greater(t, w.missing(p, far), cohortSize/2)
	require.Less(t, w.explore(p, far), 8)
	require.Zero(t, w.missing(p, far))
	w.Run(90 * time.Second)
	require.Greater(t, w.missing(p, far), cohortSize/2)
}

func TestExploringEndsWithoutAGoodAnswer(t *testing.T) {
	t.Parallel()
	w := found(t, 150)
	for _, p := range w.peers {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			switch explored, ok := m.(*wire.Found); {
			case !ok:
				return m
			case p.Index()%2 == 0:
				forged := p.contact()
				forged.Card.Key[0]++
				return &wire.Found{Salt: explored.Salt, Contacts: []*wire.Contact{&forged}}
			}
			return nil
		})
	}
	w.Run(10 * time.Second)
	p := w.any(true)
	require.Equal(t, 8, w.explore(p, p.position+1<<63))
	for _, known := range p.Table() {
		require.True(t, slices.ContainsFunc(w.peers, func(other *peer) bool { return other.ID() == known.ID }))
	}
}

func TestOneLyingGuideDoesNotEndExploring(t *testing.T) {
	t.Parallel()
	w := found(t, 300)
	w.Run(10 * time.Second)
	lied, p := false, w.any(true)
	far := p.position + 1<<63
	for _, guide := range nearest(w.peers, far, 48) {
		guide.Intercept(func(to host.Addr, m wire.Message) wire.Message {
			if explored, ok := m.(*wire.Found); ok && to.ID == p.ID() && !lied {
				lied = true
				return &wire.Found{Salt: explored.Salt, First: explored.First, Last: explored.Last}
			}
			return m
		})
	}
	require.Less(t, w.explore(p, far), 8)
	require.True(t, lied)
	require.Zero(t, w.missing(p, far))
}
