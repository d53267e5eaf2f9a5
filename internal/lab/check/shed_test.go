package check

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func TestAPeerThatShedAnArcAndLostItsDiskIsANewcomer(t *testing.T) {
	thereAndBack := func(wiped int, at float64) func(*story) {
		return func(s *story) {
			s.reign(0, 20, 0, 0, 1, 2, 3)
			s.reign(20, 40, 1, 1, 2, 3, 4)
			s.reign(40, 60, 2, 0, 1, 2, 3)
			s.strike(5, plan.Kill, 6)
			s.strike(at, plan.Wipe, wiped)
		}
	}
	judge(t, "no_bouncing",
		tale{"it is wiped after the drop", Held, thereAndBack(0, 30)},
		tale{"it was wiped before", Broken, thereAndBack(0, 10)},
		tale{"it is wiped after the return", Broken, thereAndBack(0, 50)},
		tale{"another is wiped", Broken, thereAndBack(7, 30)},
	)

	neverInvited := func(wipedAt float64) func(*story) {
		return latecomer(400, 400, func(s *story) {
			s.reign(150, 300, 1, 1, 2, 3, 5)
			s.strike(wipedAt, plan.Wipe, 4)
			s.amend(4, 0, func(sample *record.Sample) {
				if sample.At < seconds(8) {
					sample.Arcs = []record.Holding{{Cohort: s.Samples[0].Arcs[0].Cohort, Role: "standby"}}
				}
				if seconds(5) <= sample.At && sample.At < seconds(100) {
					sample.Reach = 0
				}
			})
		})
	}
	judge(t, "settles",
		tale{"it is wiped after it shed the arc", Broken, neverInvited(50)},
		tale{"it was wiped before", Held, neverInvited(1)},
	)
}

// Peer 4 stood by until 8 s, having withdrawn its offer at 5 s. Voter 1 dies at 200 s, and the farther peer 6 takes its seat.
func TestAPeerThatShedAnArcIsExcusedOnlyUntilAVoterIsLost(t *testing.T) {
	shed := func(held record.Holding, offersAgain float64, more ...func(*story)) func(*story) {
		return latecomer(400, 400, func(s *story) {
			s.reign(150, 230, 1, 1, 2, 3, 5)
			s.strike(200, plan.Kill, 1)
			s.reign(230, 360, 2, 2, 3, 5, 6)
			held.Cohort, held.Role = s.Samples[0].Arcs[0].Cohort, "standby"
			s.amend(4, 0, func(sample *record.Sample) {
				if sample.At < seconds(8) {
					sample.Arcs = []record.Holding{held}
				}
				if seconds(5) <= sample.At && sample.At < seconds(offersAgain) {
					sample.Reach = 0
				}
			})
			for _, tell := range more {
				tell(s)
			}
		})
	}
	judge(t, "settles",
		tale{"it is not called back", Broken, shed(record.Holding{}, 100)},
		tale{"it is", Held, shed(record.Holding{}, 100, func(s *story) { copiesLate(s, 231, 300) })},
		tale{"it offers only after the loss", Held, shed(record.Holding{}, 240)},
		tale{"it had copied nothing", Broken, shed(record.Holding{Copying: true}, 240)},
	)
}

func TestAReturnIsABounceThoughThePeerWasAwayBeforeItShedTheArc(t *testing.T) {
	thereAndBack := func(reach float64) func(*story) {
		return func(s *story) {
			s.reign(0, 20, 0, 0, 1, 2, 3)
			s.reign(20, 40, 1, 1, 2, 3, 4)
			s.reign(40, 60, 2, 0, 1, 2, 3)
			s.strike(5, plan.Kill, 0)
			s.strike(8, plan.Start, 0)
			s.amend(0, 10, func(sample *record.Sample) { sample.Reach = reach })
			s.amend(0, 30, func(sample *record.Sample) { sample.Reach = 1 })
		}
	}
	judge(t, "no_bouncing", tale{"it withdrew its offer", Broken, thereAndBack(0)}, tale{"it did not", Held, thereAndBack(1)})
}
