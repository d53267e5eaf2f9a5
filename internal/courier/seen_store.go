package courier

import (
	"bytes"
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// What a client has seen of an arc outlasts the arc's cohort, and with a store, the client's process.

// seenRecord is stored as its checksum, the two hashes, and the rest.
type seenRecord struct {
	// anchor is the one that the newest checkpoint had then.
	cohort, anchor wire.Hash
	seen           wire.Seen
	// unsaved is set if the store has an older one.
	unsaved bool
}

// KeepSeenIn must come before the first errand. The store is trusted, and clients of one ring may share it.
func (c *Courier) KeepSeenIn(store lineage.Store) { c.seenStore = store }

// SaveSeen stores what has been seen within seenGap of an arc's last record.
func (c *Courier) SaveSeen() {
	for arc := range c.seen {
		c.saveSeen(arc)
	}
}

func (r *route) keepSeen() {
	c, arc := r.courier, r.cohort.Arc.Arc
	if newest := c.directory.At(arc.Start); !c.client || newest == nil || newest.ID != r.cohort.ID {
		return
	}
	c.seen[arc] = seenRecord{r.cohort.ID, c.trust.AnchorAt(arc.Start).Cohort, r.seen, c.seenStore != nil}
	if now := c.host.Elapsed(); now >= r.nextSave {
		r.nextSave = now + seenGap
		c.saveSeen(arc)
	}
}

func (c *Courier) saveSeen(arc ring.Arc) {
	own := c.seen[arc]
	if !own.unsaved {
		return
	}
	own.unsaved = false
	c.seen[arc] = own
	if other := c.storedSeen(arc); other.anchor != own.anchor || other.seen.Height <= own.seen.Height {
		sum := wire.Sum("seen", &own.seen)
		c.seenStore.Put(wire.Arc{Arc: arc}.Key(nil), slices.Concat(sum[:], own.cohort[:], own.anchor[:], wire.Bytes(&own.seen)))
	}
}

func (c *Courier) storedSeen(arc ring.Arc) (record seenRecord) {
	const hashBytes = len(wire.Hash{})
	if c.seenStore == nil {
		return record
	}
	stored := c.seenStore.Get(wire.Arc{Arc: arc}.Key(nil))
	if len(stored) < 3*hashBytes {
		return record
	}
	_, err := record.seen.UnmarshalMsg(stored[3*hashBytes:])
	if sum := wire.Sum("seen", &record.seen); err != nil || !bytes.HasPrefix(stored, sum[:]) {
		return seenRecord{}
	}
	copy(record.cohort[:], stored[hashBytes:])
	copy(record.anchor[:], stored[2*hashBytes:])
	return record
}

// recallSeen gives the most that any cohort of an arc has proved, whatever its history. It drops the word of one that a later checkpoint
// disowns, or retired keys could shut a client out for good.
func (c *Courier) recallSeen(cohort *lineage.Cohort) (most wire.Seen) {
	for depth := range cohort.Arc.Depth + 1 {
		arc := ring.ArcAt(cohort.Arc.Start, depth)
		for _, record := range []seenRecord{c.storedSeen(arc), c.seen[arc]} {
			if record.seen.Height >= max(most.Height, 1) && (record.anchor == c.trust.AnchorAt(cohort.Arc.Start).Cohort || c.leadsTo(record.cohort, cohort)) {
				most = record.seen
			}
		}
	}
	return most
}

func (c *Courier) leadsTo(id wire.Hash, cohort *lineage.Cohort) bool {
	if id == cohort.ID || id == cohort.Previous && cohort.ID != c.trust.AnchorAt(cohort.Arc.Start).Cohort {
		return true
	}
	earlier := c.directory.Get(id)
	return earlier != nil && earlier.Generation == cohort.Generation && earlier.Epoch < cohort.Epoch
}

// hasStoredSeen reports whether an earlier process may have seen something at a position.
func (c *Courier) hasStoredSeen(at ring.Position) bool {
	for depth := range uint8(ring.MaxDepth + 1) {
		if c.storedSeen(ring.ArcAt(at, depth)).seen.Height > 0 {
			return true
		}
	}
	return false
}
