package ringcohort

import (
	"cmp"
	"context"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

// MaxTTL is the longest ttl: ten years.
const MaxTTL = client.MaxTTL

// TTL makes the key expire so long after the ring takes the write: from 1 ms to MaxTTL. An Add,
// Append or Insert heeds it only if it creates the key. A Put with no TTL clears the key's expiry.
func TTL(ttl time.Duration) WriteOption {
	return func(t *Txn) { t.Ops[0].TTL = cmp.Or(ttl, -1) } // 0 is refused, and not taken for "never"
}

// KeepTTL makes a Put leave the key's expiry as it is.
func KeepTTL() WriteOption { return func(t *Txn) { t.Ops[0].KeepTTL = true } }

// Expire gives a key of any kind a new ttl, and a new version. Found is false if there is no such key.
func (c *Client) Expire(ctx context.Context, key string, ttl time.Duration, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpExpire, Key: key, TTL: ttl}}}, options)
}

// Persist takes a key's expiry away, and gives it a new version. Found is false if there is no such key.
func (c *Client) Persist(ctx context.Context, key string, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpPersist, Key: key}}}, options)
}
