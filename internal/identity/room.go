package identity

import (
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Rooms gives the bytes that the council has vouched for in some arcs. The map must not be changed.
func (t *Trust) Rooms() map[ring.Arc]uint64 { return t.current.Load().rooms }

func roomsOf(clauses []wire.Clause) map[ring.Arc]uint64 {
	rooms := map[ring.Arc]uint64{}
	for id, clause := range Amounts(wire.ClauseRoom, clauses) {
		rooms[ArcOf(id)] = max(rooms[ArcOf(id)], clause.Number)
	}
	return rooms
}

// ArcID is how a clause names an arc.
func ArcID(arc ring.Arc) (id wire.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(arc.Start))
	id[8] = arc.Depth
	return id
}

// ArcOf undoes ArcID.
func ArcOf(id wire.ID) ring.Arc {
	return ring.ArcAt(ring.Position(binary.BigEndian.Uint64(id[:])), min(id[8], ring.MaxDepth))
}
