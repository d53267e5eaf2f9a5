package lineage

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Others trust a cohort because more than f voters of an earlier one signed for it. That is sound
// only if a voter signs for nothing but descendants of the cohorts that it has voted in, whichever
// checkpoints it has missed. So a directory believes no path that goes round its owner's last seat.

var errUntraced = errors.New("the lineage cannot be traced from the cohort that this peer last voted in")

// seat is the last cohort of an arc that the directory's owner voted in.
type seat struct {
	*Cohort
	// named is, for each of its voters, the cohort that it last said holds a part of the arc.
	named []wire.Hash
}

// Seated notes a cohort that the directory's owner has voted in, and reports whether that is news.
func (d *Directory) Seated(c *Cohort) bool {
	if last := d.lastSeat(c.Arc.Arc); last != nil && last.Arc == c.Arc && !c.Outranks(last.Cohort) {
		return false
	}
	d.seats = slices.DeleteFunc(d.seats, func(s *seat) bool { return s.Arc == c.Arc || Retired(d.trust, s.Cohort) })
	d.seats = append(d.seats, &seat{Cohort: c, named: make([]wire.Hash, len(c.Voters))})
	return true
}

func (d *Directory) lastSeat(arc ring.Arc) (last *seat) {
	for _, s := range d.seats {
		if s.Arc.Overlaps(arc) && !Retired(d.trust, s.Cohort) && (last == nil || s.Outranks(last.Cohort)) {
			last = s
		}
	}
	return last
}

// Witness notes that a peer has itself said that a cohort is real.
func (d *Directory) Witness(peer wire.Key, cohort *wire.Cohort) {
	if s := d.lastSeat(cohort.Arc.Arc); s != nil && s.Seat(peer) >= 0 {
		s.named[s.Seat(peer)] = cohort.Hash()
	}
}

// leadsTo reports whether a checked path passes through the seat's cohort, or more than f of its
// voters have signed later links or named the goal. One of those is honest, and keeps this rule too.
func (s *seat) leadsTo(goal *Cohort, path []wire.Link) bool {
	var voters uint64
	for i, named := range s.named {
		if named == goal.ID {
			voters |= 1 << i
		}
	}
	for i := len(path) - 1; i >= 0 && path[i].Cohort.Epoch >= s.Epoch && bits.OnesCount64(voters) <= s.Faults(); i-- {
		link := &path[i]
		if link.Cohort.Epoch == s.Epoch {
			return link.End.Vote.Cohort == s.ID
		}
		for _, signer := range (&Cohort{Cohort: link.Cohort}).Signers(&link.End.Quorum) {
			if i := s.Seat(signer); i >= 0 {
				voters |= 1 << i
			}
		}
	}
	return bits.OnesCount64(voters) > s.Faults()
}

// traces reports whether a goal is before the owner's last seat in its arc, or is shown to follow it.
// root is the cohort that the path was checked from, if that had been learnt itself.
func (d *Directory) traces(goal *Cohort, root *Proved, path []wire.Link) bool {
	s := d.lastSeat(goal.Arc.Arc)
	return s == nil || s.ID == goal.ID || s.Generation != goal.Generation || s.Outranks(goal) ||
		root != nil && (root.ID == s.ID || root.Outranks(s.Cohort)) || s.leadsTo(goal, path)
}
