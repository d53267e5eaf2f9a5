package v5

import (
	"encoding/binary"
	"fmt"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// space is a stored key's second byte. A position follows it, and then what is noted here.
type space byte

const (
	spaceErasures space = 'd' // app: wire.Erasures; app, zero: deletions; see also spaceLoan
	spaceRead     space = 'e' // app, deadline and body: wire.Memo of a read across arcs
	spaceGroup    space = 'g' // app, group: the group's bytes
	spaceItem     space = 'i' // app, name, item id: the item
	spaceHead     space = 'k' // app, name: wire.Head
	spaceOverhead space = 'o' // app: wire.Overhead
	spaceUsage    space = 'q' // app: wire.Usage; see also lentKey, owedKey and debtorKey
	spaceMemo     space = 'r' // app, request id: wire.Memo
	spaceIntent   space = 't' // deadline, body: wire.Signed, or a marker
	spaceUpkeep   space = 'u' // nothing: wire.Upkeep; zero: wire.Timeline; one: wire.Recount; two: closedReads; see also pinsKey and keptPrefix
	spaceGarbage  space = 'x' // app, name: the id up to which a list's items await deletion
)

// spaceLoan has, after app, group and the other end's group, the wire.Head of a loan's counter. It sorts
// before the keys, so that a recount knows an arc's allowance before its use.
const spaceLoan = spaceErasures

// spaces is in key order.
var spaces = []space{spaceErasures, spaceRead, spaceGroup, spaceItem, spaceHead, spaceOverhead, spaceUsage, spaceMemo, spaceIntent, spaceUpkeep, spaceGarbage}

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

func positionOf(key []byte) ring.Position { return ring.Position(binary.BigEndian.Uint64(key[2:])) }

func idOf(key []byte, i int) wire.ID { return wire.ID(key[prefixBytes+i*idBytes:]) }

// storedBytes is what a key counts for in the Tally.
func storedBytes(key, value []byte) int {
	if value == nil {
		return 0
	}
	return len(key) + len(value)
}

// decode reads a stored record, and leaves into alone if there is none. A bad one stops
// the arc: see txn.Fault.
func decode(value []byte, into wire.Record) {
	if value == nil {
		return
	}
	if err := wire.Parse(value, into); err != nil {
		panic(badRecord{fmt.Errorf("a %T does not decode: %w", into, err)})
	}
}

// ranges is all of an arc's state, in key order.
func ranges(arc ring.Arc) []kv.Range {
	ranges := make([]kv.Range, len(spaces))
	for i, s := range spaces {
		ranges[i] = s.in(arc)
	}
	return ranges
}

// badRecord is the panic for one of an arc's records that does not decode.
type badRecord struct{ error }

// BadRecord tells txn.Blame that only this arc is at fault.
func (badRecord) BadRecord() {}
