package local

import (
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
)

// overlay is what the queued writes would make of the table, if none were refused.
type overlay struct {
	rows map[string]overlaid
	// next is how many of the outbox's writes it has.
	next int
	// sorted has the keys in order, or is nil.
	sorted []string
}

type overlaid struct {
	row
	// pending is false if all of the key's writes have been saved.
	pending bool
}

// overlaid brings the overlay up to date.
func (c *Copy) overlaid() (*overlay, error) {
	if c.overlay == nil {
		c.overlay = &overlay{rows: map[string]overlaid{}}
	}
	for o := c.overlay; o.next < len(c.log.writes); o.next++ {
		w := &c.log.writes[o.next]
		for i := 0; w.id > c.log.through && i < len(w.txn.Ops); i++ {
			if op := &w.txn.Ops[i]; op.Kind != client.OpPay {
				r, err := c.rowIn(o, op.Key)
				if err != nil {
					c.overlay = nil
					return nil, err
				}
				if _, known := o.rows[op.Key]; !known {
					o.sorted = nil
				}
				o.rows[op.Key] = overlaid{after(r.row, op, w.versionAfter(i), c.ring.Self), o.next >= c.log.saved}
			}
		}
	}
	return c.overlay, nil
}

func (c *Copy) rowIn(o *overlay, key string) (overlaid, error) {
	if r, ok := o.rows[key]; ok {
		return r, nil
	}
	r, err := c.log.table.get(c.log.sealer, key)
	return overlaid{row: r}, err
}

func (o *overlay) keys() []string {
	if o.sorted == nil {
		o.sorted = slices.Sorted(maps.Keys(o.rows))
	}
	return o.sorted
}

// after foretells an op's effect. Only the ring knows when a ttl will end, or what a trim up to an id will leave.
func after(r row, op *client.Op, version uint64, self string) row {
	switch op.Kind {
	case client.OpDelete:
		return row{key: r.key}
	case client.OpPut:
		r.kind, r.value, r.author = client.KindValue, string(op.Value), self
		if !op.KeepTTL {
			r.expires = millis(op.ExpiresAt)
		}
	case client.OpAdd:
		r.kind, r.number = client.KindCounter, r.number+op.Amount
	case client.OpAppend:
		r.kind, r.number = client.KindList, r.number+1
	case client.OpInsert:
		r.kind, r.number = client.KindCollection, r.number+1
	case client.OpRemove:
		r.number = max(0, r.number-1)
	case client.OpExpire, client.OpPersist:
		r.expires = millis(op.ExpiresAt)
	}
	if r.kind == "" {
		return row{key: r.key}
	}
	if r.version = version; op.Keep > 0 {
		r.number = min(r.number, int64(op.Keep))
	}
	return r
}

// Entry is a key as a copy has it, with its queued writes. It has a list's length, and none of its items.
type Entry struct {
	client.Entry
	// Pending says that a queued write has changed it. Its Version is then provisional, and good only in this copy's checks.
	Pending bool
	// Unreadable says that the app file cannot unseal it.
	Unreadable bool
}

func (r *overlaid) entry() Entry {
	e := Entry{Entry: client.Entry{Key: r.key}, Pending: r.pending, Unreadable: r.kind == unreadable}
	if e.Found = r.kind != ""; e.Found && !e.Unreadable {
		e.Kind, e.Version, e.Number, e.Author, e.ExpiresAt = r.kind, r.version, r.number, r.author, timeOf(r.expires)
	}
	if r.kind == client.KindValue {
		e.Value = []byte(r.value)
	}
	return e
}
