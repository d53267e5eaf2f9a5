package courier

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ShownTime is a time that a cohort has certified, and that came with its proof. A liar may show an old one,
// so it is only a lower bound. It shows no era.
type ShownTime struct {
	// Time is 0 if there is none. At is the host's Elapsed when it came.
	Time wire.Time
	At   time.Duration
	// Asked is whether a holder has had its chance to show one.
	Asked bool
}

// ShownTime is that of the newest cohort known at a position.
func (c *Courier) ShownTime(at ring.Position) ShownTime {
	if cohort := c.directory.At(at); cohort != nil {
		return c.routeTo(cohort).shown
	}
	return ShownTime{}
}

// AskTime has a holder show its time, and calls done then, or after one round trip's wait.
func (c *Courier) AskTime(at ring.Position, done func(Delivery)) *Errand {
	e := c.Locate(at, true, done)
	c.host.After(c.patience(kindLocate, host.Pace{}), func() { e.finish(Delivery{}) })
	return e
}

// takeTime ignores an empty block or an ending. Those run nothing, so the arc might never void their time.
func (r *route) takeTime(m *wire.Located) {
	defer r.endAsking()
	r.shown.Asked = r.shown.Asked || m.Holds
	if m.Time == nil {
		return
	}
	c, commit := r.courier, m.Time.Vote.Commit
	later := commit != nil && commit.ResultCount > 0 && len(commit.Next) == 0 && commit.Time > r.shown.Time
	// One that follows no read may be of another history, and must not take the place of what the client knows.
	wanted := (c.asking[r] || c.client && r.seen.Height == 0) && m.Time.Vote.Committed() > r.seen.Committed.Height
	if !later && !wanted || r.cohort.CheckCert(c.trust, m.Time) != nil {
		return
	}
	if wanted {
		r.sawCommit(&m.Time.Vote)
	}
	if later {
		r.shown.Time, r.shown.At = commit.Time, c.host.Elapsed()
	}
}
