package handoff

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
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
	if f.bucket == nil || f.bucket.bytes <= f.local.bytes {
		return true
	}
	k.lacksRoom = !k.copier.config.Room.Allows(k.cohort.Arc.Arc, min(f.bucket.bytes-f.local.bytes, wire.MaxMessageBytes))
	return !k.lacksRoom
}

// LacksRoom reports whether the copy waits because its arc is past its room.
func (k *Copy) LacksRoom() bool { return k.lacksRoom }
