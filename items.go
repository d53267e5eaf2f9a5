package ringcohort

import (
	"cmp"
	"context"

	"github.com/lanternfield/ringcohort/internal/client"
)

// Insert adds an entry to a collection, which begins empty. Unlike appends, inserts never wait for each other,
// so an OpInsert suits the histories that a payment writes to. Entries lie in the order in which they arrived.
func (c *Client) Insert(ctx context.Context, key string, entry []byte, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpInsert, Key: key, Value: entry}}}, options)
}

// Keep makes an Append drop all but so many of the list's newest items, at least 1.
func Keep(newest int) WriteOption {
	return func(t *Txn) { t.Ops[0].Keep = cmp.Or(newest, -1) } // 0 is refused, and not taken for "all"
}

// Trim drops the items of a list or collection up to and including an id. On a collection, it fails
// its check if that id is yet to be given out.
func (c *Client) Trim(ctx context.Context, key string, id uint64, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpTrim, Key: key, Item: id}}}, options)
}

// Tail reads the newest 1 to 1,000 items of a list or collection, oldest first, or gives ErrNotFound. It gives fewer
// if they pass 2 MiB. More says that there are older ones, which a get with Last and Before reads.
func (c *Client) Tail(ctx context.Context, key string, last int) (Result, error) {
	return c.Items(ctx, Op{Key: key, Last: cmp.Or(last, -1)})
}

// Items reads the page of a list or collection that an op names by Key, and by Item and Limit or by Last
// and Before. It gives ErrNotFound if there is no such key.
func (c *Client) Items(ctx context.Context, page Op) (Result, error) {
	page.Kind = OpGet
	reply, err := c.Do(ctx, Txn{Ops: []Op{page}})
	if err != nil {
		return Result{}, err
	}
	switch got := reply.Results[0]; {
	case !got.Found:
		return got, client.Errorf(client.CodeNotFound, "no such key: %q", page.Key)
	case !got.Kind.HasItems():
		return Result{}, client.Errorf(client.CodeInvalid, "%q holds a %s, which has no items: get it whole", page.Key, got.Kind)
	default:
		return got, nil
	}
}
