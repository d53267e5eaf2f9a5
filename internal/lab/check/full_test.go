package check

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func TestFullIsTrue(t *testing.T) {
	refused := func(s *story) {
		s.reign(0, 200, 0, 0, 1, 2, 3)
		s.do(100, 101, put(x, 1, 10)).ends(record.Full)
	}
	budgets := func(bytes uint64, peers ...int) func(*story) {
		return func(s *story) {
			refused(s)
			for _, peer := range peers {
				s.Events = append(s.Events, plan.Event{At: seconds(10), Action: plan.SetCapacity, Peer: peer, Capacity: bytes})
			}
		}
	}
	judge(t, "full_is_true",
		tale{"all have room", Broken, refused},
		tale{"f+1 budgets are used", Held, budgets(1000, 0, 1)},
		tale{"f are", Broken, budgets(1000, 0)},
		tale{"they are half used", Broken, budgets(2000, 0, 1)},
		tale{"f+1 disks are full", Held, func(s *story) { refused(s); s.strike(10, plan.FillDisk, 0, 1) }},
		tale{"they were freed long ago", Broken, func(s *story) { refused(s); s.strike(10, plan.FillDisk, 0, 1); s.strike(30, plan.FreeDisk, 0, 1) }},
		tale{"they are not the voters'", Broken, func(s *story) { refused(s); s.strike(10, plan.FillDisk, 4, 5) }},
	)
}
