package reads

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// maxLargeGets bounds a largeGets, which then begins afresh.
const maxLargeGets = 1 << 14

// largeGets are those that last had a large result. More of them wait for the window without being
// run first, which would be a debt that the app's small gets had to wait for.
type largeGets map[get]bool

type get struct {
	app  wire.ID
	name wire.Name
	item uint64
	// batch, if set, makes this a query of so many gets that begins with this one. Small results add up.
	batch int
}

func batchOf(q *wire.Query) get { return get{q.App, q.Ops[0].Name, q.Ops[0].Item, len(q.Ops)} }

func (l largeGets) has(q *wire.Query) bool {
	isLarge := func(op wire.Op) bool { return op.Kind == wire.OpGet && l[get{q.App, op.Name, op.Item, 0}] }
	return len(l) > 0 && (l[batchOf(q)] || slices.ContainsFunc(q.Ops, isLarge))
}

func (l largeGets) note(q *wire.Query, answer *wire.Answer) {
	if len(l) >= maxLargeGets {
		clear(l)
	}
	for i := range answer.Ops {
		op := &q.Ops[i]
		l.set(get{q.App, op.Name, op.Item, 0}, op.Kind == wire.OpGet && answer.Ops[i].Msgsize() >= roster.LargeBytes)
	}
	if len(answer.Ops) > 1 {
		l.set(batchOf(q), answer.Msgsize() >= roster.LargeBytes)
	}
}

func (l largeGets) set(key get, large bool) {
	if large {
		l[key] = true
	} else {
		delete(l, key)
	}
}
