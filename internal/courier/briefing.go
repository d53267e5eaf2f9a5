package courier

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client that remembers a cohort need meet nobody but its voters, who could hide for ever the checkpoint that
// retired them. So it also asks its seeds, as a first contact would, and believes no proof until one has answered.
// That takes fewer round trips than the proof. If none does, nothing is served.

// maxHeld bounds the proofs that wait. The errands of any others try again.
const maxHeld = 256

// briefing is that question, from when it is due until it is answered.
type briefing struct {
	asked []wire.Hint
	held  []proofMessage
	// timer is nil unless it is being put.
	timer host.Timer
}

// UseStore has a client's courier keep its cohorts in a store, and begin with those that are there.
func (c *Courier) UseStore(store lineage.Store, inMemory int) {
	if c.directory.UseStore(store, inMemory) > 0 {
		c.briefing = &briefing{}
	}
}

// askForBriefing prefers seeds that have no part in the first errand's cohort.
func (c *Courier) askForBriefing(at ring.Position) {
	b := c.briefing
	if b == nil || b.timer != nil {
		return
	}
	cohort := c.directory.At(at)
	var others, members []wire.Hint
	for _, seed := range c.seeds(at) {
		if cohort != nil && cohort.Has(seed.ID) {
			members = append(members, seed)
		} else {
			others = append(others, seed)
		}
	}
	c.askSeeds(slices.AppendSeq(slices.Collect(slices.Chunk(others, paths)), slices.Chunk(members, paths)), 0)
}

func (c *Courier) askSeeds(rounds [][]wire.Hint, round int) {
	b := c.briefing
	seeds := slices.Concat(rounds...)
	switch {
	case round >= maxStalls && len(c.waiting) == 0: // the next errand asks again
		b.timer = nil
		return
	case round < min(maxStalls, len(rounds)):
		seeds = rounds[round]
	}
	for _, seed := range seeds {
		if !slices.Contains(b.asked, seed) {
			b.asked = append(b.asked, seed)
		}
		c.host.Send(host.Addr{ID: seed.ID, Dial: seed.Addr}, &wire.CheckpointSwap{Have: c.trust.Digests()})
	}
	b.timer = c.host.After(c.backOff(c.patience(kindLocate, host.Pace{}), round), func() { c.askSeeds(rounds, round+1) })
}

// takeBriefing follows the owner's adoption of an answer's checkpoints. A seed may be known by its address alone.
func (c *Courier) takeBriefing(from host.Addr) {
	sent := func(seed wire.Hint) bool {
		return seed.ID == from.ID || seed.ID == wire.Key{} && seed.Addr == from.Dial
	}
	if b := c.briefing; b != nil && slices.ContainsFunc(b.asked, sent) {
		c.endBriefing()
	}
}

// holds reports whether a proof must wait.
func (b *briefing) holds(p proofMessage) bool {
	if b != nil && len(b.held) < maxHeld {
		b.held = append(b.held, p)
	}
	return b != nil
}

func (c *Courier) endBriefing() {
	b := c.briefing
	if b.timer != nil {
		b.timer.Stop()
	}
	c.briefing = nil
	for _, r := range slices.Clone(c.busy) {
		if c.directory.Get(r.cohort.ID) == nil {
			for _, e := range slices.Clone(r.errands) {
				c.place(e)
			}
		}
	}
	for _, p := range b.held {
		c.takeProof(p)
	}
}
