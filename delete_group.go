package ringcohort

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternfield/ringcohort/internal/client"
)

const (
	// deletingBytes bounds the deletes that are under way. A home's uplink gets that much to its voters well within a
	// request's timeout. It is more than the largest transaction of deletes.
	deletingBytes = 256 << 10
	// deleteBytes is about what a delete sends besides its key's text.
	deleteBytes = 100
)

// DeleteGroup deletes the keys of a group that begin with prefix, and says how many, even with an error. An empty
// prefix takes all, unreadable ones too. It is not atomic, and keys that are made meanwhile may stay. It works in an app that is full.
func (c *Client) DeleteGroup(ctx context.Context, group, prefix string) (int, error) {
	if err := client.CheckPrefix(group, prefix); err != nil {
		return 0, err
	}
	return deleteListed(ctx, c, group, prefix)
}

type listerAndWriter interface {
	Names(ctx context.Context, group, cursor string, limit int) (Page, error)
	Do(ctx context.Context, txn Txn) (Reply, error)
}

// deleteListed lists the next page while it deletes. After a failure it waits for what is under way, so as to count that.
func deleteListed(ctx context.Context, db listerAndWriter, group, prefix string) (int, error) {
	var deleted atomic.Int64
	var unsent error
	var unknown atomic.Pointer[error] // no other error may hide it
	deleting, untilFailure := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(deletingBytes)
	for cursor, more := "", true; more; more = cursor != "" && unsent == nil {
		var page Page
		page, unsent = db.Names(untilFailure, group, cursor, MaxPageItems)
		for ops := range slices.Chunk(deletesFor(page, prefix), MaxTxnKeys) {
			var bytes int64
			for i := range ops {
				bytes += deleteBytes + int64(len(ops[i].Key))
			}
			if stopped := room.Acquire(untilFailure, bytes); stopped != nil {
				unsent = interrupted(client.CodeUnavailable, stopped)
				break
			}
			deleting.Go(func() error {
				count, err := deleteCounting(ctx, db, ops)
				if err == nil {
					deleted.Add(count)
					room.Release(bytes)
				} else if errors.Is(err, ErrOutcomeUnknown) {
					unknown.Store(&err)
				}
				return err
			})
		}
		cursor = page.Next
	}
	err := cmp.Or(deleting.Wait(), unsent)
	return int(deleted.Load()), *cmp.Or(unknown.Load(), &err)
}

// deleteCounting says how many of the keys were still there.
func deleteCounting(ctx context.Context, db listerAndWriter, deletes []Op) (count int64, err error) {
	var ops []Op
	for _, op := range deletes {
		ops = append(ops, Op{Kind: OpGet, Key: op.Key, Blinded: op.Blinded}, op)
	}
	reply, err := db.Do(ctx, client.Brief(Txn{Ops: ops}))
	for _, result := range reply.Results {
		if result.Found {
			count++
		}
	}
	return count, err
}

func deletesFor(page Page, prefix string) (ops []Op) {
	for _, entry := range page.Entries {
		if strings.HasPrefix(entry.Key, prefix) {
			ops = append(ops, Op{Kind: OpDelete, Key: entry.Key})
		}
	}
	for _, key := range page.Unreadable {
		if strings.HasPrefix(key.Key, prefix) {
			ops = append(ops, Op{Kind: OpDelete, Blinded: key.Blinded})
		}
	}
	return ops
}
