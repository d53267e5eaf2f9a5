package steward

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
)

// A write-off revokes voters that are gone for good, so that their arc can be recovered without them. It cannot
// stop an arc, as another revocation can, since it names only peers that do not answer. It is checked for that instead.

// noteMissing records what a cohort's count has shown of the peers to be written off.
func (c *census) noteMissing(cohort *lineage.Proved, count *revival.Canvass) {
	for _, key := range c.writeOff {
		c.answers[key] = c.answers[key] || count.Answered(key)
		c.missed[key] = c.missed[key] || count.Concerns(key) && slices.Contains(c.silent, cohort.Arc.Arc)
	}
}

func (c *census) checkMissing() error {
	for _, key := range c.writeOff {
		switch {
		case c.answers[key]:
			return fmt.Errorf("peer %.8s answers, so it is not missing: run `ringcohort recover` again. "+
				"If it will not halt, use `ringcohort revoke --accept-outage`", key)
		case !c.missed[key]:
			return fmt.Errorf("%.8s has no seat in an arc that is out and has a holder running: "+
				"name the voters that `ringcohort recover --accept-loss` lists, or use `ringcohort revoke`", key)
		}
	}
	return nil
}

// checkWriteOff keeps other changes from passing under a write-off's checks.
func (c Changes) checkWriteOff() error {
	switch {
	case !c.WriteOff:
	case len(c.End)+len(c.Dismiss)+len(c.Clients) > 0 || c.Council != nil:
		return errors.New("a write-off may only revoke voters: draft a new one")
	case len(c.Revoke) == 0:
		return errors.New("these voters are revoked already: run `ringcohort recover` again")
	}
	return nil
}

// WritesOff reports whether the checkpoint that Publish has to hand on is a write-off.
func (s *Steward) WritesOff() bool { return s.known.Unpublished != nil && s.known.Unpublished.WriteOff }
