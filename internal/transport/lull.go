package transport

import (
	"context"
)

// A connection's handshake costs as much as fifty packets, and runs beside the loop. Callers dial when packets go unanswered, so on
// a machine that is short of time handshakes would take it from the packets, and bring more. See journal/slow-is-not-dead.md.

// lull is how soon a loop that keeps up takes an event.
const lull = backlogAfter

// awaitLull lets one handshake begin each time that the loop shows that it keeps up. A caller that is kept waiting times out, as if nobody were there.
func (l *Loop) awaitLull(ctx context.Context) error {
	if err := l.doorstep.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.doorstep.Release(1)
	for ctx.Err() == nil {
		asked := l.Elapsed()
		if onLoop(ctx, l, func() bool { return l.Elapsed()-asked < lull }) {
			return nil
		}
	}
	return ctx.Err()
}
