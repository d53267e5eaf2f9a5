package revival

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Of two recoveries of one cohort, the ring keeps one. Stewards can forget that they made the first, so its survivors
// remember it: each stores the drafted cohort, and in the same step testifies to all that it has stored.
//
//   - Every recovery is stored by so many voters that the rest, but for those written off, are no majority (fence.go).
//   - One that keeps every saved write has the testimony of a majority with their disks, so it knows of every earlier draft.
//   - It shares so many voters with each of those that neither can have a super-majority while the other has.
//
// models/recovery.pml checks this. A majority alone is not enough, since survivors that miss the first checkpoint count again.

// spareOverMajority is how many of some voters a majority could do without. Below 0, it is how many more it takes.
func spareOverMajority(cohort *wire.Cohort, among func(wire.Key) bool) int {
	spare := countVoters(cohort, among) - len(cohort.Voters)/2 - 1
	if excessOverMinority(cohort, among) > 0 {
		return max(spare, 0)
	}
	return spare
}

func countVoters(cohort *wire.Cohort, among func(wire.Key) bool) (count int) {
	for _, voter := range cohort.Voters {
		if among(voter.ID) {
			count++
		}
	}
	return count
}

// mayHide is how many witnesses may hide an earlier draft. That may be of a cohort to which the arc was being handed.
func mayHide(lost *lineage.Cohort, next []wire.Cohort, witnesses []wire.Key) int {
	spare := math.MaxInt
	for _, cohort := range append([]wire.Cohort{lost.Cohort}, next...) {
		spare = min(spare, spareOverMajority(&cohort, func(voter wire.Key) bool { return slices.Contains(witnesses, voter) }))
	}
	return spare
}

// Beside lowers Bears for the cohorts of other recoveries of the lost cohort, which may have been completed, or may yet be.
func (p *Plan) Beside(rivals []wire.Cohort) {
	rivals = Without(rivals, p.Revived.ID)
	bears := bearsBeside(rivals, p.survivors())
	for _, record := range rivals {
		// An honest voter enters one of the two at most, so each of those that they share is absent from the other.
		rival := &lineage.Cohort{Cohort: record}
		shared := countVoters(&record, func(voter wire.Key) bool { return p.Revived.Seat(voter) >= 0 })
		bears = min(bears, shared-rival.Faults()-p.Revived.Faults()-1)
	}
	p.Bears, p.Rivalled = min(p.Bears, bears), p.Rivalled || bears < 0
}

// Without gives each of some cohorts once, but for one.
func Without(cohorts []wire.Cohort, id wire.Hash) []wire.Cohort {
	seen := map[wire.Hash]bool{id: true}
	return slices.DeleteFunc(slices.Clone(cohorts), func(c wire.Cohort) (again bool) {
		id := c.Hash()
		again, seen[id] = seen[id], true
		return again
	})
}

// Weigh lowers Bears by what holders have testified, and refuses a plan that too few have stored. rivals must have
// every other cohort that they name.
func (p *Plan) Weigh(t *identity.Trust, testimony []wire.Testimony, rivals []wire.Cohort) error {
	var stored, witnesses []wire.Key
	for i := range testimony {
		word := &testimony[i]
		if err := p.checkTestimony(t, word, rivals); err != nil {
			return fmt.Errorf("the testimony of %.8s does not hold: %w", word.Holder, err)
		}
		if word.Forked {
			p.Forked, p.Bears = append(p.Forked, word.Holder), min(p.Bears, -1)
		}
		if slices.Contains(word.Stored, p.Revived.ID) {
			if stored = append(stored, word.Holder); !word.Blank {
				witnesses = append(witnesses, word.Holder)
			}
		}
	}
	if p.MayHide = mayHide(p.Lost, p.Tip.Next, witnesses); p.MayHide < 0 {
		p.Bears = min(p.Bears, p.MayHide)
	}
	p.Beside(rivals)
	return checkFenced(t, p.Lost, p.Tip.Next, Without(rivals, p.Revived.ID), func(voter wire.Key) bool { return slices.Contains(stored, voter) })
}

func (p *Plan) checkTestimony(t *identity.Trust, word *wire.Testimony, rivals []wire.Cohort) error {
	if word.Arc != p.Lost.Arc || word.Generation != p.Lost.Generation || !t.Holds(testimonyClaim(t, *word)) {
		return errors.New("its signature is false, or for another arc")
	}
	for _, id := range word.Stored {
		if id != p.Revived.ID && !slices.ContainsFunc(rivals, func(c wire.Cohort) bool { return c.Hash() == id }) {
			return errors.New("it names a recovery that the draft leaves out")
		}
	}
	return nil
}
