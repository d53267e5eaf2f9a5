package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/snapshot"
)

// Small keys of one arc are read in one request and written in another, with the very checks and ops that each
// would have alone. A batch is only ever a short cut: whatever it cannot settle is then tried key by key.
//
// Each arc has a lane, which goes through its part of a stage at the pace that the arc bears. All lanes share one flight, which
// grows as far as the client's own link bears.

const (
	// keyWeight stands for a key's cost to voters, so that an arc has at most 2,048 under way.
	keyWeight   = 512
	batchWeight = flightBytes / 8
	// lanesAtOnce keeps well within the Go client's links.
	lanesAtOnce = 256
	// A lane looks its arc up again after lookEvery batches, since it may have split.
	lookEvery = 64
)

func weightOf(key string, ops int, valueBytes int64) int64 {
	return int64(ops)*max(keyWeight, 2*int64(len(key))) + valueBytes
}

// batcher is one pass over a stage.
type batcher struct {
	stage *stage
	// arcs is nil if keys must go alone.
	arcs snapshot.Client
	// together reports false, and no error, if it has changed nothing. It may be nil.
	together func(context.Context, *lane, []staged) (bool, error)
	alone    func(context.Context, staged) error

	flight flight
	lanes  *semaphore.Weighted
	// stopped ends the pass, but cancels no write, which could then land during the next.
	stopped atomic.Bool
}

// lane is what the batches of one arc share.
type lane struct {
	depth uint8
	keys  *window
	// absence is what the last read found of a key, if all of its batch were absent from this very arc.
	absence atomic.Pointer[ringcohort.Result]
}

func (b *batcher) run(ctx context.Context) error {
	b.flight, ctx = newFlight(ctx)
	b.lanes = semaphore.NewWeighted(lanesAtOnce)
	b.flight.Go(func() error { return b.drive(ctx, ring.Arc{}, nil) })
	return b.flight.Wait()
}

// drive goes through a span's rows from a key of the table on. It keeps the arc of the first, and hands later ones on.
func (b *batcher) drive(ctx context.Context, span ring.Arc, from []byte) error {
	if b.lanes.Acquire(ctx, 1) != nil {
		return interrupted(ctx)
	}
	defer b.lanes.Release(1)
	// A write that times out ends an import, and what a coordinator's uplink carries is not known beforehand.
	// So an arc begins with as many keys as would go singly.
	keys, room := newWindow(workers, flightBytes/keyWeight), semaphore.NewWeighted(flightBytes)
	own := &lane{depth: span.Depth, keys: keys}
	for batches := 0; !b.stopped.Load(); batches++ {
		rows, err := b.stage.next(span, from, int(min(keys.size(), ringcohort.MaxTxnKeys)))
		if err != nil || len(rows) == 0 {
			return err
		}
		if b.arcs != nil && len(rows) > 1 && batches%lookEvery == 0 {
			first := rows[0].slot.position()
			arc, err := snapshot.ArcAt(ctx, b.arcs, first)
			if err != nil { // the key's own request will say more
				rows, batches = rows[:1], -1
			}
			for ; span.Depth < arc.Depth; span = ring.ArcAt(first, span.Depth+1) {
				if later, from := span.Halves()[1], from; !later.Contains(first) {
					b.flight.widen()
					b.flight.Go(func() error { return b.drive(ctx, later, from) })
				}
			}
		}
		if own.depth != span.Depth {
			own = &lane{depth: span.Depth, keys: keys}
		}
		batch, large, last := b.cut(span, rows)
		from = append(last.key(), 0)
		b.startEach(ctx, large)
		var weight, share int64
		for _, row := range batch {
			weight, share = weight+row.weight, share+max(row.weight, flightBytes/keys.size())
		}
		if share = min(share, flightBytes); room.Acquire(ctx, share) != nil {
			break
		}
		in := own
		b.flight.Go(func() error {
			defer room.Release(share)
			return b.send(ctx, in, batch, weight)
		})
	}
	return interrupted(ctx)
}

// cut takes rows until they fill a transaction, or leave the span.
func (b *batcher) cut(span ring.Arc, rows []staged) (batch, large []staged, last staged) {
	var ops, weight int64
	for _, row := range rows {
		switch {
		case !span.Contains(row.slot.position()):
			return batch, large, last
		case b.arcs == nil || b.together == nil || !row.small():
			large = append(large, row)
		case ops+row.ops+2 > client.MaxTxnSteps || weight+row.weight > batchWeight: // a delete may come first, and a trim last
			return batch, large, last
		default:
			batch, ops, weight = append(batch, row), ops+row.ops+2, weight+row.weight
		}
		last = row
	}
	return batch, large, last
}

func (b *batcher) send(ctx context.Context, in *lane, batch []staged, weight int64) (err error) {
	settled := false
	if len(batch) > 1 {
		err = b.flight.do(ctx, weight, func() (err error) {
			if settled = b.stopped.Load(); !settled {
				began := time.Now()
				settled, err = b.together(ctx, in, batch)
				in.keys.note(int64(len(batch)), time.Since(began))
			}
			return err
		})
	}
	if err == nil && !settled {
		b.startEach(ctx, batch)
	}
	return err
}

func (b *batcher) startEach(ctx context.Context, rows []staged) {
	for i := 0; i < len(rows) && ctx.Err() == nil && !b.stopped.Load(); i++ {
		b.flight.start(ctx, rows[i].weight, func() error { return b.alone(ctx, rows[i]) })
	}
	if len(rows) > 0 && ctx.Err() != nil {
		b.flight.Go(func() error { return interrupted(ctx) })
	}
}

// tryBatch gives an error only if the write may still be applied, or no other can be.
func (m Import) tryBatch(ctx context.Context, write ringcohort.Txn) (applied bool, err error) {
	if len(write.Ops) > 0 {
		_, err = m.impatient.Do(ctx, client.Restoring(write))
	}
	if errors.Is(err, ringcohort.ErrOutcomeUnknown) || errors.Is(err, errTakenOver) {
		return false, err
	}
	return err == nil, nil
}
