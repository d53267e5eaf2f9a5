package overlay

import "encoding/binary"

// A jury for each neighbour that cannot be dialled is most of what a cut and its healing cost. But one guide's answer to a search
// speaks of them all, and guides are drawn at random as jurors are. So while checks are rationed, two guides in a row decide.

// byHearsay reports whether that is how a peer is judged just now. An arc's members never are. Nor is anyone where
// the guides are too few to fill a jury: a second might never speak, and so small a jury costs little.
func (u *upkeep) byHearsay(e *entry) bool {
	return u.rationed() && u.table.guides >= jurors && !e.public && !e.linked && !e.has(member|guard) && e.check == nil
}

// hearsay takes in a guide's word of a peer, and reports whether it differs from what this one believes.
func (u *upkeep) hearsay(e, guide *entry, alive bool) (differs bool) {
	teller := binary.BigEndian.Uint32(guide.id[:])
	switch {
	case alive && e.state == up || !alive && e.state == down:
		e.teller = 0
		return false
	case e.teller == 0 || e.teller == teller:
		e.teller = teller
	case alive:
		u.detector.markUp(e)
	default:
		u.detector.markDown(e)
	}
	return true
}
