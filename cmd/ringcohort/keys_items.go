package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// positive is a count or an item's id. It is 0 only if it was not given.
type positive uint64

func (p *positive) UnmarshalText(text []byte) error {
	n, err := txnjson.ParseNumber(string(text), 1)
	*p = positive(n)
	return err
}

func (p positive) count() int { return int(min(p, math.MaxInt32)) }

type pageFlags struct {
	Last   positive `placeholder:"N" xor:"after,limit" help:"Print only the newest 1 to 1000 items of a list or collection."`
	Before positive `placeholder:"ID" help:"With --last: the newest of those before this item."`
	After  *uint64  `placeholder:"ID" xor:"after" help:"Print one page of the items after this one. --json gives their ids."`
	Limit  positive `placeholder:"N" xor:"limit" help:"Print one page of at most this many items."`
}

func (f pageFlags) read(ctx context.Context, client *ringcohort.Client, key string) (ringcohort.Result, error) {
	if f == (pageFlags{}) {
		return client.Get(ctx, key)
	}
	page := ringcohort.Op{Key: key, Last: f.Last.count(), Before: uint64(f.Before), Limit: f.Limit.count()}
	if f.After != nil {
		page.Item = *f.After
	}
	return client.Items(ctx, page)
}

func (f pageFlags) tellSequel(page []ringcohort.Item) {
	switch {
	case len(page) == 0:
	case f.Last != 0:
		fmt.Fprintf(os.Stderr, "for older items, add --before=%d\n", page[0].ID)
	default:
		fmt.Fprintf(os.Stderr, "for more, add --after=%d\n", page[len(page)-1].ID)
	}
}

type insertCommand struct {
	Key   verbatim `arg:"" help:"The collection. An absent one is empty."`
	Entry verbatim `arg:"" help:"The entry, or - to read it from standard input."`
	TTL   ttl      `placeholder:"90s" help:"If this creates the key, have it deleted after so long."`
	writeFlags
}

func (c *insertCommand) Run(ctx context.Context) error {
	return c.commit(ctx, func() (ringcohort.Txn, error) {
		entry, err := c.Entry.orStdin()
		return ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpInsert, Key: string(c.Key), Value: entry, TTL: time.Duration(c.TTL)}}}, err
	})
}

type trimCommand struct {
	Key  verbatim `arg:"" help:"The list or collection."`
	Item positive `placeholder:"ID" xor:"end" required:"" help:"Drop the items up to and including this one."`
	Keep positive `placeholder:"N" xor:"end" required:"" help:"Drop all but a list's newest N items."`
	versionFlag
	writeFlags
}

func (c *trimCommand) Run(ctx context.Context) error {
	return c.commit(ctx, func() (ringcohort.Txn, error) {
		return c.guard(ringcohort.Op{Kind: ringcohort.OpTrim, Key: string(c.Key), Item: uint64(c.Item), Keep: c.Keep.count()}), nil
	})
}
