package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// allowance is an arc's right to one hurried change of voters. Any change of voters spends it, and
// only a member's dropping out afterwards renews it.
type allowance struct {
	// seated is when the voters last changed.
	seated time.Duration
	spent  bool
	// leftOver are the members that were already unfit then.
	leftOver []wire.Key
}

// noteDropout takes in that a member has been absent or unfit since some time. What is found just
// after a change may have happened before it.
func (a *allowance) noteDropout(id wire.Key, since time.Duration) {
	switch {
	case !a.spent || slices.Contains(a.leftOver, id):
	case since <= a.seated+firstLook:
		a.leftOver = append(a.leftOver, id)
	default:
		a.spent = false
	}
}

func sameVoters(a, b []wire.Member) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(m wire.Member) bool { return !has(b, m.ID) })
}
