package lineage

import (
	"errors"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// More than f voters can certify anything, so a certificate is believed only about their own arc.

// checkHeir checks that next is a cohort which c may hand over to.
func (c *Cohort) checkHeir(next *wire.Cohort) error {
	switch {
	case !next.Arc.Valid() || !c.Arc.Covers(next.Arc.Arc) || next.Arc.Depth > c.Arc.Depth+1 || next.Generation != c.Generation:
		return errors.New("a cohort hands over what is not its own")
	case next.Previous != c.ID || next.Epoch != c.Epoch+1 || next.Epoch == 0 || next.Rules < c.Rules:
		return errors.New("a cohort hands over to one that does not follow it")
	}
	return nil
}

// CheckHeirs checks that the cohorts which an ending block names take over c's arc, whole or in halves,
// and claim no more than its bytes.
func (c *Cohort) CheckHeirs(next []wire.Cohort, bytes uint64) error {
	halves := c.Arc.Halves()
	whole := len(next) == 1 && next[0].Arc == c.Arc
	split := len(next) == 2 && next[0].Arc.Arc == halves[0] && next[1].Arc.Arc == halves[1]
	if !whole && !split {
		return errors.New("the next cohorts do not cover the arc")
	}
	for i := range next {
		if _, err := NewCohort(next[i]); err != nil {
			return err
		}
		if err := c.checkHeir(&next[i]); err != nil {
			return err
		}
		if next[i].Start.Bytes > bytes {
			return errors.New("the next cohorts are larger than the arc")
		}
		bytes -= next[i].Start.Bytes
	}
	return nil
}

// Outgoing is p's cohort with the voters that handed over to it in the seats. It is only for asking those about the state
// that p starts with. It is nil if there are none, or if a checkpoint has retired their keys.
func (p *Proved) Outgoing(t *identity.Trust) *Cohort {
	if len(p.Links) == 0 {
		return nil
	}
	last := lastOf(p.Links)
	if last.IsBridge() || last.End.Vote.Cohort != p.Previous || Retired(t, &Cohort{Cohort: last.Cohort}) {
		return nil
	}
	outgoing := &Cohort{Cohort: p.Cohort.Cohort, ID: p.ID}
	outgoing.Voters, outgoing.Standbys = last.Cohort.Voters, nil
	return outgoing
}
