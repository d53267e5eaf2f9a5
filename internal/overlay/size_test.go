package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestSmallRingsAreCountedExactly(t *testing.T) {
	t.Parallel()
	w := found(t, 60)
	joiner := w.join(false, w.any(true).addr())
	require.False(t, joiner.Size().Known)
	w.Run(15 * time.Second)
	for _, p := range w.peers {
		require.Equal(t, overlay.Estimate{Peers: 61, Confidence: 1, Known: true}, p.Size())
	}
}

func TestASuddenDropIsIgnoredUntilItHasLasted(t *testing.T) {
	t.Parallel()
	w := found(t, 10)
	p := w.any(true)
	for range 3 {
		w.anyBut(false, p).PowerOff()
		w.Run(time.Minute)
	}
	w.Run(30 * time.Minute)
	require.InDelta(t, 0.3, p.Loss(), 0.11)
	p.start()
	require.InDelta(t, 10, p.Size().Peers, 0.1)
	w.Run(30 * time.Minute)
	require.InDelta(t, 10, p.Size().Peers, 0.1)
	require.Less(t, p.Size().Confidence, 0.5)
	w.Run(25 * time.Minute)
	for _, p := range w.running() {
		require.Equal(t, overlay.Estimate{Peers: 7, Confidence: 1, Known: true}, p.Size())
		require.Zero(t, p.Loss())
	}
}

func TestAPeerThatLosesEveryoneKeepsTheSizeFromBefore(t *testing.T) {
	t.Parallel()
	w := found(t, 10)
	p := w.any(true)
	w.any(false).Kill() // the first that it misses
	w.Run(6 * time.Second)
	for _, other := range w.running() {
		if other != p {
			other.Kill()
		}
	}
	w.Run(2 * time.Minute)
	require.Equal(t, 10.0, p.Size().Peers)
}

func TestTheFirstFewSamplesDoNotSkewTheSize(t *testing.T) {
	t.Parallel()
	for i := range uint64(8) {
		w := newWorld(t, sim.Config{Seed: i + *seedOffset*1000, Link: homeLink}, 160)
		lie(w.draw(0.05), 0)
		for j := range 10 {
			w.join(j%2 == 0, w.honest().addr())
		}
		w.Run(15 * time.Second)
		for _, p := range w.peers {
			if size := p.Size(); size.Confidence > 0.5 {
				require.InEpsilon(t, 170, size.Peers, 0.1)
			}
		}
	}
}

func TestANewcomerWithJustAFullSetOfNeighboursDoesNotTakeThemForTheRing(t *testing.T) {
	t.Parallel()
	w := found(t, 110)
	p := w.newPeer(false)
	w.sort()
	// It is given what a founder of a ring of only those would have.
	founding, at := &wire.Founding{}, slices.Index(w.peers, p)
	for i, other := range w.peers {
		if apart := max(i-at, at-i); min(apart, len(w.peers)-apart) <= 48 {
			founding.Founders = append(founding.Founders, wire.Founder{Card: other.card, Addr: other.addr()})
		}
	}
	overlay.Seed(p.Disk(), p.ID(), founding)
	p.start()
	w.Run(time.Minute)
	require.InEpsilon(t, 111, p.Size().Peers, 0.1)
}

func TestPeersThatLeaveWithNoticeAreNoLoss(t *testing.T) {
	t.Parallel()
	w := found(t, 20)
	leavers := w.draw(0.3)
	for _, p := range leavers {
		p.Offer(0, true)
	}
	w.Run(5 * time.Second)
	for _, p := range leavers {
		p.Kill()
	}
	w.agreeWithin(10 * time.Second)
	for _, p := range w.running() {
		require.Zero(t, p.Loss())
	}
}
