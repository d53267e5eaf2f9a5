package steward

import (
	"errors"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A recovery needs only f + 1 survivors, so one cohort has room for two that share none. Survivors cannot
// keep both from serving, but stewards can: a majority of the council signs each, so somebody signs both.
// She then demands survivors that show the first never to have begun.

// ErrRival refuses a recovery that may replace another.
var ErrRival = errors.New("another recovery of this arc may be serving, and what it has saved would be lost. " +
	"Start its survivors, or reach them with --via, and run `ringcohort recover` again. If they are gone for good, add --accept-loss")

// rivalsAt lists the cohorts with which this steward has signed to begin a generation of an arc.
func (s *Steward) rivalsAt(arc ring.Arc, generation uint32) (rivals []wire.Cohort) {
	for _, r := range s.known.Revived {
		if r.Arc.Overlaps(arc) && r.Generation == generation {
			rivals = append(rivals, r.Cohort)
		}
	}
	return rivals
}

func (s *Steward) addRivals(r *Revival) {
	for _, rival := range s.rivalsAt(r.Revived.Arc.Arc, r.Revived.Generation) {
		same := func(c wire.Cohort) bool { return c.Hash() == rival.Hash() }
		if !same(r.Revived) && !slices.ContainsFunc(r.Rivals, same) {
			r.Rivals = append(r.Rivals, rival)
		}
	}
}

func isMajority(council *wire.Council) bool { return 2*int(council.Threshold) > len(council.Stewards) }

// signersOf is the council, with the number that must sign a draft.
func signersOf(council *wire.Council, draft *Draft) *wire.Council {
	if draft.Revival == nil || draft.Revival.Minority || isMajority(council) {
		return council
	}
	raised := *council
	raised.Threshold = uint8(min(len(council.Stewards)/2+1, math.MaxUint8))
	return &raised
}

// RecoversAlone reports whether one signature completes a recovery.
func (s *Steward) RecoversAlone(acceptLoss bool) bool {
	return s.SignsAlone() && (acceptLoss || isMajority(s.trust.Council()))
}
