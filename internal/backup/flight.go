package backup

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternfield/ringcohort"
)

// Requests that share a slow link all take as long as their sum, and would time out together.
const (
	flightBytes = 1 << 20
	workers     = 32
)

// flight works on up to workers keys at once, if they are small. The first error ends its context.
type flight struct {
	*errgroup.Group
	room *semaphore.Weighted
}

func newFlight(ctx context.Context) (flight, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return flight{group, semaphore.NewWeighted(flightBytes)}, ctx
}

// start waits for room for work that moves so many bytes.
func (f flight) start(ctx context.Context, bytes int64, work func() error) {
	share := min(max(bytes, flightBytes/workers), flightBytes)
	if err := f.room.Acquire(ctx, share); err != nil {
		f.Go(func() error { return err })
		return
	}
	f.Go(func() error {
		defer f.room.Release(share)
		return work()
	})
}

func bytesOf(r ringcohort.Result) int64 {
	bytes := len(r.Value)
	for _, item := range r.Items {
		bytes += len(item.Value)
	}
	return int64(bytes)
}
