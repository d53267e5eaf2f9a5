package handoff

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Footprint gives the two places that an arc's records may be in: its own, and a replacement's stage.
func Footprint(arc ring.Arc) (places [2][]kv.Range) {
	for _, r := range txn.Ranges(arc) {
		places[0], places[1] = append(places[0], r), append(places[1], staged(r))
	}
	return places
}

func (k *Copy) hasRoomFor(f *fetch) bool {
	if f.bucket == nil {
		return true
	}
	growth := f.bucket.bytes - min(f.bucket.bytes, f.local.bytes)
	// The whole ring is metered by all that the disk holds, which would count a replacement's stage as growth.
	stagesRing := k.replacement != nil && k.cohort.Arc.Depth == 0
	if k.lacksRoom = !k.copier.config.Room.BearsPiece(max(growth, f.verified.bytes())); k.lacksRoom || growth == 0 || stagesRing {
		return !k.lacksRoom
	}
	verdict := k.copier.config.Room.Check(k.cohort.Arc.Arc, min(growth, wire.MaxMessageBytes))
	if k.lacksRoom = verdict == room.Full; verdict == room.Weighing {
		k.progressed = k.host.Elapsed() // the wait is this peer's own, and no stall
		k.alarm.Within(busyScanPause)
	}
	return verdict == room.Fits
}

// LacksRoom reports whether the copy waits because its arc is known to be past its room, or the disk is at its end.
func (k *Copy) LacksRoom() bool { return k.lacksRoom }

// heldWrite keeps a verified piece until there is room for it.
type heldWrite struct {
	changes []kv.Change
	cleared []kv.Range
}

func (w *heldWrite) Write(changes []kv.Change, cleared ...kv.Range) {
	w.changes, w.cleared = changes, cleared
}

func (w *heldWrite) bytes() (sum uint64) {
	if w != nil {
		for _, change := range w.changes {
			sum += uint64(len(change.Value))
		}
	}
	return sum
}

// writeVerified ends the fetches whose pieces have come and fit.
func (k *Copy) writeVerified() {
	config, arc := &k.copier.config, k.cohort.Arc.Arc
	k.fetches = slices.DeleteFunc(k.fetches, func(f *fetch) bool {
		if f.verified == nil || !k.hasRoomFor(f) {
			return false
		}
		if f.bucket.filler {
			config.Declared.Arrived(arc, f.bucket.bytes)
		} else {
			k.draft.Write(f.verified.changes, f.verified.cleared...)
		}
		config.Room.Took(arc, int64(f.bucket.bytes)-int64(f.local.bytes))
		k.doneBytes, k.progressed = k.doneBytes+f.bucket.bytes, k.host.Elapsed()
		return true
	})
}
