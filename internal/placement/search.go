package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// An arc that lacks only standbys, or voters that accept connections, searches its whole reach for searchFor, once in each searchEvery.
const (
	searchFor   = time.Minute
	searchEvery = 15 * time.Minute
	// regionPeers is the width of one of a search's regions. The overlay keeps more than that, so they overlap.
	regionPeers = 26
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
	starved := a.starved.note(fewPublic || len(h.live)+h.awaited+len(wanted) < Floor(settings), now, 0)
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
	width := regionPeers / size.Peers
	for offset := width; offset-width/2 < reach/2; offset += width {
		step := ring.Position(min(offset, 0.5) * (1 << 64))
		a.overlay.Explore(arc.Centre()+step, regionPeers)
		a.overlay.Explore(arc.Centre()-step, regionPeers)
	}
}
