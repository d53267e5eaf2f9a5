package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer that starts a copy is blank, as a wiped one would be, unless its disk shows that it has signed
// nothing in that cohort. A holding's promises go with the holding, so each leaves a note: the last
// cohort in which the peer can have signed anything for that stretch of the ring. Lost writes void them all.

var (
	// intactPrefix holds every record that is true only of a disk that has lost no write since.
	intactPrefix   = []byte("nk")
	lastHeldPrefix = []byte("nka")
)

// noteLastHeld must be in the write that gives up a holding's promises. A note never goes down, since a peer
// that has left one history for another may be called back.
func (as *arcs) noteLastHeld(cohort *lineage.Cohort, blank bool) []kv.Change {
	if blank || as.mayHaveSignedIn(cohort) {
		return nil
	}
	return []kv.Change{{Key: cohort.Arc.Key(lastHeldPrefix), Value: wire.Bytes(new(cohort.Anchor()))}}
}

func (as *arcs) wasBlank(h *holding) bool { return blocklog.WasBlank(as.Disk, h.cohort.ID) }

// signedNothingIn reports whether the notes show that the peer has no vote to remember in a cohort, or any later one.
func (as *arcs) signedNothingIn(cohort *lineage.Cohort) bool {
	return len(as.lastHeld(cohort.Arc.Arc)) > 0 && !as.mayHaveSignedIn(cohort)
}

// mayHaveSignedIn reports whether a note is from a cohort's own epoch or a later one.
func (as *arcs) mayHaveSignedIn(cohort *lineage.Cohort) bool {
	return slices.ContainsFunc(as.lastHeld(cohort.Arc.Arc), func(last wire.Anchor) bool {
		later := cohort.Generation > last.Generation || cohort.Generation == last.Generation && cohort.Epoch > last.Epoch
		return !later && (last != cohort.Anchor() || cohort.Seat(as.self) >= 0)
	})
}

// lastHeld has the notes of an arc, and of those that it split from.
func (as *arcs) lastHeld(arc ring.Arc) (notes []wire.Anchor) {
	for depth := range arc.Depth + 1 {
		if stored := as.Disk.Get(ring.ArcAt(arc.Start, depth).Key(lastHeldPrefix)); stored != nil {
			var last wire.Anchor
			kv.MustParse(stored, &last)
			notes = append(notes, last)
		}
	}
	return notes
}
