package backup

import (
	"context"
	"fmt"
	"sync"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
)

// doom stages a key for deleteAll, with the version that a scan found.
func (s *stage) doom(key string, version uint64) error {
	return s.add(key, []byte(key), staged{number: int64(version), ops: 1, weight: weightOf(key, 1, 0)})
}

// deleteAll deletes a stage's keys, and some that cannot be read. That needs no room.
func (m Import) deleteAll(ctx context.Context, doomed *stage, unreadable []ringcohort.Unreadable) (deleted int, err error) {
	var mu sync.Mutex
	count := func(keys int, err error) error {
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			deleted += keys
			m.Progress(deleted, doomed.count+len(unreadable))
		}
		return err
	}
	deleteOf := func(row staged) (ringcohort.Op, error) {
		key, err := doomed.text(row)
		return ringcohort.Op{Kind: ringcohort.OpDelete, Key: string(key)}, err
	}
	b := &batcher{stage: doomed, arcs: m.arcs}
	b.together = func(ctx context.Context, _ *lane, rows []staged) (bool, error) {
		var write ringcohort.Txn
		for _, row := range rows {
			op, err := deleteOf(row)
			if err != nil {
				return false, err
			}
			write.Checks, write.Ops = append(write.Checks, client.AtVersion(op, uint64(row.number))), append(write.Ops, op)
		}
		if applied, err := m.tryBatch(ctx, write); !applied {
			return false, err
		}
		return true, count(len(rows), nil)
	}
	b.alone = func(ctx context.Context, row staged) error {
		op, err := deleteOf(row)
		if err != nil {
			return err
		}
		return count(1, m.remove(ctx, op, uint64(row.number)))
	}
	if err = b.run(ctx); err == nil {
		group, ctx := newFlight(ctx)
		for _, u := range unreadable {
			group.start(ctx, 0, func() error {
				return count(1, m.remove(ctx, ringcohort.Op{Kind: ringcohort.OpDelete, Blinded: u.Blinded}, 0))
			})
		}
		err = group.Wait()
	}
	if err != nil {
		err = fmt.Errorf("stopped after deleting %d keys; run the same import again to carry on: %w", deleted, err)
	}
	return deleted, err
}
