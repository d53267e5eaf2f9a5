// Package room divides a peer's budget among its arcs, and holds each to its part.
//
// A captured arc can be as large as it likes, and looks like an honest one that is large. So no arc
// may have all of the free room: half of what the others lack of their shares is kept for them.
// Shares go by width and are worked out from the whole ring down, so splitting gains an arc nothing.
package room

import "github.com/lanternfield/ringcohort/internal/ring"

// Stored is what a peer has of one arc.
type Stored struct {
	Arc   ring.Arc
	Bytes uint64
	// Unkept means that no more room is kept for it than it has taken.
	Unkept bool
}

// For is the most of a budget that an arc may take, beside what is stored of the others.
func For(arc ring.Arc, budget uint64, stored []Stored) uint64 {
	// These sum, for each depth, the arcs that part from this one there: all of them, and those that room is kept for.
	var all, kept [ring.MaxDepth + 1]struct{ width, size float64 }
	width := arc.Share()
	for _, s := range stored {
		if !s.Arc.Overlaps(arc) {
			depth := uint8(1)
			for ring.ArcAt(arc.Start, depth).Covers(s.Arc) {
				depth++
			}
			all[depth].width, all[depth].size, width = all[depth].width+s.Arc.Share(), all[depth].size+float64(s.Bytes), width+s.Arc.Share()
			if !s.Unkept {
				kept[depth].width, kept[depth].size = kept[depth].width+s.Arc.Share(), kept[depth].size+float64(s.Bytes)
			}
		}
	}
	room := float64(budget)
	for depth, others := range all {
		lack := max(room*kept[depth].width/width-kept[depth].size, 0)
		room, width = room-others.size-lack/2, width-others.width
	}
	return uint64(max(room, 0))
}

// Vouched is the bytes that the council has said some arcs honestly need.
type Vouched map[ring.Arc]uint64

// For is a share of what is vouched for in an arc, as far as the other arcs leave that free.
// The parts of an arc that has split share its bytes.
func (v Vouched) For(arc ring.Arc, budget uint64, share float64, stored []Stored) (room uint64) {
	for whole, vouched := range v {
		if !whole.Covers(arc) {
			continue
		}
		free, bytes := budget, uint64(share*float64(min(vouched, 1<<62)))
		for _, s := range stored {
			if !s.Arc.Overlaps(arc) {
				free, bytes = free-min(free, s.Bytes), bytes-min(bytes, s.within(whole))
			}
		}
		room = max(room, min(free, bytes))
	}
	return room
}
