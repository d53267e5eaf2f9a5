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
}

func (l largeGets) has(q *wire.Query) bool {
	return len(l) > 0 && slices.ContainsFunc(q.Ops, func(op wire.Op) bool { return op.Kind == wire.OpGet && l[get{q.App, op.Name, op.Item}] })
}

func (l largeGets) note(q *wire.Query, answer *wire.Answer) {
	if len(l) >= maxLargeGets {
		clear(l)
	}
	for i := range answer.Ops {
		op := &q.Ops[i]
		if key := (get{q.App, op.Name, op.Item}); op.Kind == wire.OpGet && answer.Ops[i].Msgsize() >= roster.LargeBytes {
			l[key] = true
		} else {
			delete(l, key)
		}
	}
}
