package ringcohort

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/ring"
)

const (
	// arcsAtOnce is how many arcs Usage asks at a time, and how many stretches it looks up.
	arcsAtOnce = 128
	// lookupLead is how long one position's lookup has before the next is tried beside it.
	lookupLead = DefaultTimeout / 10
)

// Usage adds up the room that the app takes, with one read in each arc, so it is not of one instant. A write
// across arcs counts as overhead until each has applied it. Arcs that do not answer are named in MissingArcs. That is no error unless none does.
func (c *Client) Usage(ctx context.Context) (Usage, error) {
	asking, ctx := errgroup.WithContext(ctx)
	u := &usageSum{db: c, asking: asking, lookups: make(chan struct{}, arcsAtOnce), reads: make(chan struct{}, arcsAtOnce)}
	u.cover(ctx, ring.Arc{})
	if err := asking.Wait(); err != nil {
		return Usage{}, err
	} else if !u.answered {
		return Usage{}, u.silence
	}
	slices.Sort(u.total.MissingArcs)
	return u.total, nil
}

type usageSum struct {
	db             *Client
	asking         *errgroup.Group
	lookups, reads chan struct{}

	mu       sync.Mutex
	total    Usage
	answered bool
	silence  error
}

// cover counts a stretch of the ring. Any arc in it shows which stretches are left, so none waits for another's answer.
func (u *usageSum) cover(ctx context.Context, stretch ring.Arc) {
	u.asking.Go(func() error {
		u.lookups <- struct{}{}
		arc, err := u.db.anyArcIn(ctx, stretch)
		if <-u.lookups; err != nil {
			return u.add(client.ArcUsage{Arc: stretch}, err)
		}
		arc = u.coverRest(ctx, stretch, arc)
		u.reads <- struct{}{}
		part, err := call(ctx, u.db, func(timeout time.Duration, done func(client.ArcUsage, error)) func() {
			return u.db.core.UsageAt(arc.Start, timeout, done)
		})
		<-u.reads
		if failure, failed := errors.AsType[*Error](err); failed {
			part.Arc, _ = ring.ParseArc(failure.Arc) // it may name none
		}
		part.Arc = u.coverRest(ctx, arc, part.Arc) // it may have split
		return u.add(part, err)
	})
}

// coverRest covers all of a stretch but one arc, and gives what that leaves.
func (u *usageSum) coverRest(ctx context.Context, stretch, arc ring.Arc) ring.Arc {
	for stretch.Covers(arc) && stretch != arc {
		for _, half := range stretch.Halves() {
			if half.Covers(arc) {
				stretch = half
			} else {
				u.cover(ctx, half)
			}
		}
	}
	return stretch
}

func (u *usageSum) add(part client.ArcUsage, err error) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case errors.Is(err, ErrUnavailable):
		u.total.MissingArcs, u.silence = append(u.total.MissingArcs, part.Arc.String()), err
	case err != nil:
		return err
	default:
		u.answered, u.total.QuotaBytes = true, part.QuotaBytes
		u.total.UsedBytes += part.UsedBytes
		u.total.OverheadBytes += part.OverheadBytes
	}
	return nil
}

// anyArcIn tries several positions, since no lookup finds an arc whose holders are all silent.
func (c *Client) anyArcIn(ctx context.Context, stretch ring.Arc) (ring.Arc, error) {
	ctx, release := c.bound(ctx)
	defer release()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	type lookup struct {
		arc ring.Arc
		err error
	}
	positions := []ring.Position{stretch.Centre(), stretch.Start, stretch.Last(), stretch.Centre() - 1}
	ended := make(chan lookup, len(positions))
	for i, at := range positions {
		go func() {
			nap.Pause(ctx, time.Duration(i)*lookupLead)
			arc, err := call(ctx, c, func(timeout time.Duration, done func(ring.Arc, error)) func() { return c.core.ArcAt(at, timeout, done) })
			ended <- lookup{arc, err}
		}()
	}
	first := <-ended
	return first.arc, first.err
}
