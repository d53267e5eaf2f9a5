package check

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func TestWatchesKeepUp(t *testing.T) {
	// waits has a watch hold version 10 from 5 s on. The key changes by 21 s.
	waits := func(s *story, until float64) *call {
		s.reign(0, 100, 0, 0, 1, 2, 3)
		s.do(0, 1, put(x, 1, 10))
		s.do(20, 21, put(x, 2, 20))
		wait := s.do(5, until, got(x, 2, 20))
		wait.Phase, wait.Told, wait.ToldVersion = record.Watched, true, 10
		return wait
	}
	judge(t, "watches_keep_up",
		tale{"news in 30 s", Held, func(s *story) { waits(s, 51) }},
		tale{"news in 31 s", Broken, func(s *story) { waits(s, 52) }},
		tale{"silent to its end", Broken, func(s *story) { waits(s, 90).ends(record.Abandoned) }},
		tale{"the write may never have landed", Held, func(s *story) { waits(s, 90).ends(record.Abandoned); s.calls[1].ends(record.Unknown) }},
		tale{"not even a first state", Broken, func(s *story) { waits(s, 40).ends(record.Abandoned).Told = false }},
		tale{"its arc is out", Unchecked, func(s *story) { waits(s, 90); s.strike(22, plan.Kill, 0, 1) }},
		tale{"its arc has long been back", Broken, func(s *story) { waits(s, 90); s.strike(22, plan.Kill, 0, 1); s.strike(50, plan.Start, 0) }},
	)
}
