package node

import (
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

// noteLastHeld must be in the write that gives up a holding's promises.
func noteLastHeld(cohort *lineage.Cohort, blank bool) []kv.Change {
	if blank {
		return []kv.Change{forgetProbed(cohort)}
	}
	return []kv.Change{forgetProbed(cohort), {Key: cohort.Arc.Key(lastHeldPrefix), Value: wire.Bytes(new(cohort.Anchor()))}}
}

func (as *arcs) wasBlank(h *holding) bool { return blocklog.WasBlank(as.Disk, h.cohort.ID) }

// signedNothingIn reports whether the notes show that the peer has no vote to remember in a cohort, or any later one.
func (as *arcs) signedNothingIn(cohort *lineage.Cohort) (shown bool) {
	for depth := range int(cohort.Arc.Depth) + 1 {
		stored := as.Disk.Get(ring.ArcAt(cohort.Arc.Start, uint8(depth)).Key(lastHeldPrefix))
		if stored == nil {
			continue
		}
		var last wire.Anchor
		kv.MustParse(stored, &last)
		later := cohort.Generation > last.Generation || cohort.Generation == last.Generation && cohort.Epoch > last.Epoch
		if !later && (last != cohort.Anchor() || cohort.Seat(as.self) >= 0) {
			return false
		}
		shown = true
	}
	return shown
}
