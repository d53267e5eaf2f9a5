package revival

import (
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Able reports whether a member has said that it has reached the cohort, remembers its votes, can sync, and has not halted.
func (c *Canvass) Able(member wire.Key) bool {
	presence := c.present[member]
	return presence != nil && !presence.Blank && !presence.Halted && presence.Epoch >= c.lost.Epoch && c.synced[member]
}

// canHalt reports whether a member can be expected to halt and store a nominee, for which it must be in the cohort and sync.
// One that has halted moves only once it is shown an order, so it gets the benefit of the doubt: its recovery must be finished anyway.
func (c *Canvass) canHalt(member wire.Key) bool {
	presence := c.present[member]
	return presence != nil && c.testified[member] != nil && (presence.Halted || presence.Cohort == c.lost.ID && c.synced[member])
}

// IsEmpty reports whether a member has said that it has no copy.
func (c *Canvass) IsEmpty(member wire.Key) bool {
	answer := c.testified[member]
	return answer != nil && answer.Testimony.Empty
}

// CanCoordinate reports whether some member that would get a seat accepts connections.
func (c *Canvass) CanCoordinate() bool {
	return slices.ContainsFunc(c.lost.Members(), func(m wire.Member) bool {
		return c.canHalt(m.ID) && !c.IsEmpty(m.ID) && (m.Public || c.testified[m.ID].Testimony.Public)
	})
}

// NonePublic refuses a recovery whose cohort would have no coordinator.
func NonePublic(lost *lineage.Cohort) error {
	return fmt.Errorf("none of the survivors of arc %s accepts connections: restart one with --advertise", lost.Arc.Arc)
}
