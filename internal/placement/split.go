package placement

import (
	"math/bits"
	"time"

	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// An arc splits above SplitBytes, or when it spans splitMargin times its share of peers.
	splitMargin = 1.2
	splitAfter  = 3 * time.Second
	// A coordinator counts the halves from a little below those limits, since estimates differ.
	censusShare = 0.85
	// A split for size must leave the smaller half a leastHalf-th of the bytes, or it would divide nothing.
	leastHalf = 16
	// Splits for size or room take one of 1<<splitTurnBits turns, splitGap apart.
	splitTurnBits = 5
	splitGap      = time.Minute
)

// SplitBytes is the size above which an arc splits. It follows the arcs' width, from 2 GiB for narrow ones to 8 GiB by default.
func SplitBytes(settings wire.Settings) uint64 {
	const perPeer, least, most = 128 << 20, 2 << 30, 8 << 30
	return min(max(perPeer*uint64(settings.ArcPeers), least), most)
}

// splitTurn is how long an arc waits once it has outgrown its size or its peers. Arcs are of even size and reach any limit
// together, and each split is followed by copies. Neighbours share holders, so their turns are far apart.
func splitTurn(arc ring.Arc) time.Duration {
	used := min(arc.Depth, splitTurnBits)
	index := uint64(arc.Start) >> (64 - arc.Depth)
	return time.Duration(bits.Reverse64(index)>>(64-used)) * splitGap
}

// spans reports whether an arc spans more than a share of the peers at which one of the given width splits. A cut can
// only lower the estimate.
func (a *arcState) spans(arcPeers uint16, share float64) bool {
	size, limit := a.overlay.Size(), float64(arcPeers)
	return limit > 0 && size.Known && size.Confidence >= trustedConfidence*share && size.Peers*a.cohort.Arc.Share() > limit*splitMargin*share
}

// shouldSplit is this voter's own judgement. It also has a coordinator count the halves.
func (a *arcState) shouldSplit() bool {
	settings, bytes := a.settings(), a.seat.Base().Tally.Bytes
	if a.cohort.Arc.Depth >= ring.MaxDepth || a.expectsReturn() {
		return false
	}
	large, cramped := bytes > SplitBytes(settings) && bytes > SplitBytes(settings)+a.seat.Passing(), a.cramped()
	if !a.outgrown.note(large || cramped, a.host.Elapsed(), splitTurn(a.cohort.Arc.Arc)) {
		large, cramped = false, false
	}
	counts := large || a.spans(settings.ArcPeers, censusShare)
	if !counts && !cramped {
		return false
	}
	halves, ok := a.seat.Halves()
	if !ok {
		if counts {
			a.seat.TakeCensus()
		} else {
			a.askForCensus()
		}
		return false
	}
	return a.spans(settings.ArcPeers, 1) || (large || cramped) && min(halves[0], halves[1]) >= bytes/leastHalf
}

// awaitsSplit reports, for a while, that the arc is about to split and so is not worth copying whole.
// When peers flood in, a voter meets them before its estimate of the ring's size follows.
func (a *arcState) awaitsSplit(around []overlay.Peer) bool {
	inside := 0
	for _, peer := range around {
		if peer.Live && a.cohort.Arc.Contains(peer.Position) {
			inside++
		}
	}
	flooded := a.settings().ArcPeers > 0 && inside > 2*int(a.settings().ArcPeers) && !a.restraint.on()
	tooLong := a.splitting.note(a.oversized.on || flooded, a.host.Elapsed(), a.damping.Calm)
	return a.splitting.on && !tooLong
}
