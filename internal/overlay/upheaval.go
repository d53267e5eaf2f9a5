package overlay

import "time"

// When a cut heals, everything that waited for it begins at once, and the busiest peers are starved first. The others are never
// late, so their own timers cannot tell them to hold back. But all have seen the cut. See journal/upheaval.md.

const (
	// upheavalLosses is a sixth of the neighbours, which no storm takes. A small ring has too few to lose.
	upheavalLosses = neighboursPerSide / 3
	// An upheaval outlasts them by upheavalLasts, in which what waited is done, and returned voters get their seats back.
	upheavalLasts = 35 * time.Second
)

// Upheaval reports whether much of the ring is out of reach, or has just come back. Whatever can wait should then be slow.
func (o *Overlay) Upheaval() bool { return o.upkeep.upheaval() }

func (u *upkeep) upheaval() bool { return u.now() < u.upheavalUntil }
