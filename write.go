package ringcohort

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/nap"
)

// WriteOption adds to the transaction of a write. Unless it says otherwise, it applies to the write's first key.
type WriteOption func(*Txn)

// IfVersion makes a write fail its check unless the key is at this version. 0 means that it must not exist.
func IfVersion(version uint64) WriteOption {
	return func(t *Txn) { t.Checks = append(t.Checks, Check{Key: t.Ops[0].Key, Version: &version}) }
}

// RequestID names a write, so that repeating it within an hour gives the first outcome. The safest ids
// are those of NewRequestID and of an Error, which carry their dates.
func RequestID(id string) WriteOption { return func(t *Txn) { t.RequestID = id } }

// FirstSending says that no other call has used the write's RequestID, or will before this one ends. The write is then
// served as one with no id is. Leave it out of every retry, which could otherwise apply twice.
func FirstSending() WriteOption { return func(t *Txn) { t.FirstSending = true } }

// NeedsReceipt has a write's Receipt whole at once, so that encoding it neither waits nor fails. If one of the
// write's arcs goes out meanwhile, its keys in the others may stay locked until that is back.
func NeedsReceipt() WriteOption { return func(t *Txn) { t.NeedsReceipt = true } }

// Min makes an Add or a Transfer fail its check if the balance would end below least.
func Min(least int64) WriteOption { return func(t *Txn) { t.Ops[0].Min = &least } }

// Max makes an Add fail its check if the balance would end above most. In a Transfer it bounds the payee.
func Max(most int64) WriteOption { return func(t *Txn) { t.Ops[len(t.Ops)-1].Max = &most } }

// Written is a saved write.
type Written struct {
	// Result is the first key's new state. An add that spans arcs may give no version or balance.
	Result
	RequestID string
	Receipt   *Receipt
}

func withOptions(txn Txn, options []WriteOption) Txn {
	for _, option := range options {
		option(&txn)
	}
	return txn
}

func (c *Client) write(ctx context.Context, txn Txn, options []WriteOption) (Written, error) {
	reply, err := c.Do(ctx, withOptions(txn, options))
	if err != nil {
		return Written{}, err
	}
	return Written{Result: reply.Results[0], RequestID: reply.RequestID, Receipt: reply.Receipt}, nil
}

// Put sets a key's value.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpPut, Key: key, Value: value}}}, options)
}

// Delete removes a key of any kind. The key need not exist.
func (c *Client) Delete(ctx context.Context, key string, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpDelete, Key: key}}}, options)
}

// Add changes a counter, which begins at 0. An overflow is a failed check.
func (c *Client) Add(ctx context.Context, key string, amount int64, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpAdd, Key: key, Amount: amount}}}, options)
}

// Append adds an item to the end of a list, which begins empty.
func (c *Client) Append(ctx context.Context, key string, item []byte, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpAppend, Key: key, Value: item}}}, options)
}

// Transfer moves a positive amount between two counters, which must both exist. It fails its
// check if from would end below 0, or below the Min that is given, or to would end above the Max.
func (c *Client) Transfer(ctx context.Context, from, to string, amount int64, options ...WriteOption) (Written, error) {
	if amount <= 0 {
		return Written{}, client.Errorf(client.CodeInvalid, "a transfer's amount must be positive, not %d", amount)
	}
	if from == to {
		return Written{}, client.Errorf(client.CodeInvalid, "a transfer needs two different accounts")
	}
	return c.write(ctx, Txn{
		Checks: []Check{{Key: from, Exists: new(true)}, {Key: to, Exists: new(true)}},
		Ops:    []Op{{Kind: OpAdd, Key: from, Amount: -amount, Min: new(int64(0))}, {Kind: OpAdd, Key: to, Amount: amount}},
	}, options)
}

// Update reads a value, and writes what change makes of it unless someone else wrote first, in
// which case it starts again. So change may run many times; an error from it ends the update. The key keeps its expiry.
// After ErrOutcomeUnknown, this client's next read of the key shows for good whether the change was made.
func (c *Client) Update(ctx context.Context, key string, change func(old Result) ([]byte, error)) (Written, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for losses := 0; ; losses++ {
		old, err := c.page(ctx, key, 0, 1)
		if err != nil {
			return Written{}, err
		}
		if old.Found && old.Kind != KindValue {
			return Written{}, client.Errorf(client.CodeInvalid, "%q holds a %s, and Update is for values", key, old.Kind)
		}
		value, err := change(old)
		if err != nil {
			return Written{}, err
		}
		began := time.Now()
		written, err := c.Put(ctx, key, value, IfVersion(old.Version), KeepTTL())
		if !errors.Is(err, ErrCheckFailed) {
			return written, err
		}
		nap.Pause(ctx, rand.N(1+time.Since(began)<<min(losses, 4)))
	}
}
