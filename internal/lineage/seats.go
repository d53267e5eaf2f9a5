package lineage

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Others trust a cohort because more than f voters of an earlier one signed for it. That is sound
// only if a voter signs for nothing but descendants of the cohorts that it has voted in, whichever
// checkpoints it has missed. So if a path goes round the last seat of a directory's owner, At never
// gives its cohort, and the owner does not join it or name it to others. Get does, to check its results.

var errUntraced = fmt.Errorf("%w: it goes round the one that this peer last voted in", ErrUnrooted)

// seat is the last cohort of an arc that the directory's owner voted in.
type seat struct {
	*Cohort
	// named is, for each of its voters, the cohort that it last said holds a part of the arc.
	named []wire.Hash
	// signers are the voters that have been seen to sign in it.
	signers uint64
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

// Unseat forgets the seats that have proved to be made up, and reports whether there were any.
func (d *Directory) Unseat(madeUp func(*Cohort) bool) bool {
	before := len(d.seats)
	d.seats = slices.DeleteFunc(d.seats, func(s *seat) bool { return madeUp(s.Cohort) })
	return len(d.seats) < before
}

// Signed notes voters that have signed in one of the owner's seats. It gives all that have, and whether that is news.
func (d *Directory) Signed(cohort wire.Hash, signers uint64) (all uint64, news bool) {
	for _, s := range d.seats {
		if s.ID == cohort {
			news, s.signers = signers&^s.signers != 0, s.signers|signers
			return s.signers, news
		}
	}
	return 0, false
}

// enough reports whether some voters include an honest one that knows of the seat. A cohort that any path
// can begin from has at most f that do not.
func (s *seat) enough(voters uint64) bool {
	return bits.OnesCount64(voters&knowing(&s.Cohort.Cohort, s.signers)) > s.Faults() || bits.OnesCount64(voters) > 2*s.Faults()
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

// leadsTo reports whether a checked path passes through the seat's cohort, or enough of its
// voters have signed later links or named the goal. One of those keeps this rule too.
func (s *seat) leadsTo(goal *Cohort, path []wire.Link) bool {
	var voters uint64
	for i, named := range s.named {
		if named == goal.ID {
			voters |= 1 << i
		}
	}
	for i := len(path) - 1; i >= 0 && path[i].Cohort.Epoch >= s.Epoch && !s.enough(voters); i-- {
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
	return s.enough(voters)
}

// binds reports whether a path to goal must follow the seat: goal is later, and the seat is the
// owner's last in some part of its arc. The epochs of a split's two halves do not compare.
func (d *Directory) binds(s *seat, goal *Cohort) bool {
	if !s.Arc.Overlaps(goal.Arc.Arc) || s.ID == goal.ID || s.Generation != goal.Generation || s.Outranks(goal) || Retired(d.trust, s.Cohort) {
		return false
	}
	return !slices.ContainsFunc(d.seats, func(later *seat) bool {
		return later.Outranks(s.Cohort) && (later.Arc.Covers(s.Arc.Arc) || later.Arc.Covers(goal.Arc.Arc))
	})
}

// traces reports whether a goal is shown to follow every seat that binds it.
// root is the cohort that the path was checked from, if that had been learnt itself.
func (d *Directory) traces(goal *Cohort, root *Proved, path []wire.Link) bool {
	return !slices.ContainsFunc(d.seats, func(s *seat) bool {
		rooted := root.Traced() && (root.ID == s.ID || root.Outranks(s.Cohort))
		return d.binds(s, goal) && !rooted && !s.leadsTo(goal, path)
	})
}

// Traced reports whether p is known, by a lineage that goes round no seat.
func (p *Proved) Traced() bool { return p != nil && !p.untraced && !p.bridged }
