package check

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func TestServesSeesPartialStalls(t *testing.T) {
	// answers has one read in so many answered, and the others be of some key.
	answers := func(oneIn int, refused record.Key) func(*story) {
		return func(s *story) {
			s.reign(0, 100, 0, 0, 1, 2, 3)
			for i := range 60 {
				if at := float64(i); i%oneIn == 0 {
					s.do(at, at+1, got(x, 0, 0))
				} else {
					s.do(at, at+1, got(refused, 0, 0)).ends(record.Unavailable)
				}
			}
		}
	}
	judge(t, "serves",
		tale{"one answer in five", Broken, answers(5, x)},
		tale{"one in four", Held, answers(4, x)},
		tale{"one in five, with no super-majority", Held, func(s *story) { answers(5, x)(s); s.strike(10, plan.Kill, 0, 1) }},
		tale{"one key is never answered", Broken, answers(2, y)},
	)
}
