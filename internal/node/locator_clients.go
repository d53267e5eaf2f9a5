package node

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// introduce answers a lookup. A holder gives a client the arc's time too, so that its first write need not probe for it.
func (lc *locator) introduce(from host.Sender, m *wire.Locate) *wire.Located {
	located := lc.answer(m)
	if located.Holds && !from.IsPeer() {
		located.Time = lc.arcs.holdingAt(m.Position).lastRun
	}
	return located
}
