package check

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// Each of these passes the check that is named after it, so another must see it.
func TestFaultsThatASumOrAReadBackHides(t *testing.T) {
	doubtfulFive := func(left int64) func(*story) {
		return func(s *story) {
			s.accounts()
			s.transfer(0, 1, 1)
			s.transfer(2, 3, 5).ends(record.Unknown)
			s.final(balance(ada, left, 9), balance(bo, 20-left, 9))
		}
	}
	overwritten := func(version uint64, between ...action) func(*story) {
		return func(s *story) {
			s.do(0, 1, put(x, 1, 10))
			s.do(2, 3, put(x, 2, 20))
			for _, a := range between {
				s.do(4, 5, a)
			}
			s.do(6, 7, put(x, 3, version))
			s.final(got(x, 3, version))
		}
	}
	judge(t, "linearizable",
		tale{"a transfer of unknown outcome applied", Held, doubtfulFive(4)},
		tale{"it did not", Held, doubtfulFive(9)},
		tale{"a smaller one applied twice", Broken, doubtfulFive(8)},
		tale{"errors that cancel", Broken, func(s *story) {
			s.accounts()
			s.transfer(0, 1, 1)
			s.final(balance(ada, 12, 9), balance(bo, 8, 9))
		}},
		tale{"overwritten", Held, overwritten(30)},
		tale{"lost, read and overwritten", Broken, overwritten(30, got(x, 1, 10))},
		tale{"lost with its block, and overwritten unread", Broken, overwritten(20)},
	)
}
