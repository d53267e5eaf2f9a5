package mobile

import (
	"context"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Local is a group that is kept on the phone. Only Sync waits for the ring. docs/apps/local.md has its promises.
type Local struct{ copy *ringcohort.Local }

// Local opens a group's copy in a folder that the system does not empty, or begins one. It needs no signal.
func (c *Client) Local(group, dir string) (*Local, error) {
	l, err := c.db.Local(group, dir)
	if err != nil {
		return nil, coded(err)
	}
	return &Local{l}, nil
}

// EraseLocal removes a closed copy, with any writes that wait.
func (c *Client) EraseLocal(group, dir string) error { return coded(c.db.EraseLocal(group, dir)) }

// Get gives the JSON result of a get, found or not, with "pending" and "as_of".
func (l *Local) Get(key string) (string, error) { return asJSON(txnjson.GetLocal(l.copy, key)) }

// Find gives a page for a query such as {"prefix": "{club}member/", "where": [{"field": "name", "contains": "ad"}]}.
func (l *Local) Find(query string) (string, error) {
	return asJSON(txnjson.FindLocal(l.copy, []byte(query)))
}

// Put queues a value, and gives the write's id.
func (l *Local) Put(key string, value []byte) (int64, error) {
	id, err := l.copy.Put(key, value)
	return int64(id), coded(err)
}

// Queue is Put for a transaction in the HTTP API's JSON.
func (l *Local) Queue(transaction string) (int64, error) {
	id, err := txnjson.QueueLocal(l.copy, []byte(transaction))
	return int64(id), coded(err)
}

// Status gives "as_of", "waiting", "clashes" and any "problem".
func (l *Local) Status() (string, error) {
	status, err := l.copy.Status()
	return asJSON(txnjson.LocalStatusOf(status), err)
}

// Watch tells the status at once, and again when it or any key has changed, until Stop.
func (l *Local) Watch(watcher Watcher) (*Watch, error) {
	return follow(watcher, func(ctx context.Context, tell func(string, error)) {
		for status, err := range l.copy.Watch(ctx) {
			tell(asJSON(txnjson.LocalStatusOf(status), err))
		}
	})
}

// Dismiss forgets a clash.
func (l *Local) Dismiss(id int64) error { return coded(l.copy.Dismiss(uint64(id))) }

// Sync sends the queued writes and fetches the changes now. Call it when the signal comes back.
func (l *Local) Sync() error { return coded(l.copy.Sync(context.Background())) }

// Close leaves any waiting writes for the next time.
func (l *Local) Close() { l.copy.Close() }
