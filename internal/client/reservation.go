package client

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Reservation is what an arc tells of the app's after a step.
type Reservation struct {
	// Found is the run that had it before the step, or 0.
	Found uint64
	// Level is the bytes that are granted, and Asking whether more have yet to be.
	Level  int64
	Asking bool
	// Depth is the arc's.
	Depth uint8
}

// Reserve sends an op that txn.Reserve has made.
func (c *Client) Reserve(op wire.Op, timeout time.Duration, done func(Reservation, error)) (cancel func()) {
	call := commit.CallNow(c.host)
	call.NewID, call.Restores = true, true
	return c.driver.RunSince(call, host.NewID(c.host), nil, []wire.Op{op}, timeout, func(outcome commit.Outcome) {
		if outcome.Code != commit.Committed {
			done(Reservation{}, c.keylessFailure(outcome))
			return
		}
		got := &outcome.Results[0]
		done(Reservation{got.Version, got.Number, got.More, uint8(got.Item)}, nil)
	})
}

// AsRun has a write apply only while a run has the app's reservation, in the arc of its first op.
func AsRun(t Txn, run uint64) Txn {
	t.run = run
	return t
}
