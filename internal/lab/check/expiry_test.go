package check

import (
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
)

func TestExpiry(t *testing.T) {
	lease := func(s *story) { s.do(0, 1, put(x, 1, 10)).Steps[0].TTL = 9 * time.Second }
	judge(t, "linearizable",
		tale{"as early as it may", Held, func(s *story) { lease(s); s.do(3, 4, got(x, 0, 0)) }},
		tale{"too early", Broken, func(s *story) { lease(s); s.do(2, 3, got(x, 0, 0)) }},
		tale{"it comes back", Broken, func(s *story) { lease(s); s.do(5, 6, got(x, 0, 0)); s.do(7, 8, got(x, 1, 10)) }},
		tale{"it takes the next value along", Broken, func(s *story) {
			lease(s)
			s.do(2, 9, put(x, 2, 20))
			s.do(3, 4, got(x, 2, 20))
			s.do(7, 8, got(x, 0, 0))
		}},
		tale{"a lock is taken over", Held, func(s *story) { lease(s); s.do(8, 9, put(x, 2, 20)).ifVersion(x, 0) }},
		tale{"a lock is stolen", Broken, func(s *story) { lease(s); s.do(2, 3, put(x, 2, 20)).ifVersion(x, 0) }},
	)
	judge(t, "saved_writes",
		tale{"a value has expired", Held, func(s *story) { s.do(-2, -1, put(x, 2, 5)); lease(s); s.final(got(x, 0, 0)) }},
		tale{"an expiry does not excuse the loss of the next value", Broken, func(s *story) {
			lease(s)
			s.do(10, 11, got(x, 0, 0))
			s.do(12, 13, put(x, 2, 20))
			s.final(got(x, 0, 0))
		}},
	)
	after := func(seen action) func(*story) {
		return func(s *story) {
			lease(s)
			s.do(5, 6, got(x, 0, 0))
			s.do(7, 8, put(y, 2, 20))
			s.do(2, 9, seen, got(y, 2, 20))
		}
	}
	judge(t, "strictly_serializable",
		tale{"a read sees an expiry and what followed it", Held, after(got(x, 0, 0))},
		tale{"a read sees only what followed it", Broken, after(got(x, 1, 10))},
	)
}

func TestKeysExpire(t *testing.T) {
	read := func(at float64, found action) func(*story) {
		return func(s *story) {
			s.reign(0, 100, 0, 0, 1, 2, 3)
			s.do(0, 1, put(x, 1, 10)).Steps[0].TTL = 9 * time.Second
			s.do(at, at+1, found)
		}
	}
	late := read(16, got(x, 1, 10))
	lie := func(s *story) { s.Events = []plan.Event{{Action: plan.Lie, Behaviour: "hasten"}} }
	steps := func(peer int) func(*story) {
		return func(s *story) {
			late(s)
			s.Events = []plan.Event{{Action: plan.StepClock, Peer: peer, By: -time.Minute}}
		}
	}
	judge(t, "keys_expire",
		tale{"gone", Held, read(16, got(x, 0, 0))},
		tale{"there 5 s after its end", Unchecked, read(15, got(x, 1, 10))},
		tale{"there 6 s after it", Broken, late},
		tale{"a voter's clock is wrong", Unchecked, steps(0)},
		tale{"a stranger's is", Broken, steps(7)},
		tale{"a voter lies", Unchecked, func(s *story) { late(s); lie(s) }},
		tale{"later than any liar can make it", Broken, func(s *story) { read(731, got(x, 1, 10))(s); lie(s) }},
	)
}
