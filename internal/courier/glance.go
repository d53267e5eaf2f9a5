package courier

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// glanceHops is enough to pass a few dead peers.
const glanceHops = 8

// Glance is a fresh Locate that nobody waits for. It follows one path for a few hops, and then gives up with no
// cohort. Every peer fills its directory after a checkpoint, and their retries would flood the neighbours of a lost arc.
func (c *Courier) Glance(at ring.Position, done func(Delivery)) *Errand {
	if c.glanceMark == 0 {
		c.glanceMark = uint16(c.host.Rand().Uint32()) | 1
	}
	at = at>>16<<16 | ring.Position(c.glanceMark) // no arc is that narrow
	return c.begin(&Errand{kind: kindLocate, at: at, confirm: true, glance: true, done: done})
}

// width is how many paths the lookup follows.
func (l *lookup) width() int {
	switch {
	case l.glance:
		return 1
	case l.riding != nil:
		return ridingPaths
	}
	return paths
}

func (l *lookup) spent() bool { return len(l.hops) >= maxHops || l.glance && len(l.hops) >= glanceHops }

// insist turns a glance into a whole lookup.
func (l *lookup) insist() {
	if l.glance {
		l.glance = false
		l.unused = l.advance(paths - 1)
	}
}

func (l *lookup) endGlances() {
	for _, e := range slices.Clone(l.waiters) {
		if e.glance {
			e.finish(Delivery{})
		}
	}
}

// answersGlance reports whether a reply, which may be late, is too little wanted to pull a long lineage for.
func (c *Courier) answersGlance(m *wire.Located) bool {
	return c.glanceMark != 0 && uint16(m.Position) == c.glanceMark &&
		!slices.ContainsFunc(c.lookups, func(l *lookup) bool { return l.at == m.Position && !l.glance })
}
