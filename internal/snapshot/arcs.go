package snapshot

import (
	"context"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
)

const lookupsAtOnce = 32

// Locator gives a function that tells where keys lie. Any goroutine may call it. With no Client, all keys lie at 0.
func Locator(c Client) func(key string) ring.Position {
	if c == nil {
		return func(string) ring.Position { return 0 }
	}
	return c.source().core.NewLocator()
}

// ArcAt finds the arc that holds a position now.
func ArcAt(ctx context.Context, c Client, at ring.Position) (ring.Arc, error) {
	return c.source().arcAt(ctx, at)
}

func (s Source) arcAt(ctx context.Context, at ring.Position) (ring.Arc, error) {
	return call(ctx, s, func(timeout time.Duration, done func(ring.Arc, error)) func() { return s.core.ArcAt(at, timeout, done) })
}
