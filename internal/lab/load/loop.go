package load

import (
	"context"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
)

// Loop is a Clock in real time, which runs one Load's calls one at a time.
type Loop struct {
	// Zero is when the traffic starts.
	Zero time.Time
	// CPU, if set, is all that the process has used. Without it, no lateness is put down to the machine.
	CPU func() time.Duration

	mu     sync.Mutex
	stalls *stallWatch
}

// Run calls act when nothing else of the loop's is running. Start, Done and Close belong in it.
func (l *Loop) Run(act func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	act()
}

// Elapsed implements Clock.
func (l *Loop) Elapsed() time.Duration { return time.Since(l.Zero) }

// After implements Clock.
func (l *Loop) After(wait time.Duration, fire func()) host.Timer {
	t := &realTimer{}
	t.timer = time.AfterFunc(wait, func() {
		l.Run(func() {
			if !t.stopped {
				fire()
			}
		})
	})
	return t
}

type realTimer struct {
	timer   *time.Timer
	stopped bool
}

func (t *realTimer) Stop() {
	t.stopped = true
	t.timer.Stop()
}

// Client adapts a blocking client's Do, giving each request a goroutine.
func (l *Loop) Client(do func(context.Context, client.Txn) (client.Reply, error)) Client {
	return blocking{l, do}
}

type blocking struct {
	loop *Loop
	do   func(context.Context, client.Txn) (client.Reply, error)
}

func (b blocking) Do(txn client.Txn, timeout time.Duration, done func(client.Reply, error)) func() {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	go func() {
		defer cancel()
		reply, err := b.do(ctx, txn)
		b.loop.Run(func() { done(reply, err) })
	}()
	return cancel
}
