package local

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

// The bounds on a copy's waiting writes and clashes together.
const (
	MaxQueued      = 10_000
	MaxQueuedBytes = 64 << 20
)

// Clash is a queued write that was refused, or whose outcome cannot be known.
type Clash struct {
	ID     uint64
	Txn    client.Txn
	Queued time.Time
	Err    *client.Error
}

// Queue stores a write, which is sent when it can be, and gives its id. An op that would overwrite a key gets a check of the version
// that the copy shows, unless the transaction has its own check of that key.
func (c *Copy) Queue(txn client.Txn) (id uint64, err error) {
	bytes, err := c.checkWrite(txn)
	if err != nil {
		return 0, err
	}
	_, err = c.update(func() (*event, error) {
		if count, held := c.log.held(); count >= MaxQueued || held+bytes > MaxQueuedBytes {
			return nil, client.Errorf(client.CodeFull, "the local copy has %d writes that wait or have clashed, with %d bytes", count, held)
		}
		id = max(c.log.last, c.log.through) + 1
		w := &write{id: id, txn: client.Detach(txn), queued: timeOf(millis(time.Now()))}
		err := c.addChecks(w)
		w.resolve(c.log.recent)
		return &event{queued: w}, err
	})
	if err != nil {
		return 0, err
	}
	c.sending.wanted.Ring()
	return id, nil
}

func (c *Copy) checkWrite(txn client.Txn) (bytes int, err error) {
	switch {
	case c.place.ReadOnly:
		return 0, client.Errorf(client.CodeDenied, "this device may only read")
	case txn.RequestID != "":
		return 0, client.Errorf(client.CodeInvalid, "a queued write takes no request id: it applies once without one")
	case len(txn.Ops) == 0 || slices.ContainsFunc(txn.Ops, func(op client.Op) bool { return op.Kind == client.OpGet }):
		return 0, client.Errorf(client.CodeInvalid, "a queued transaction has writes, and no get")
	}
	for _, check := range txn.Checks {
		if err := c.checkKey(check.Key); err != nil {
			return 0, err
		}
	}
	for _, op := range txn.Ops {
		if err := c.checkKey(op.Key); err != nil && op.Kind != client.OpPay {
			return 0, err
		}
	}
	return client.CheckUnsent(guard(txn, markerInfix, 0, marker{}))
}

func (c *Copy) checkKey(key string) error {
	if key == "" || client.GroupOf(key) != c.place.Group || IsMarker(key) {
		return client.Errorf(client.CodeInvalid, "%.100q is not a key of this copy, whose keys have the tag {%s}", key, c.place.Group)
	}
	return nil
}

func (o *outbox) held() (count, bytes int) {
	for _, writes := range [][]write{o.writes, o.clashes} {
		for i := range writes {
			for j := range writes[i].txn.Ops {
				bytes += len(writes[i].txn.Ops[j].Value)
			}
		}
	}
	return len(o.waiting()) + len(o.clashes), bytes
}

var overwrites = []client.OpKind{client.OpPut, client.OpDelete, client.OpReplace, client.OpExpire, client.OpPersist}

// addChecks gives a write its checks and its assumptions, of the versions that the copy shows.
func (c *Copy) addChecks(w *write) error {
	o, err := c.overlaid()
	shown := func(key string) client.Check {
		r, failure := c.rowIn(o, key)
		err = cmp.Or(err, failure)
		return client.Check{Key: key, Version: &r.version}
	}
	for _, op := range w.txn.Ops {
		if err == nil && slices.Contains(overwrites, op.Kind) && !checksKey(w.txn.Checks, op.Key) {
			w.txn.Checks = append(w.txn.Checks, shown(op.Key))
		}
	}
	for _, op := range w.txn.Ops {
		known := op.Kind == client.OpPut || op.Kind == client.OpDelete || op.Kind == client.OpPay ||
			slices.ContainsFunc(w.txn.Checks, func(check client.Check) bool { return check.Key == op.Key && check.Version != nil })
		if err == nil && !known && !checksKey(w.assumes, op.Key) {
			w.assumes = append(w.assumes, shown(op.Key))
		}
	}
	return err
}

// Dismiss forgets a clash, which need not exist.
func (c *Copy) Dismiss(id uint64) error {
	_, err := c.update(func() (*event, error) {
		if !slices.ContainsFunc(c.log.clashes, func(w write) bool { return w.id == id }) {
			return nil, nil
		}
		return &event{dismissed: id}, nil
	})
	return err
}
