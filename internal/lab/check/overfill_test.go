package check

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Voter 3 has room for 1,800 bytes, and gives its seat up at 150 s.
// splitBytes is the size above which a narrow arc splits.
const splitBytes = 2 << 30

func TestOnlyNewDataThatOverfillsAHolderStartsItsArcsClockAgain(t *testing.T) {
	sheds := func(firstChange int, grown float64, bytes uint64) func(*story) {
		return func(s *story) {
			s.Events = append(s.Events, plan.Event{At: seconds(1), Action: plan.SetCapacity, Peer: 3, Capacity: 2000})
			s.strike(10, plan.Kill, 0)
			s.reign(0, firstChange, 0, 0, 1, 2, 3)
			s.reign(firstChange, 150, 1, 1, 2, 3, 4)
			s.reign(150, 250, 2, 1, 2, 4, 5)
			s.amend(3, grown, func(sample *record.Sample) {
				if len(sample.Arcs) > 0 {
					sample.Arcs = []record.Holding{sample.Arcs[0]}
					sample.Arcs[0].Bytes = bytes
				}
			})
			s.amend(3, 145, func(sample *record.Sample) { sample.Reach = 0 })
		}
	}
	judge(t, "settles",
		tale{"it was overfilled", Held, sheds(30, 140, 1801)},
		tale{"it still had room", Broken, sheds(30, 140, 1800)},
		tale{"it was overfilled too long before", Broken, sheds(30, 85, 1801)},
		tale{"the arc was late already", Broken, sheds(100, 140, 1801)},
	)
}

// The arc splits at 150 s, and each half takes its own nearest peers.
func TestOnlyNewDataThatForcesASplitStartsItsArcsClockAgain(t *testing.T) {
	splits := func(grown float64, bytes uint64) func(*story) {
		return func(s *story) {
			s.Events = append(s.Events, plan.Event{At: seconds(1), Action: plan.SetCapacity, Peer: 3, Capacity: 1 << 40})
			s.reign(0, 250, 0, 0, 1, 2, 3)
			for peer := range s.Peers {
				half := 1 - peer%2
				id := wire.Hash{1, byte(half)}
				s.Voters[id] = append(s.Voters[id], s.Peers[peer].ID)
				s.amend(peer, grown, func(sample *record.Sample) {
					if sample.At >= seconds(150) {
						sample.Arcs = []record.Holding{{Arc: ring.Arc{}.Halves()[half], Cohort: id, Epoch: 1, Coordinator: s.Peers[peer%2].ID}}
					} else if len(sample.Arcs) > 0 {
						sample.Arcs[0].Bytes = bytes
					}
				})
			}
		}
	}
	judge(t, "settles",
		tale{"it grew too large", Held, splits(140, splitBytes+1)},
		tale{"it did not", Broken, splits(140, splitBytes)},
		tale{"it did so too long before", Broken, splits(80, splitBytes+1)},
		tale{"it always was", Broken, splits(0, splitBytes+1)},
	)
}
