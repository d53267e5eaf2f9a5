package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An arc that lacks only standbys, or voters that accept connections, searches its whole reach for searchFor, once in each searchEvery.
const (
	searchFor   = time.Minute
	searchEvery = 15 * time.Minute
	// regionPeers is the width of one of a search's regions. The overlay keeps more than that, so they overlap.
	regionPeers = 26
	// sightPeers is how many neighbours the overlay follows on each side.
	sightPeers = 48
)

// reachLimit is the most reach that this voter believes of any peer.
func (a *arcState) reachLimit() float64 {
	if size := a.overlay.Size(); size.Known {
		return reachSlack * reachCap(a.settings(), size.Peers)
	}
	return 1
}

// widenSearch has the overlay find the peers beyond the arc's own region: as far as any may offer it from, if too few
// are willing, and otherwise as far as the farthest stranger that is wanted, which it would else forget.
func (a *arcState) widenSearch(q queue, h holders, around []overlay.Peer) {
	settings, arc, size, now := a.settings(), a.cohort.Arc.Arc, a.overlay.Size(), a.host.Elapsed()
	wanted := a.wantedStrangers(q)
	fewPublic := a.scarce || countPublic(q.voters) < keptSeats(int(settings.Voters))
	few := len(h.live)+h.awaited+len(wanted) < Floor(settings)
	starved := a.starved.note(fewPublic || few, now, 0)
	a.spurned.note(few && slices.ContainsFunc(around, func(p overlay.Peer) bool { return p.Live && !p.Leaving && !a.offers(p) }), now, 0)
	reach := 0.0
	for _, stranger := range wanted {
		if slices.IndexFunc(around, func(p overlay.Peer) bool { return p.ID == stranger.ID }) >= regionPeers*3/2 {
			reach = max(reach, reachNeeded(stranger.Position, arc))
		}
	}
	if len(q.voters) < int(settings.Voters) || starved && a.starved.length(now)%searchEvery < searchFor {
		reach = min(a.reachLimit(), 1)
	}
	if !size.Known || size.Peers <= regionPeers {
		return
	}
	if reach > regionPeers/size.Peers {
		a.exploreRegions(reach, size.Peers)
	}
}

// exploreRegions covers a reach round the arc's centre. The overlay runs only so many searches, so the regions lie on
// a grid, which all of this peer's arcs share, and which small changes in the ring's size leave alone.
func (a *arcState) exploreRegions(reach, peers float64) {
	regions := math.Ceil(math.Exp2(math.Ceil(4*math.Log2(peers/regionPeers)) / 4))
	centre := float64(a.cohort.Arc.Centre()) / (1 << 64)
	for i := math.Round((centre - reach/2) * regions); i <= math.Round((centre+reach/2)*regions); i++ {
		a.overlay.Explore(ring.Position(math.Mod(i+regions, regions)/regions*(1<<64)), regionPeers)
	}
}

// beyondSight reports whether a peer is no voter's neighbour, nor the centre's. Only a search finds it, at a time that says nothing of when it came.
func (a *arcState) beyondSight(peer wire.Member) bool {
	size := a.overlay.Size()
	near := func(at ring.Position) bool {
		return float64(at.Distance(peer.Position))/(1<<64)*size.Peers <= sightPeers
	}
	return size.Known && !near(a.cohort.Arc.Centre()) && !slices.ContainsFunc(a.cohort.Voters, func(m wire.Member) bool { return near(m.Position) })
}
