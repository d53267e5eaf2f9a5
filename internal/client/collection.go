package client

import "github.com/lanternfield/ringcohort/internal/wire"

// A get that stands alone waits only for the inserts that were pending at its first look. See txn/collection.go.

func (r *request) passInserts() {
	if len(r.ops) == 1 {
		r.ops[0].Awaits = wire.AwaitsNone
	}
}

// mustAwait reports whether an answer may lack an entry that was acknowledged before the get began.
func (c *collector) mustAwait(found []wire.OpResult) bool {
	return len(c.ops) == 1 && len(found) == 1 && found[0].Pending != 0
}

func (c *collector) await(l *look, pending uint64) {
	c.drop(l)
	op := c.ops[0] // the last query may still be on its way
	op.Awaits = pending
	c.ops = []wire.Op{op}
	c.look(c.all())
}
