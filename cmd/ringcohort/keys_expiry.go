package main

import (
	"context"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// ttl is checked as the command line is read, before any input is.
type ttl time.Duration

func (t *ttl) UnmarshalText(text []byte) error {
	parsed, err := txnjson.ParseTTL(string(text))
	*t = ttl(parsed)
	return err
}

type expireCommand struct {
	Key verbatim `arg:"" help:"The key, of any kind."`
	TTL ttl      `arg:"" help:"How long it is to live from now, such as 90s or 24h."`
	versionFlag
	writeFlags
}

func (c *expireCommand) Run(ctx context.Context) error {
	return c.retime(ctx, c.guard(ringcohort.Op{Kind: ringcohort.OpExpire, Key: string(c.Key), TTL: time.Duration(c.TTL)}))
}

type persistCommand struct {
	Key verbatim `arg:"" help:"The key, of any kind."`
	versionFlag
	writeFlags
}

func (c *persistCommand) Run(ctx context.Context) error {
	return c.retime(ctx, c.guard(ringcohort.Op{Kind: ringcohort.OpPersist, Key: string(c.Key)}))
}

// retime is commit for an op whose key must exist.
func (f writeFlags) retime(ctx context.Context, txn ringcohort.Txn) error {
	f.apply(&txn)
	return f.write(func(client *ringcohort.Client) (txnjson.Reply, *ringcohort.Receipt, error) {
		reply, err := client.Do(ctx, txn)
		if err == nil && !reply.Results[0].Found {
			err = txnjson.Errorf("not_found", "no such key: %q", txn.Ops[0].Key)
		}
		return txnjson.ReplyTo(txn, reply), reply.Receipt, err
	})
}
