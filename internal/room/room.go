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
}

// For is the most of a budget that an arc may take, beside what is stored of the others.
func For(arc ring.Arc, budget uint64, stored []Stored) uint64 {
	// These sum, for each depth, the arcs that part from this one there.
	var widths, sizes [ring.MaxDepth + 1]float64
	width := arc.Share()
	for _, s := range stored {
		if !s.Arc.Overlaps(arc) {
			depth := uint8(1)
			for ring.ArcAt(arc.Start, depth).Covers(s.Arc) {
				depth++
			}
			widths[depth], sizes[depth], width = widths[depth]+s.Arc.Share(), sizes[depth]+float64(s.Bytes), width+s.Arc.Share()
		}
	}
	room := float64(budget)
	for depth, size := range sizes {
		share := room * widths[depth] / width
		room, width = room-max(size, (size+share)/2), width-widths[depth]
	}
	return uint64(max(room, 0))
}
