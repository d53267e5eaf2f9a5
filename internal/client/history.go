package client

import (
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// historyOf is the same for two cohorts only if their heights and versions can be compared. Two recoveries of one
// cohort share a generation, and only the anchor tells them apart. So in a recovered arc it changes with the anchor.
func (c *Client) historyOf(cohort *lineage.Proved, at ring.Position) uint32 {
	if cohort.Generation == 0 {
		return binary.BigEndian.Uint32(c.trust.Ring[:]) // an app may have moved here with its cursors
	}
	anchor := c.trust.AnchorAt(at).Cohort
	return binary.BigEndian.Uint32(anchor[:]) + cohort.Generation
}
