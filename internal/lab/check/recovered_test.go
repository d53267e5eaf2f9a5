package check

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
)

// Two of four voters die at 10 s, and the arc has another cohort at 100 s.
func TestARecoveryStartsItsArcsClockAgain(t *testing.T) {
	recovers := func(s *story, generation uint32) {
		for _, sample := range s.Samples {
			if len(sample.Arcs) > 0 && sample.Arcs[0].Epoch > 0 {
				sample.Arcs[0].Generation = generation
			}
		}
	}
	returns := func(generation uint32, refilled int) func(*story) {
		return func(s *story) {
			s.strike(10, plan.Kill, 0, 1)
			s.reign(0, 100, 0, 0, 1, 2, 3)
			s.reign(100, refilled, 1, 2, 3)
			s.reign(refilled, 250, 2, 2, 3, 4, 5)
			recovers(s, generation)
		}
	}
	stuck := func(s *story) { // it lost only one voter, so it could have replaced that by itself
		s.strike(10, plan.Kill, 0)
		s.reign(0, 100, 0, 0, 1, 2, 3)
		s.reign(100, 250, 1, 1, 2, 3, 4)
		recovers(s, 1)
	}
	judge(t, "settles",
		tale{"it was late already, with a super-majority", Broken, stuck},
		tale{"it had a super-majority, and was not late yet", Broken, func(s *story) {
			s.strike(10, plan.Kill, 0)
			s.reign(0, 60, 0, 0, 1, 2, 3)
			s.reign(60, 100, 1, 1, 2, 3)
			s.reign(100, 250, 2, 1, 2, 3, 4)
			recovers(s, 1)
		}},
		tale{"its seats are filled within a minute of that", Held, returns(1, 150)},
		tale{"they are filled later", Broken, returns(1, 170)},
		tale{"it was no recovery", Broken, returns(0, 150)},
	)
}
