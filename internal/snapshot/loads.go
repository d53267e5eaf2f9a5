package snapshot

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Load is what an app uses in one arc, and what some keys would take there.
type Load struct {
	client.ArcUsage
	KeyBytes int64
}

// Loads has every arc's, in the ring's order. It fails if any arc does not answer.
func Loads(ctx context.Context, c Client, keys []string, bytesOf func(key string) int64) ([]Load, error) {
	loads, err := usages(ctx, c.source())
	if err != nil {
		return nil, err
	}
	return loads, Place(ctx, c, loads, keys, func(key string, arc int) { loads[arc].KeyBytes += bytesOf(key) })
}

// Place tells which of the arcs that Loads gave has each key.
func Place(ctx context.Context, c Client, loads []Load, keys []string, visit func(key string, arc int)) error {
	const keysAtOnce = 4096 // more would hold the client's loop up
	s := c.source()
	for some := range slices.Chunk(keys, keysAtOnce) {
		positions, err := call(ctx, s, func(_ time.Duration, done func([]ring.Position, error)) func() { return s.core.Positions(some, done) })
		if err != nil {
			return err
		}
		for i, at := range positions {
			visit(some[i], sort.Search(len(loads), func(j int) bool { return loads[j].Arc.Last() >= at }))
		}
	}
	return nil
}

func usages(ctx context.Context, s Source) (loads []Load, err error) {
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	slots := make(chan struct{}, lookupsAtOnce)
	var cover func(ring.Arc)
	cover = func(span ring.Arc) {
		asking.Go(func() error {
			slots <- struct{}{}
			usage, err := call(ctx, s, func(timeout time.Duration, done func(client.ArcUsage, error)) func() {
				return s.core.UsageAt(span.Start, timeout, done)
			})
			if <-slots; err != nil {
				return err
			}
			for ; span.Depth < usage.Arc.Depth; span = span.Halves()[0] {
				cover(span.Halves()[1])
			}
			mu.Lock()
			defer mu.Unlock()
			usage.Arc = span // it is narrower if the answer is from before a split
			loads = append(loads, Load{ArcUsage: usage})
			return nil
		})
	}
	cover(ring.Arc{})
	err = asking.Wait()
	sort.Slice(loads, func(i, j int) bool { return loads[i].Arc.Start < loads[j].Arc.Start })
	return loads, err
}
