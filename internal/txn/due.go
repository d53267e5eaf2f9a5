package txn

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// From rules 7 on, a group lists its keys' expiries in order of time, so that a page of its changes finds the overdue ones
// at a cost that does not grow with the group. One soonest expiry for the group would need them all read again after each lapse.

// dueBy is the part of a group's list that has run out at some time.
func dueBy(group []byte, now wire.Time) kv.Range {
	return kv.Range{Start: spaceChange.logBefore(group, firstDue).End, End: spaceChange.logBefore(group, firstDue|uint64(now+1)).End}
}

// setDue stores a key's place in the list, or deletes it if value is nil. Either may have been done already.
func (b *block) setDue(head []byte, expires wire.Time, value []byte) {
	if c := (cell{name: nameOf(head)}); expires != 0 && c.isLogged() {
		key := dueKey(head, expires)
		b.set(key, storedBytes(key, b.layer.Get(key)), value)
	}
}

// lacksDue reports whether expiries that earlier rules stored may have yet to be listed.
func (c *Context) lacksDue(state kv.Reader) bool {
	return string(state.Get(dueBuildKey(c.Arc))) < string(spaceExpiry.in(c.Arc).End)
}

// advanceDue lists one more slice of the expiries that earlier rules stored, unless that is over.
func (b *block) advanceDue() {
	if !b.listingDue {
		return
	}
	key := dueBuildKey(b.Arc)
	cursor := b.layer.Layer.Get(key)
	var slice []kv.Change
	next := scanSome(&b.layer, spaceExpiry.from(b.Arc, cursor), maxSweepSteps, func(key, value []byte) bool {
		slice = append(slice, kv.Change{Key: key, Value: value})
		return true
	})
	for _, record := range slice {
		if isExpiryKey(b.Arc, record.Key) {
			b.setDue(record.Key, decodeExpiry(record.Value).at, indexed)
		}
	}
	if next == nil {
		next = censusOver
	}
	b.set(key, storedBytes(key, cursor), next)
}

// bequeathDue spares the upper half of a split from listing again, unless that would take it only one block.
func (b *block) bequeathDue() {
	if b.Tally.Bytes < maxSweepSteps*keyOverhead {
		return
	}
	if upper := dueBuildKey(b.Arc.Halves()[1]); b.layer.Get(upper) == nil {
		b.set(upper, 0, censusOver)
	}
}
