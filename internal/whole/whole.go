// Package whole reads the rest of a list whose first page came from a transaction.
package whole

import (
	"context"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
)

const pageItems = 1000

// Doer is the part of the client that runs transactions.
type Doer interface {
	Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error)
}

// Page is the op that gets a key, or the page of its list that follows an item.
func Page(key string, after uint64) ringcohort.Op {
	return ringcohort.Op{Kind: ringcohort.OpGet, Key: key, Item: after, Limit: pageItems}
}

// One runs a single op.
func One(ctx context.Context, d Doer, op ringcohort.Op) (ringcohort.Result, error) {
	reply, err := d.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{op}})
	if err != nil {
		return ringcohort.Result{}, err
	}
	return reply.Results[0], nil
}

// Extend is client.ReadOn, for a key.
func Extend(ctx context.Context, d Doer, key string, list *ringcohort.Result, want int64) (steady bool, err error) {
	return client.ReadOn(list, want, func(after uint64) (ringcohort.Result, error) { return One(ctx, d, Page(key, after)) })
}

// VersionOf is client.VersionOf.
func VersionOf(key string) ringcohort.Txn { return client.VersionOf(key) }

// OnlyGrew is client.OnlyGrew.
func OnlyGrew(first, later ringcohort.Result) bool { return client.OnlyGrew(first, later) }
