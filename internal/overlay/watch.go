package overlay

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type watch struct {
	arc         ring.Arc
	members     []*entry
	coordinator wire.Key
}

func (t *table) watch(arc ring.Arc, members []wire.Member, coordinator wire.Key) {
	w := watch{arc: arc, coordinator: coordinator, members: make([]*entry, 0, len(members))}
	for _, m := range members {
		e := t.entryFor(m.ID)
		if e == t.self {
			continue
		}
		if !e.placed {
			e.public = m.Public
			if !m.Public {
				e.addr, e.guesses = "", nil
			}
			t.place(e, m.Position)
		}
		w.members = append(w.members, e)
	}
	t.rewatch(arc, w)
}

func (t *table) rewatch(arc ring.Arc, replacement ...watch) {
	t.watches = slices.DeleteFunc(t.watches, func(w watch) bool {
		if w.arc != arc {
			return false
		}
		for _, e := range w.members {
			e.ties &^= member | coordinated
			e.keepUntil = max(e.keepUntil, t.now()+keepDown) // it may still be owed a last message
		}
		return true
	})
	t.watches = append(t.watches, replacement...)
	for _, w := range t.watches {
		for _, e := range w.members {
			e.ties |= member
			if w.coordinator == t.self.id || w.coordinator == e.id {
				e.ties |= coordinated
			}
		}
	}
	t.stale = true
}
