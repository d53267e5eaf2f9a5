package backup

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
)

// Requests that share a slow link all take as long as their sum, and would time out together.
const (
	flightBytes = 1 << 20
	workers     = 32
	// A size is only a guess, so work that times out is tried alone, up to triesAlone times.
	triesAlone = 2
	// drainTime lets what was still on its way to the others pass, before the last of those tries.
	drainTime = ringcohort.DefaultTimeout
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

func shareOf(bytes int64) int64 { return min(max(bytes, flightBytes/workers), flightBytes) }

// start waits for room for work that moves about so many bytes. It may be run again if it ends unavailable.
func (f flight) start(ctx context.Context, bytes int64, work func() error) {
	if f.room.Acquire(ctx, shareOf(bytes)) != nil {
		f.Go(func() error { return interrupted(ctx) })
		return
	}
	f.Go(func() error { return f.run(ctx, bytes, work) })
}

// do is start in the caller's goroutine.
func (f flight) do(ctx context.Context, bytes int64, work func() error) error {
	if f.room.Acquire(ctx, shareOf(bytes)) != nil {
		return interrupted(ctx)
	}
	return f.run(ctx, bytes, work)
}

// drain waits until all that was started has been tried once.
func (f flight) drain(ctx context.Context) {
	_ = f.do(ctx, flightBytes, func() error { return nil }) // it fails only as ctx does
}

func (f flight) run(ctx context.Context, bytes int64, work func() error) error {
	err := work()
	f.room.Release(shareOf(bytes))
	if !mayBeCrowded(err) || f.room.Acquire(ctx, flightBytes) != nil {
		return err
	}
	defer f.room.Release(flightBytes)
	for try := 1; ctx.Err() == nil; try++ {
		if err = work(); !mayBeCrowded(err) || try == triesAlone {
			break
		}
		select {
		case <-time.After(drainTime):
		case <-ctx.Done():
		}
	}
	return err
}

// interrupted is what a request would fail with, if ctx has ended.
func interrupted(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return &ringcohort.Error{Code: client.CodeUnavailable, Message: err.Error(), Cause: err}
	}
	return nil
}

// mayBeCrowded leaves out a write of unknown outcome, which could land after its repeat.
func mayBeCrowded(err error) bool {
	return errors.Is(err, ringcohort.ErrUnavailable) && !errors.Is(err, client.ErrPinLost) && !stillBorrowing(err)
}

func bytesOf(r ringcohort.Result) int64 {
	bytes := len(r.Value)
	for _, item := range r.Items {
		bytes += len(item.Value)
	}
	return int64(bytes)
}
