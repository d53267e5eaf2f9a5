package revival

import "github.com/lanternfield/ringcohort/internal/wire"

// Able reports whether a member has said that it has a copy, remembers its votes, and has not halted.
func (c *Canvass) Able(member wire.Key) bool {
	presence := c.present[member]
	return presence != nil && !presence.Blank && !presence.Halted
}
