package revival

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// SignTestimony completes a holder's testimony. All that it names must be on the disk.
func SignTestimony(t *identity.Trust, signer identity.Signer, word *wire.Testimony) {
	word.Signature = signer.Sign(testimonyClaim(t, *word).Digest)
}

func testimonyClaim(t *identity.Trust, word wire.Testimony) identity.Claim {
	claim := identity.Claim{Key: word.Holder, Signature: word.Signature}
	word.Signature = wire.Signature{}
	claim.Digest = t.Digest("testimony", &word)
	return claim
}

func nomineeDigest(t *identity.Trust, cohort *wire.Cohort) wire.Hash {
	return t.Digest("nominee", cohort)
}

// CheckNominee reports whether a steward drafted a cohort. She may have left the council since.
func CheckNominee(t *identity.Trust, nominee *wire.Nominee) bool {
	return slices.ContainsFunc(t.Chain(), func(c wire.SignedCharter) bool {
		return slices.ContainsFunc(c.Charter.Council.Stewards, func(s wire.Steward) bool { return s.Root == nominee.Root })
	}) && t.Holds(identity.Claim{Key: nominee.Root, Digest: nomineeDigest(t, &nominee.Cohort), Signature: nominee.Signature})
}

// Nominate has the members that have halted store a revived cohort.
func (c *Canvass) Nominate(revived *lineage.Cohort) {
	c.own = revived.ID
	c.nominee = &wire.Nominee{Cohort: revived.Cohort, Root: c.root.Key(), Signature: c.root.Sign(nomineeDigest(c.trust, &revived.Cohort))}
	c.alarm.Within(0)
}

// AllStored reports whether every member that was counted has stored the nominee.
func (c *Canvass) AllStored() bool {
	for member, answer := range c.testified {
		if c.canHalt(member) && !slices.Contains(answer.Testimony.Stored, c.own) {
			return false
		}
	}
	return true
}

// noteTestimony keeps a holder's longest, since answers may pass each other.
func (c *Canvass) noteTestimony(m *wire.Nominees) {
	word := &m.Testimony
	old := c.testified[word.Holder]
	switch {
	case word.Asker != c.cue.Asker || word.Arc != c.cue.Arc || word.Generation != c.cue.Generation:
	case !c.lost.Has(word.Holder) && (!word.Forked || !c.isOutsider(word.Holder)):
	case old != nil && len(word.Stored) < len(old.Testimony.Stored):
	case !c.trust.Holds(testimonyClaim(c.trust, *word)):
	case slices.EqualFunc(m.Nominees, word.Stored, func(n wire.Nominee, id wire.Hash) bool { return n.Cohort.Hash() == id && CheckNominee(c.trust, &n) }):
		c.testified[word.Holder] = m
	}
}

// Testimony is each holder's latest, with the cohorts of the other recoveries that it names.
func (c *Canvass) Testimony() (testimony []wire.Testimony, rivals []wire.Cohort) {
	for _, holder := range slices.SortedFunc(maps.Keys(c.testified), func(a, b wire.Key) int { return bytes.Compare(a[:], b[:]) }) {
		testimony = append(testimony, c.testified[holder].Testimony)
		for _, nominee := range c.testified[holder].Nominees {
			rivals = append(rivals, nominee.Cohort)
		}
	}
	return testimony, Without(rivals, c.own)
}
