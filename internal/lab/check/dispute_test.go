package check

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func TestAPauseExcusesOnlyTheDisputeThatItCauses(t *testing.T) {
	// Peer 1 coordinates, but peer 3 names peer 2 from 100 s until some time.
	differs := func(until float64, paused ...int) func(*story) {
		return func(s *story) {
			replaced(50, 1, 2, 3, 4)(s)
			s.amend(3, 100, func(sample *record.Sample) {
				if sample.At < seconds(until) {
					sample.Arcs[0].Coordinator = s.Peers[2].ID
				}
			})
			for _, peer := range paused {
				s.Pauses = append(s.Pauses, record.Pause{Peer: peer, From: seconds(99), To: seconds(103)})
			}
		}
	}
	judge(t, "settles",
		tale{"two rounds, and nobody paused", Broken, differs(102)},
		tale{"the coordinator paused", Held, differs(105, 1)},
		tale{"the voter that differs paused", Held, differs(105, 3)},
		tale{"another voter paused", Broken, differs(105, 4)},
		tale{"it outlasts the pause", Broken, differs(108, 1, 3)},
		tale{"the voters change late", Broken, func(s *story) {
			replaced(100, 1, 2, 3, 4)(s)
			s.Pauses = []record.Pause{{Peer: 1, From: seconds(60), To: seconds(103)}}
		}},
	)
}

func TestBriefPausesExcuseNoLastingDispute(t *testing.T) {
	// Peer 1 pauses every 2 s, and names itself in the first seconds of every twelve.
	dissents := func(ofTwelve, epochSeconds int) func(*story) {
		return func(s *story) {
			s.strike(10, plan.Kill, 7)
			for at := 0; at < 250; at += epochSeconds {
				s.reign(at, at+epochSeconds, uint64(at/epochSeconds), 0, 1, 2, 3)
			}
			s.amend(1, 0, func(sample *record.Sample) {
				if int(sample.At.Seconds())%12 < ofTwelve {
					sample.Arcs[0].Coordinator = s.Peers[1].ID
				}
			})
			for at := 0.0; at < 250; at += 2 {
				s.Pauses = append(s.Pauses, record.Pause{Peer: 1, From: seconds(at), To: seconds(at + 0.1)})
			}
		}
	}
	judge(t, "settles",
		tale{"a voter that often pauses names itself throughout", Broken, dissents(12, 250)},
		tale{"it agrees now and then", Broken, dissents(11, 250)},
		tale{"the standbys keep changing", Broken, dissents(12, 5)},
		tale{"it mostly agrees", Held, dissents(3, 250)},
	)
}
