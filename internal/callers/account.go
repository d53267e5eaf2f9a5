package callers

import (
	"context"
	"errors"
	"sync"

	"github.com/lanternfield/ringcohort/internal/client"
)

// itemBytes is what an item, an entry or a result costs to keep, beyond its text.
const itemBytes = 64

// ErrNoMemory is the Cause of an Account's refusals.
var ErrNoMemory = errors.New("the callers' memory is used up")

// Account counts the memory that a gateway holds for one caller: what it has sent, and what has been read for it.
// Its first connectionBytes come with its connection, so large calls never crowd small ones out.
type Account struct {
	limits *Limits
	mu     sync.Mutex
	bytes  int64
}

// HeldBytes is what all accounts may hold together.
func (l *Limits) HeldBytes() int64 { return l.heldBytes }

// NewAccount gives an empty one, which must be released.
func (l *Limits) NewAccount() *Account { return &Account{limits: l} }

// Charge fails, and counts nothing, if all accounts together would pass the limit.
func (a *Account) Charge(bytes int) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	wanted := a.bytes + int64(bytes)
	if wanted > a.limits.heldBytes {
		return &client.Error{Code: client.CodeTooLarge, Message: "that needs over an eighth of the gateway's memory: ask for a page at a time", Cause: ErrNoMemory}
	}
	if a.set(wanted) > a.limits.heldBytes && wanted > connectionBytes {
		a.set(wanted - int64(bytes))
		return &client.Error{Code: client.CodeUnavailable, Message: "nothing was changed: the gateway's memory is taken by other callers' data", Cause: ErrNoMemory}
	}
	return nil
}

// Add counts what can no longer be refused, or with a negative number, what has been freed.
func (a *Account) Add(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(a.bytes + int64(bytes))
}

// Release empties the account.
func (a *Account) Release() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(0)
}

func (a *Account) set(bytes int64) (inAll int64) {
	more := max(bytes-connectionBytes, 0) - max(a.bytes-connectionBytes, 0)
	a.bytes = bytes
	return a.limits.held.Add(more)
}

type accountKey struct{}

// With has the client charge an account for all that it reads under a context. With nil it charges none.
func With(ctx context.Context, a *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, a)
}

// Charge charges a context's account, if it has one.
func Charge(ctx context.Context, bytes int) error {
	if a, ok := ctx.Value(accountKey{}).(*Account); ok && a != nil {
		return a.Charge(bytes)
	}
	return nil
}

// SizeOf is about how much memory one of the client's answers takes.
func SizeOf(answer any) (bytes int) {
	switch a := answer.(type) {
	case client.Result:
		return sizeOfResult(&a)
	case client.Reply:
		for i := range a.Results {
			bytes += sizeOfResult(&a.Results[i])
		}
	case client.Page:
		return sizeOfEntries(a.Entries)
	case client.Changes:
		return sizeOfEntries(a.Entries)
	}
	return bytes
}

func sizeOfResult(r *client.Result) int {
	bytes := itemBytes + len(r.Value)
	for i := range r.Items {
		bytes += itemBytes + len(r.Items[i].Value)
	}
	return bytes
}

func sizeOfEntries(entries []client.Entry) (bytes int) {
	for i := range entries {
		bytes += len(entries[i].Key) + sizeOfResult(&entries[i].Result)
	}
	return bytes
}
