package snapshot

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// EachArc calls ask once for each arc, with a span that begins with it. ask gives the arc's depth, which shows where others begin.
func EachArc(ctx context.Context, ask func(ctx context.Context, span ring.Arc) (depth uint8, err error)) error {
	asking, ctx := errgroup.WithContext(ctx)
	slots := make(chan struct{}, lookupsAtOnce)
	var cover func(ring.Arc)
	cover = func(span ring.Arc) {
		asking.Go(func() error {
			slots <- struct{}{}
			depth, err := ask(ctx, span)
			for <-slots; err == nil && span.Depth < depth; span = span.Halves()[0] {
				cover(span.Halves()[1])
			}
			return err
		})
	}
	cover(ring.Arc{})
	return asking.Wait()
}

// Usages has what the app uses in every arc, in the ring's order. It fails if any arc does not answer.
func Usages(ctx context.Context, c Client) (all []client.ArcUsage, err error) {
	var mu sync.Mutex
	s := c.source()
	err = EachArc(ctx, func(ctx context.Context, span ring.Arc) (uint8, error) {
		usage, err := call(ctx, s, func(timeout time.Duration, done func(client.ArcUsage, error)) func() {
			return s.core.UsageAt(span.Start, timeout, done)
		})
		usage.Arc = ring.ArcAt(span.Start, max(span.Depth, usage.Arc.Depth)) // the answer may be from before a split
		mu.Lock()
		defer mu.Unlock()
		all = append(all, usage)
		return usage.Arc.Depth, err
	})
	slices.SortFunc(all, func(a, b client.ArcUsage) int { return cmp.Compare(a.Arc.Start, b.Arc.Start) })
	return all, err
}

// Reserve takes one step with the app's reservation, in the first arc of a span. levels may be nil, and count only if the span is that arc.
func Reserve(ctx context.Context, c Client, span ring.Arc, step wire.ReserveStep, run uint64, levels *wire.Levels) (client.Reservation, error) {
	s := c.source()
	random, err := call(ctx, s, func(_ time.Duration, done func(*rand.Rand, error)) func() { return s.core.NewRand(done) })
	if err != nil {
		return client.Reservation{}, err
	}
	arc, err := s.arcAt(ctx, span.Start)
	if err != nil {
		return client.Reservation{}, err
	}
	named, err := namePins(ctx, []ring.Arc{ring.ArcAt(span.Start, max(span.Depth, arc.Depth))}, s.core.App(), random)
	if err != nil {
		return client.Reservation{}, err
	}
	got, err := call(ctx, s, func(timeout time.Duration, done func(client.Reservation, error)) func() {
		return s.core.Reserve(txn.Reserve(named[0].Name, step, run, span.Depth, levels), timeout, done)
	})
	if err == nil && got.Depth > named[0].Arc.Depth { // the name may lie in another part
		return got, client.Errorf(client.CodeUnavailable, "arc %v has just split; retry", named[0].Arc)
	}
	return got, err
}
