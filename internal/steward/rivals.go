package steward

import (
	"errors"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Survivors remember the recoveries that were drafted from them (package revival). Stewards remember too, which still helps
// where survivors lie, or were written off: a majority of the council signs each recovery, so somebody signs both.

// ErrRival refuses a recovery that may replace another.
var ErrRival = errors.New("another recovery of this arc may be serving, and what it has saved would be lost. Finish that one, " +
	"or start its survivors, reach them with --via, and run `ringcohort recover` again. If they are gone for good, add --accept-loss")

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
	r.Rivals = revival.Without(slices.Concat(r.Rivals, s.rivalsAt(r.Revived.Arc.Arc, r.Revived.Generation)), r.Revived.Hash())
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
