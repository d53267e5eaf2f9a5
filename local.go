package ringcohort

import (
	"context"
	"iter"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/local"
)

type (
	// Query picks a page of a local copy.
	//
	//	Prefix, After string   as in a Range
	//	Reverse       bool
	//	Limit         int
	//	Where         []Match  all must pass
	Query = local.Query
	// Match is a test of a value, which Equals, StartsWith and Contains make.
	Match = local.Match
	// LocalEntry is an Entry as the queued writes would leave it. It has a list's length, and none of its items.
	//
	//	Pending    bool  a write to it waits; its Version may then be provisional, and good only in this copy's checks
	//	Unreadable bool  the app file cannot unseal it
	LocalEntry = local.Entry
	// LocalPage has some Entries, the Next page's After, and AsOf as in a LocalStatus.
	LocalPage = local.Found
	// LocalStatus is how a copy stands.
	//
	//	AsOf    time.Time  it has every write that was saved before then, by this device's clock; zero until it has been filled
	//	Waiting int        queued writes that have no outcome yet
	//	Clashes []Clash    they stay until they are dismissed
	//	Problem error      why the last try to reach the ring failed, or nil
	LocalStatus = local.Status
	// Clash is a queued write that was not applied, or with ErrOutcomeUnknown, may not have been.
	//
	//	ID     uint64
	//	Txn    Txn
	//	Queued time.Time
	//	Err    *Error
	Clash = local.Clash
)

// Equals matches a JSON value in which any of some fields is exactly this text, or is an array that has it. A field is a
// name, or several with dots between them. With none, the whole value is compared. A number's text is as it was written.
func Equals(text string, fields ...string) Match {
	return Match{Fields: fields, How: local.Equals, Text: text}
}

// StartsWith is like Equals, and ignores case.
func StartsWith(text string, fields ...string) Match {
	return Match{Fields: fields, How: local.StartsWith, Text: text}
}

// Contains is like Equals, and ignores case.
func Contains(text string, fields ...string) Match {
	return Match{Fields: fields, How: local.Contains, Text: text}
}

// Local is a group that is kept on this device, sealed. While it is open, it follows the group and sends the queued writes.
// Only Sync waits for the ring. It is safe for concurrent use.
type Local struct{ copy *local.Copy }

// Local opens a group's copy in a folder, or begins one. Any number of clients and processes may share it, and a folder may have
// many. It needs no network, and is closed with the client.
func (c *Client) Local(group, dir string) (*Local, error) {
	place, err := client.LocalPlaceOf(c.members.File, group)
	if err != nil {
		return nil, err
	}
	store, err := local.OpenStore(dir, place.Name)
	if err != nil {
		return nil, err
	}
	opened, err := local.Open(local.Ring{
		Do: c.Do, Blind: c.blind, Self: c.Address(), Timeout: c.timeout, Closed: c.loop.Done(),
		Changes: func(ctx context.Context, cursor string) (Changes, error) {
			return c.allChanges(ctx, group, cursor, MaxPageItems, true)
		},
		Watch: func(ctx context.Context, cursor string) iter.Seq2[Changes, error] {
			return c.watchGroup(ctx, group, cursor, unsharedPage)
		},
	}, place, store)
	if err != nil {
		return nil, err
	}
	return &Local{opened}, nil
}

// EraseLocal removes a group's copy from a folder, with any writes that wait. Close it first, or it fills again.
func (c *Client) EraseLocal(group, dir string) error {
	place, err := client.LocalPlaceOf(c.members.File, group)
	if err != nil {
		return err
	}
	return local.Erase(dir, place.Name)
}

func (c *Client) blind(keys []string) (blinded []string) {
	c.loop.Call(func() {
		for _, key := range keys {
			blinded = append(blinded, c.core.Blinded(key))
		}
	})
	return blinded
}

// Get reads a key, and says how old the copy is. It never gives ErrNotFound, which would be proof: the entry is not Found.
func (l *Local) Get(key string) (entry LocalEntry, asOf time.Time, err error) { return l.copy.Get(key) }

// Find reads a page of keys in order.
func (l *Local) Find(q Query) (LocalPage, error) { return l.copy.Find(q) }

// Queue stores a transaction on the group's keys, which may also pay, and gives its id. It applies exactly once, in its
// turn and however late, or else becomes a Clash. A put, delete, replace, expire or persist clashes if its key is no longer
// as the copy showed it, unless the transaction has its own check of that key.
func (l *Local) Queue(txn Txn) (id uint64, err error) { return l.copy.Queue(txn) }

// Put queues a value. Give IfVersion the version that the user saw, since the copy may have moved on.
func (l *Local) Put(key string, value []byte, options ...WriteOption) (id uint64, err error) {
	return l.Queue(withOptions(Txn{Ops: []Op{{Kind: OpPut, Key: key, Value: value}}}, options))
}

// Delete queues the removal of a key.
func (l *Local) Delete(key string, options ...WriteOption) (id uint64, err error) {
	return l.Queue(withOptions(Txn{Ops: []Op{{Kind: OpDelete, Key: key}}}, options))
}

// Status says how the copy stands.
func (l *Local) Status() (LocalStatus, error) { return l.copy.Status() }

// Watch yields the status at once, and again when it or any key has changed. It yields an error last, and ends with the context.
func (l *Local) Watch(ctx context.Context) iter.Seq2[LocalStatus, error] { return l.copy.Watch(ctx) }

// Dismiss forgets a clash.
func (l *Local) Dismiss(id uint64) error { return l.copy.Dismiss(id) }

// Sync returns once each queued write has been applied or has clashed, and the copy is of an instant after that.
// It stops at the first request that fails. What it has done by then is kept.
func (l *Local) Sync(ctx context.Context) error { return l.copy.Sync(ctx) }

// Close leaves any waiting writes for the next to open the copy.
func (l *Local) Close() { l.copy.Close() }
