package client

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// settle holds a call back while one of this client's writes of unknown outcome may yet change its keys. It gives nil, and
// calls nothing, if none may. With an error, done gets the arcs that did not answer.
func (c *Client) settle(id wire.ID, checks []wire.Check, ops []wire.Op, timeout time.Duration, done func(*Error, []courier.Progress)) (cancel func()) {
	var timer host.Timer
	wait := c.driver.Settle(id, checks, ops, func(why *wire.Refusal) {
		if timer.Stop(); why != nil {
			done(refused(why), nil)
		} else {
			done(nil, nil)
		}
	})
	if wait == nil {
		return nil
	}
	timer = c.host.After(timeout, func() {
		const cause = "nothing was sent, since an earlier write of unknown outcome may still apply, and could not be withdrawn"
		err, silent := Errorf(CodeUnavailable, cause), wait.Silent()
		if wait.Cancel(); len(silent) > 0 {
			err = stuck(CodeUnavailable, silent[0])
			err.Message += " (" + cause + ")"
		}
		done(err, silent)
	})
	return func() {
		timer.Stop()
		wait.Cancel()
	}
}

// afterEarlierWrites begins a page or a pin, with the time that is left once it is settled.
func afterEarlierWrites[T any](c *Client, op wire.Op, timeout time.Duration, done func(T, error), begin func(time.Duration) func()) (cancel func()) {
	deadline := c.host.Elapsed() + timeout
	var stop func()
	stop = c.settle(wire.ID{}, nil, []wire.Op{op}, timeout, func(err *Error, _ []courier.Progress) {
		if err != nil {
			stop = later(c, done, c.explain(err))
		} else {
			stop = begin(deadline - c.host.Elapsed())
		}
	})
	if stop == nil {
		return begin(timeout)
	}
	return func() { stop() }
}

// admit sends the request once it is settled, and its arcs have room.
func (r *request) admit() {
	r.abandon = r.client.settle(r.wireID, r.checks, r.ops, r.left(), func(err *Error, silent []courier.Progress) {
		if r.abandon = nil; err == nil {
			r.sendIfRoom()
			return
		}
		if len(silent) > 0 {
			r.timedOut(silent[0])
		}
		r.fail(err)
	})
	if r.abandon == nil {
		r.sendIfRoom()
	}
}
