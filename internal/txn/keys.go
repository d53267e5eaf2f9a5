package txn

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every kind of key that shares a space with another is built here. They differ in length, or in a byte that no sender picks.

// space is a stored key's second byte. A position follows it, and then what is noted here.
type space byte

const (
	spaceTombstone space = 'b' // app, group, height, key: the time of its deletion, and its label
	spaceChange    space = 'c' // app, group, height, key: nothing; see also dueKey
	spaceErasures  space = 'd' // app: wire.Erasures; app, zero: deletions; see also spaceLoan
	spaceRead      space = 'e' // app, deadline and body: wire.Memo of a read across arcs
	spaceGroup     space = 'g' // app, group: the group's bytes; see also spendingKey, changeLogKey, buriedKey and usedIDKey
	spaceItem      space = 'i' // app, name, item id: the item
	spaceHead      space = 'k' // app, name: wire.Head
	spaceExpiry    space = 'l' // app, name: the expiry of a key that has one
	spaceIndex     space = 'n' // the arc's depth, app, the key's position, name: nothing
	spaceOverhead  space = 'o' // app: wire.Overhead; see also forgivenKey and tombstoneCountKey
	spaceUsage     space = 'q' // app: wire.Usage; see also lentKey, owedKey, debtorKey, debtKey and restedKey
	spaceMemo      space = 'r' // app, request id: wire.Memo; see also sharedMarkKey
	spaceIntent    space = 't' // deadline, body: wire.Signed, or a marker
	spaceUpkeep    space = 'u' // nothing: wire.Upkeep; zero: wire.Timeline; one: wire.Recount; two: closedReads; see also indexBuildKey, pinsKey and keptPrefix
	spaceValue     space = 'v' // app, name: a value that is stored apart
	spaceGarbage   space = 'x' // app, name: the id up to which a list's items await deletion
)

// spaceLoan has, after app, group and the other end's group, the wire.Head of a loan's counter. It sorts
// before the keys, so that a recount knows an arc's allowance before its use.
const spaceLoan = spaceErasures

// spaces is in key order.
var spaces = []space{spaceTombstone, spaceChange, spaceErasures, spaceRead, spaceGroup, spaceItem, spaceHead, spaceExpiry, spaceIndex, spaceOverhead, spaceUsage, spaceMemo, spaceIntent, spaceUpkeep, spaceValue, spaceGarbage}

// MemoPrefix begins the keys of request ids, which every write looks up and seldom finds.
var MemoPrefix = []byte{'d', byte(spaceMemo)}

// RisingBounds set apart the spaces that an import or a copy fills in order. See journal/backups-at-size.md.
var RisingBounds = [][]byte{{'d', byte(spaceHead)}, {'d', byte(spaceHead + 1)}, {'d', byte(spaceIndex + 1)}}

const (
	prefixBytes = 2 + 8
	idBytes     = len(wire.ID{})
)

func (s space) key(p ring.Position, ids ...wire.ID) []byte {
	return s.appendKey(make([]byte, 0, prefixBytes+len(ids)*idBytes+8), p, ids...)
}

func (s space) appendKey(key []byte, p ring.Position, ids ...wire.ID) []byte {
	key = binary.BigEndian.AppendUint64(append(key, 'd', byte(s)), uint64(p))
	for i := range ids {
		key = append(key, ids[i][:]...)
	}
	return key
}

// twin is the key in this space that has the same position and ids as key.
func (s space) twin(key []byte) []byte {
	return append(append(make([]byte, 0, len(key)+8), 'd', byte(s)), key[2:]...)
}

func (s space) in(arc ring.Arc) kv.Range {
	return kv.Range{Start: s.key(arc.Start), End: kv.Prefixed(s.key(arc.Last())).End}
}

// from is the part of an arc's space that begins at cursor, or all of it if cursor lies elsewhere.
func (s space) from(arc ring.Arc, cursor []byte) kv.Range {
	within := s.in(arc)
	if string(cursor) > string(within.Start) && string(cursor) < string(within.End) {
		within.Start = cursor
	}
	return within
}

func headKey(p ring.Position, app wire.ID, name wire.Name) []byte {
	return spaceHead.key(p, app, name.Group, name.Key)
}

func itemKey(head []byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(spaceItem.twin(head), id)
}

// itemsBetween is a list's items with ids above after, up to and including last.
func itemsBetween(head []byte, after, last uint64) kv.Range {
	return kv.Range{Start: append(itemKey(head, after), 0), End: append(itemKey(head, last), 0)}
}

func intentKey(p ring.Position, deadline wire.Time, body wire.Hash) []byte {
	return append(binary.BigEndian.AppendUint64(spaceIntent.key(p), uint64(deadline)), body[:]...)
}

// The keys of spaceGroup, in which a sender picks every id.

// groupSizeKey takes any stored key of the group. One whose id looks like the end of a spendingKey gets a byte more.
func (c *Context) groupSizeKey(near []byte) []byte {
	key := spaceGroup.inGroup(near)
	if hasRecordMark(idOf(near, 1)) {
		return append(key, 1)
	}
	return key
}

// spendingKey takes any stored key at the group's position.
func spendingKey(near []byte, member wire.ShortID) []byte {
	return spaceGroup.key(positionOf(near), idOf(near, 0), RecordName(wire.ID{}, RecordGrant, member).Key)
}

func changeLogKey(key []byte) []byte { return append(spaceGroup.inGroup(key), 0) }

// buriedKey has the height of a key's tombstone.
func buriedKey(head []byte) []byte { return spaceGroup.twin(head) }

const usedIDSuffix = 2

// usedIDKey takes the key of the id's memo.
func usedIDKey(memo []byte) []byte { return append(spaceGroup.twin(memo), usedIDSuffix) }

func isUsedIDKey(key []byte) bool {
	return space(key[1]) == spaceGroup && len(key) == prefixBytes+2*idBytes+1 && key[len(key)-1] == usedIDSuffix
}

// sharedMarkKey is shorter than the key of any request's memo.
func sharedMarkKey(p ring.Position, app wire.ID, member wire.ShortID) []byte {
	return member.Append(spaceMemo.key(p, app))
}

// The keys that follow a head.

func expiryKey(head []byte) []byte { return spaceExpiry.twin(head) }

func valueKey(head []byte) []byte { return spaceValue.twin(head) }

func garbageKey(head []byte) []byte { return spaceGarbage.twin(head) }

// inGroup is the start of this space's keys for the group of a stored key.
func (s space) inGroup(key []byte) []byte { return s.twin(key[:prefixBytes+2*idBytes]) }

// logged is where a key's entry or tombstone lies, if a block at that height made it.
func (s space) logged(head []byte, height uint64) []byte {
	return append(binary.BigEndian.AppendUint64(s.inGroup(head), height), head[prefixBytes+2*idBytes:]...)
}

// firstDue is above every height. What follows it in a group's part of spaceChange is the group's expiries, soonest first.
const firstDue = 1 << 63

func dueKey(head []byte, expires wire.Time) []byte {
	return spaceChange.logged(head, firstDue|uint64(expires))
}

// logBefore is a group's entries or tombstones, up to a height.
func (s space) logBefore(group []byte, height uint64) kv.Range {
	return kv.Range{Start: s.inGroup(group), End: binary.BigEndian.AppendUint64(s.inGroup(group), height)}
}

// placeOf undoes logged.
func placeOf(entry []byte) (head []byte, height uint64) {
	rest := entry[prefixBytes+2*idBytes:]
	return append(spaceHead.inGroup(entry), rest[8:]...), binary.BigEndian.Uint64(rest)
}

func indexPrefix(arc ring.Arc) []byte {
	return append(spaceIndex.appendKey(make([]byte, 0, 2*prefixBytes+3*idBytes), arc.Start), arc.Depth)
}

// indexKey is where a head, or a bound among the heads, falls in an app's part of the index.
func indexKey(arc ring.Arc, app wire.ID, head []byte) []byte {
	return append(append(append(indexPrefix(arc), app[:]...), head[2:prefixBytes]...), head[prefixBytes+idBytes:]...)
}

// The keys of an app's counts in an arc.

func usageKey(half ring.Arc, app wire.ID) []byte { return spaceUsage.key(half.Start, app) }

func overheadKey(arc ring.Arc, app wire.ID) []byte { return spaceOverhead.key(arc.Start, app) }

func forgivenKey(arc ring.Arc, app wire.ID) []byte { return append(overheadKey(arc, app), 0) }

// tombstoneCountKey has the arc's depth, and the bytes of an app's tombstones since the arc began.
func tombstoneCountKey(arc ring.Arc, app wire.ID) []byte {
	return spaceOverhead.key(arc.Start, app, wire.ID{})
}

// erasuresKey is at the arc's start, so the upper half of a split counts from 0. Counts are only
// ever compared within one arc.
func erasuresKey(arc ring.Arc, app wire.ID) []byte { return spaceErasures.key(arc.Start, app) }

func deletionsKey(arc ring.Arc, app wire.ID) []byte {
	return spaceErasures.key(arc.Start, app, wire.ID{})
}

// lentKey names the count of the parts that an app has lent out of the arc, less those that it has borrowed.
func (b *block) lentKey(app wire.ID) []byte { return spaceUsage.key(b.Arc.Start, app, wire.ID{}) }

// owedKey names the count of what it owes to the stretch of the ring that has the other end of a loan.
func (b *block) owedKey(loan []byte) []byte {
	app, stretch := idOf(loan, 0), wire.ID{1}
	other := wire.Name{Group: idOf(loan, 2)}.Position(app)
	binary.BigEndian.PutUint64(stretch[1:], uint64(ring.ArcAt(other, b.Arc.Depth).Start))
	return spaceUsage.key(b.Arc.Start, app, stretch)
}

// debtorsPrefix begins the names of the counts that list the loans which an app has made from the arc.
func (b *block) debtorsPrefix(app wire.ID) []byte {
	return spaceUsage.key(b.Arc.Start, app, wire.ID{2})
}

// debtorKey names the count of what a loan's other end owes. That end comes first, since it is spread at random.
func (b *block) debtorKey(loan []byte) []byte {
	group, other := idOf(loan, 1), idOf(loan, 2)
	return slices.Concat(b.debtorsPrefix(idOf(loan, 0)), other[:], group[:])
}

// debtsPrefix begins the names of the counts that list what an app owes from the arc.
func (b *block) debtsPrefix(app wire.ID) []byte { return spaceUsage.key(b.Arc.Start, app, wire.ID{4}) }

func (b *block) debtKey(loan []byte) []byte {
	group, other := idOf(loan, 1), idOf(loan, 2)
	return slices.Concat(b.debtsPrefix(idOf(loan, 0)), group[:], other[:])
}

// restedKey names the time at which an app's read-only devices have all of their credit for holds again.
func (b *block) restedKey(app wire.ID) []byte { return spaceUsage.key(b.Arc.Start, app, wire.ID{3}) }

// The keys of spaceUpkeep.

func upkeepKey(arc ring.Arc) []byte { return spaceUpkeep.key(arc.Start) }

func timelineKey(half ring.Arc) []byte { return spaceUpkeep.key(half.Start, wire.ID{}) }

func recountKey(arc ring.Arc) []byte { return spaceUpkeep.key(arc.Start, wire.ID{1}) }

func closedSpanKey(half ring.Arc, n int) []byte {
	return spaceUpkeep.key(half.Start, wire.ID{2, byte(n)})
}

func tombstoneSweepKey(arc ring.Arc) []byte { return spaceUpkeep.key(arc.Start, wire.ID{'b'}) }

func indexBuildKey(arc ring.Arc) []byte { return spaceUpkeep.key(arc.Start, wire.ID{'i'}) }

func dueBuildKey(arc ring.Arc) []byte { return spaceUpkeep.key(arc.Start, wire.ID{'l'}) }

func keptPrefix(arc ring.Arc, pin *wire.Pin) []byte {
	return binary.BigEndian.AppendUint64(spaceUpkeep.key(arc.Start, wire.ID{'k'}), pin.Stamp)
}

// Pins and what they keep lie at their arc's start, so a split leaves all of it to the lower half to sweep.
func pinsPrefix(arc ring.Arc) []byte { return spaceUpkeep.key(arc.Start, wire.ID{'p'}) }

func pinsKey(arc ring.Arc, app wire.ID) []byte { return append(pinsPrefix(arc), app[:]...) }

func positionOf(key []byte) ring.Position { return ring.Position(binary.BigEndian.Uint64(key[2:])) }

func idOf(key []byte, i int) wire.ID { return wire.ID(key[prefixBytes+i*idBytes:]) }

func nameOf(head []byte) wire.Name { return wire.Name{Group: idOf(head, 1), Key: idOf(head, 2)} }

// storedBytes is what a key counts for in the Tally.
func storedBytes(key, value []byte) int {
	if value == nil {
		return 0
	}
	return len(key) + len(value)
}

// decode reads a stored record, and leaves into alone if there is none. A bad one stops
// the arc: see Fault.
func decode(value []byte, into wire.Record) {
	if value == nil {
		return
	}
	if err := wire.Parse(value, into); err != nil {
		panic(badRecord{fmt.Errorf("a %T does not decode: %w", into, err)})
	}
}

// Ranges is all of an arc's state, in key order.
func Ranges(arc ring.Arc) []kv.Range {
	ranges := make([]kv.Range, len(spaces))
	for i, s := range spaces {
		ranges[i] = s.in(arc)
	}
	return ranges
}
