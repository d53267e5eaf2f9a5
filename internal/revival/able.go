package revival

import "github.com/lanternfield/ringcohort/internal/wire"

// Able reports whether a member has said that it has reached the cohort, remembers its votes, can sync, and has not halted.
func (c *Canvass) Able(member wire.Key) bool {
	presence := c.present[member]
	return presence != nil && !presence.Blank && !presence.Halted && presence.Epoch >= c.lost.Epoch && c.synced[member]
}

// canState reports whether a member can be expected to give a statement, for which it must be in the cohort and sync.
// One that has halted moves only once it is shown an order, so it gets the benefit of the doubt: its recovery must be finished anyway.
func (c *Canvass) canState(member wire.Key) bool {
	presence := c.present[member]
	return presence != nil && (presence.Halted || presence.Cohort == c.lost.ID && c.synced[member])
}
