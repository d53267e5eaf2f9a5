package snapshot

import (
	"context"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

// Client is whatever embeds a Source, as the Go client does. That adds nothing to its public API.
type Client interface{ source() Source }

// Source is a client's core, and the way onto its loop.
type Source struct {
	core *client.Client
	run  func(context.Context, Request) (any, error)
}

// Request begins on the loop, and gives done its outcome within the timeout.
type Request = func(timeout time.Duration, done func(any, error)) (cancel func())

// NewSource takes a function that runs a request on the core's loop, and waits for it.
func NewSource(core *client.Client, run func(context.Context, Request) (any, error)) Source {
	return Source{core, run}
}

func (s Source) source() Source { return s }

func call[T any](ctx context.Context, s Source, begin func(time.Duration, func(T, error)) func()) (T, error) {
	outcome, err := s.run(ctx, func(timeout time.Duration, done func(any, error)) func() {
		return begin(timeout, func(value T, err error) { done(value, err) })
	})
	value, _ := outcome.(T) // there is none after an interrupt
	return value, err
}
