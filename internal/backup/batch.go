package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/snapshot"
)

// Small keys of one arc are read in one request and written in another, with the very checks and ops that each
// would have alone. A batch is only ever a short cut: whatever it cannot settle is then tried key by key.

const (
	// keyWeight stands for a key's cost to voters, so that a flight has at most 2,048 under way.
	keyWeight = 512
	// windowWeight is how much of a file is sorted into arcs at a time, and batchWeight the most in one batch.
	windowWeight = 16 << 20
	batchWeight  = flightBytes / 8
)

// entry is a line of the file.
type entry struct {
	line int
	key  string
	want ringcohort.Result
}

func (e *entry) weight() int64 {
	return int64(e.ops())*max(keyWeight, 2*int64(len(e.key))) + bytesOf(e.want)
}

// ops leaves out the delete that may come first, and the trim that ends an empty list.
func (e *entry) ops() int { return max(1, len(e.want.Items)) }

// small implies that it is written in one step.
func (e *entry) small() bool { return e.ops() <= batchItems && e.weight() <= batchWeight/2 }

// batches splits small entries by arc, and by the limits on a transaction.
func (m Import) batches(ctx context.Context, window []*entry) (all [][]*entry) {
	keys := make([]string, len(window))
	for i, e := range window {
		keys[i] = e.key
	}
	for _, inArc := range snapshot.ByArc(ctx, m.arcs, keys) {
		var batch []*entry
		ops, weight := 0, int64(0)
		for _, i := range inArc {
			e := window[i]
			if len(batch) == ringcohort.MaxTxnKeys-tradeKeys || ops+e.ops()+2 > client.MaxTxnSteps-tradeKeys || weight+e.weight() > batchWeight {
				all, batch, ops, weight = append(all, batch), nil, 0, 0
			}
			batch, ops, weight = append(batch, e), ops+e.ops()+2, weight+e.weight()
		}
		all = append(all, batch)
	}
	// The file's order also spreads the batches that are under way over the arcs.
	slices.SortFunc(all, func(a, b []*entry) int { return a[0].line - b[0].line })
	return all
}

// restoreBatch gives no fates and no error if nothing was changed, and the keys must go alone.
func (m Import) restoreBatch(ctx context.Context, batch []*entry) ([]fate, error) {
	var read, write ringcohort.Txn
	for _, e := range batch {
		// A list that is longer than the file's differs from it.
		read.Ops = append(read.Ops, ringcohort.Op{Kind: ringcohort.OpGet, Key: e.key, Limit: len(e.want.Items) + 1, Mark: true})
	}
	reply, err := m.impatient.Do(ctx, read)
	if err != nil {
		return nil, nil //nolint:nilerr // a key that is unreadable, denied or too large must not stop the others
	}
	fates := make([]fate, len(batch))
	for i, e := range batch {
		have := reply.Results[i]
		if have.More && len(have.Items) <= len(e.want.Items) || client.UnreadableItem(have) != nil {
			return nil, nil
		}
		var steps [][]ringcohort.Op
		if fates[i], steps = m.plan(e.key, e.want, have, false); fates[i] == written {
			write.Checks, write.Ops = append(write.Checks, asRead(e.key, have)), append(write.Ops, steps[0]...)
		}
	}
	if applied, err := m.tryBatch(ctx, write); !applied {
		return nil, err
	}
	return fates, nil
}

// tryBatch gives an error only if the write may still be applied.
func (m Import) tryBatch(ctx context.Context, write ringcohort.Txn) (applied bool, err error) {
	if len(write.Ops) > 0 {
		_, err = m.impatient.Do(ctx, client.Restoring(write))
	}
	if errors.Is(err, ringcohort.ErrOutcomeUnknown) {
		return false, err
	}
	return err == nil, nil
}

// throttle finds how many keys the ring can bear at once. A write that times out ends an import, and what a coordinator's
// uplink carries is not known beforehand. So it begins with as many as would go singly, and goes by how long batches take.
type throttle struct {
	mu   sync.Mutex
	keys int
}

const slowBatch = ringcohort.DefaultTimeout / 4

// start cuts a batch that is more than may be under way.
func (t *throttle) start(ctx context.Context, f flight, batch []*entry, work func([]*entry) error) {
	t.mu.Lock()
	keys := t.keys
	t.mu.Unlock()
	for piece := range slices.Chunk(batch, keys) {
		var share int64
		for _, e := range piece {
			share += max(e.weight(), int64(flightBytes/keys))
		}
		f.start(ctx, share, func() error {
			began := time.Now()
			err := work(piece)
			t.mu.Lock()
			defer t.mu.Unlock()
			if time.Since(began) > slowBatch {
				t.keys = max(t.keys-len(piece)/2, workers)
			} else {
				t.keys = min(t.keys+len(piece)/2, flightBytes/keyWeight)
			}
			return err
		})
	}
}

// removeInBatches deletes keys that still have the versions which a scan found, and returns the others.
func (m Import) removeInBatches(ctx context.Context, keys []string, versions map[string]uint64, deleted *atomic.Int64) (left []string, err error) {
	if m.arcs == nil {
		return keys, nil
	}
	var mu sync.Mutex
	group, ctx := newFlight(ctx)
	for part := range slices.Chunk(keys, windowWeight/keyWeight) {
		var window []*entry
		for _, key := range part {
			window = append(window, &entry{line: len(window), key: key})
		}
		for _, batch := range m.batches(ctx, window) {
			m.throttle.start(ctx, group, batch, func(batch []*entry) error {
				var write ringcohort.Txn
				for _, e := range batch {
					op := ringcohort.Op{Kind: ringcohort.OpDelete, Key: e.key}
					write.Checks, write.Ops = append(write.Checks, client.AtVersion(op, versions[e.key])), append(write.Ops, op)
				}
				applied, err := m.tryBatch(ctx, write)
				if applied {
					deleted.Add(int64(len(batch)))
					return nil
				}
				mu.Lock()
				defer mu.Unlock()
				for _, e := range batch {
					left = append(left, e.key)
				}
				return err
			})
		}
	}
	err = group.Wait()
	return left, err
}
