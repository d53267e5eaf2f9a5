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

func (r *route) takeTime(m *wire.Located) {
	r.shown.Asked = r.shown.Asked || m.Holds
	if m.Time != nil {
		r.takeShown(m.Time)
	}
}

func (r *route) takeShown(cert *wire.Cert) {
	c := r.courier
	later := cert.Vote.RunTime() > r.shown.Time
	// It may be of another history, and must not take the place of what the client knows.
	wanted := c.client && r.seen.Height == 0 && cert.Vote.Committed() > r.seen.Committed.Height
	if !later && !wanted || r.cohort.CheckCert(c.trust, cert) != nil {
		return
	}
	if wanted {
		r.sawCommit(&cert.Vote)
	}
	if later {
		r.shown.Time, r.shown.At = cert.Vote.RunTime(), c.host.Elapsed()
	}
}
