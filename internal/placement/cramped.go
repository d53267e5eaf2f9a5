package placement

import (
	"maps"
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Peers take arcs whole, so an arc that is large beside their budgets wastes room, and at last finds too few holders.
// It therefore splits early, though never far: arcs do not merge, and each costs its own rounds. See journal/wide-arcs.md.
//
// A voter goes by its own budget and by signed offers, and a split needs a super-majority's reports. So liars can
// bring one on only by withholding their own room.

const (
	// crampedShare is the part of its budget above which a peer could not take two such arcs.
	crampedShare = acceptShare / 2
	// leastCrampedBytes keeps arcs whole that any device has room for.
	leastCrampedBytes = 256 << 20
)

// Narrowest is the width down to which an arc splits for room.
func Narrowest(settings wire.Settings) uint16 {
	return min(settings.ArcPeers, max(settings.ArcPeers/4, wire.NarrowSettings.ArcPeers))
}

// cramped reports whether the arc is large beside this voter's budget, or has long had too few offers to fill its places.
func (a *arcState) cramped() bool {
	bytes := a.seat.Base().Tally.Bytes
	if bytes < leastCrampedBytes || !a.spans(Narrowest(a.settings()), 1) || a.restraint.on() {
		return false
	}
	return float64(bytes) > crampedShare*float64(a.offer.peakBudget) || a.spurned.length(a.host.Elapsed()) > searchFor
}

// askForCensus tells the coordinator that this voter is cramped. The coordinator itself may not be.
func (a *arcState) askForCensus() {
	if s, now := &a.shortage, a.host.Elapsed(); now >= s.nextCramped {
		s.nextCramped = now + claimEvery
		a.send(a.coordinator, &wire.Shortage{Cohort: a.cohort.ID, Cramped: true})
	}
}

// onCramped has the halves counted, which reads half of the arc, once enough voters ask to split it.
func (a *arcState) onCramped(voter wire.Key) {
	s, now := &a.shortage, a.host.Elapsed()
	if s.cramped == nil {
		s.cramped = map[wire.Key]time.Duration{}
	}
	s.cramped[voter] = now
	maps.DeleteFunc(s.cramped, func(_ wire.Key, at time.Duration) bool { return now-at > claimLasts })
	if len(s.cramped) >= a.cohort.Quorum() {
		a.seat.TakeCensus()
	}
}

// DepthFor is the depth at which a ring's arcs split no further, if it has so many unique bytes and its peers have these budgets.
func DepthFor(settings wire.Settings, uniqueBytes uint64, budgets []uint64) uint8 {
	depth := Depth(len(budgets), settings)
	for depth < maxFoundingDepth && (uniqueBytes>>depth > SplitBytes(settings) || crampedAt(depth, settings, uniqueBytes, budgets)) {
		depth++
	}
	return depth
}

// crampedAt reports whether some arcs of a depth would be likely to split for room.
func crampedAt(depth uint8, settings wire.Settings, uniqueBytes uint64, budgets []uint64) bool {
	peers, bytes := float64(len(budgets)), uniqueBytes>>depth
	if bytes < leastCrampedBytes || settings.ArcPeers == 0 || math.Ldexp(peers, -int(depth)) <= splitMargin*float64(Narrowest(settings)) {
		return false
	}
	// A peer's reach is its chance of offering any one arc.
	var offers, variance, cramped float64
	for _, budget := range budgets {
		reach := FirstReach(settings, depth, budget, uniqueBytes, peers)
		offers, variance = offers+reach, variance+reach*(1-reach)
		if float64(bytes) > crampedShare*float64(budget) {
			cramped += reach
		}
	}
	return cramped > offers/2 || offers-2*math.Sqrt(variance) < min(float64(Floor(settings)), peers)
}
