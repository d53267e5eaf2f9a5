package placement

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/room"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer declines an arc that would leave it little slack, since it would soon shed it. That must not leave a lost
// voter's seat empty, so when all have declined, the voters plead with as many as there are such seats. They never
// plead for a standby, or for a voter that is only short of room: the arc would go round its peers for ever.
// Nor do they to make a cohort larger than it has been, since such voters would soon make it full.

// plea is how far a voter has got in pleading with one peer.
type plea uint8

const (
	pleaNone plea = iota
	pleaDue
	pleaSent
	pleaAnswered
)

// plead turns to the nearest peers that have declined, for each seat that has neither a voter nor a candidate.
func (a *arcState) plead(q queue, h holders, around []overlay.Peer) {
	empty := min(a.mostVoters, int(a.settings().Voters)) - len(a.cohort.Voters) + h.lost
	if empty <= 0 {
		for _, w := range a.watches {
			w.plea = pleaNone
		}
		return
	}
	empty -= len(slices.DeleteFunc(slices.Clone(q.candidates), a.stuck))
	for i := 0; i < len(around) && empty > 0; i++ {
		w := a.findWatch(around[i].ID)
		if w == nil || w.stance != wire.StanceDeclined || w.plea == pleaAnswered || a.silent(w) || a.cohort.Has(w.ID) || !a.offers(around[i]) {
			continue
		}
		if w.plea == pleaNone {
			w.plea, w.doubted = pleaDue, true
		}
		empty--
	}
}

// fitsAtNeed reports whether an arc that pleads fits with no slack. The meter lets any cohort that names
// this peer take as much, so a captured one gains nothing by pleading.
func (o *offer) fitsAtNeed(b burden, more room.Stored) bool {
	most := o.roomBytes(pressureShare)
	return more.Bytes <= most && b.bytes+more.Bytes <= most && more.Bytes <= o.roomFor(more.Arc, o.roomBytes(1), b.arcs)
}
