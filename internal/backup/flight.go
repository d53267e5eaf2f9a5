package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/nap"
)

// Requests that share a slow link all take as long as their sum, and would time out together.
const (
	flightBytes = 1 << 20
	workers     = 32
	// widestFlight bounds what all arcs together have under way.
	widestFlight = 32 * flightBytes
	// A size is only a guess, so work that times out is tried alone, up to triesAlone times.
	triesAlone = 2
	// drainTime lets what was still on its way to the others pass, before the last of those tries.
	drainTime = ringcohort.DefaultTimeout
)

// window finds how much may be under way, by how long it takes.
type window struct {
	mu                 sync.Mutex
	limit, least, most int64
}

const slowWork = ringcohort.DefaultTimeout / 4

func newWindow(least, most int64) *window { return &window{limit: least, least: least, most: most} }

func (w *window) size() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.limit
}

func (w *window) note(amount int64, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if took > slowWork {
		amount = -amount
	}
	w.limit = min(max(w.limit+amount/2, w.least), w.most)
}

// flight works on up to workers keys at once, if they are small, or on more once it has been widened. The first error ends its context.
type flight struct {
	*errgroup.Group
	// room has widestFlight in all. Each byte takes more of it, the fewer that bytes allows.
	room  *semaphore.Weighted
	bytes *window
}

func newFlight(ctx context.Context) (flight, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return flight{group, semaphore.NewWeighted(widestFlight), newWindow(flightBytes, flightBytes)}, ctx
}

// widen lets it grow for one more arc.
func (f flight) widen() {
	f.bytes.mu.Lock()
	defer f.bytes.mu.Unlock()
	f.bytes.most = min(f.bytes.most+flightBytes, widestFlight)
}

// admit waits for room, and gives a function that runs the work in it. That may run it again if it ends unavailable.
func (f flight) admit(ctx context.Context, bytes int64, work func() error) func() error {
	bytes = min(max(bytes, flightBytes/workers), widestFlight)
	share := min(bytes*widestFlight/f.bytes.size(), widestFlight)
	if f.room.Acquire(ctx, share) != nil {
		return func() error { return interrupted(ctx) }
	}
	return func() error {
		began := time.Now()
		err := work()
		f.bytes.note(bytes, time.Since(began))
		f.room.Release(share)
		return f.retry(ctx, err, work)
	}
}

// start begins work that moves about so many bytes.
func (f flight) start(ctx context.Context, bytes int64, work func() error) {
	f.Go(f.admit(ctx, bytes, work))
}

// do is start in the caller's goroutine.
func (f flight) do(ctx context.Context, bytes int64, work func() error) error {
	return f.admit(ctx, bytes, work)()
}

func (f flight) retry(ctx context.Context, err error, work func() error) error {
	if !mayBeCrowded(err) || f.room.Acquire(ctx, widestFlight) != nil {
		return err
	}
	defer f.room.Release(widestFlight)
	for try := 1; ctx.Err() == nil; try++ {
		if err = work(); !mayBeCrowded(err) || try == triesAlone || !nap.Pause(ctx, drainTime) {
			break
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
