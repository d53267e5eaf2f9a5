package txn

import (
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A pin keeps a copy of each head, value and list item before its first change. The copies count as the app's
// overhead. Writes come first: a pin that has no room for a copy ends, as does one that leaves a write none.

const (
	// smallKept is what an app's pins may keep even in a full arc or quota. It leaves writes half of their overdraft.
	smallKept = writeOverdraft / 2
	maxKept   = MaxGroupBytes
	// keptSteps and keptBytes bound the copies that a scan reads ahead.
	keptSteps = 256
	keptBytes = 64 << 10
)

// newerItem reports whether a key is that of a list item which came after a pin.
func newerItem(key []byte, pin *wire.Pin) bool {
	return space(key[1]) == spaceItem && binary.BigEndian.Uint64(key[len(key)-8:]) >= pin.Stamp
}

// keepForPins is called before any stored key changes.
func (b *block) keepForPins(key []byte) {
	if s := space(key[1]); s != spaceHead && s != spaceItem && s != spaceValue {
		return
	}
	all := b.pinsOf(idOf(key, 0))
	for i := range all.List {
		pin := &all.List[i]
		if pin.Stamp == 0 || ended(*pin) || newerItem(key, pin) {
			continue
		}
		at := append(keptPrefix(b.Arc, pin), key...)
		var old []byte
		if b.layer.Get(at) == nil {
			if old = b.layer.Get(key); old == nil && space(key[1]) != spaceValue {
				old = b.encode(&wire.Head{})
			}
		}
		switch size := int64(storedBytes(at, old)); {
		case !b.roomToKeep(all, pin, size):
			b.endPin(pin)
		case old == nil:
			continue
		default:
			b.set(at, 0, old)
			b.chargeOverhead(all.app, size)
			pin.Bytes += size
		}
		b.savePins(all)
	}
}

// roomToKeep is asked at each change, so that a pin also gives way to an app that grows.
func (b *block) roomToKeep(all *pins, pin *wire.Pin, more int64) bool {
	kept, u := all.keptBytes()+more, b.usageOf(all.app)
	inQuota := pin.Quota == 0 || u.keyBytes()+u.overhead.Bytes+more <= pin.Quota
	return (kept <= smallKept || kept <= maxKept && inQuota && !b.Full) && (more == 0 || b.layer.work < 5*blockWork/2)
}

func (all *pins) keptBytes() (bytes int64) {
	for i := range all.List {
		bytes += all.List[i].Bytes
	}
	return bytes
}

// giveWay ends the pins whose copies are why an attempt has no room. It is then tried again, after a sweep.
func (p *part) giveWay(checkRoom func() failure) failure {
	failed := checkRoom()
	if failed != overdraftUsed && failed != cannotLend {
		return failed
	}
	all := p.pinsOf(p.txn.App)
	kept := all.keptBytes()
	if kept <= 0 {
		return failed
	}
	overhead := &p.usageOf(p.txn.App).overhead
	before := *overhead
	overhead.Bytes, overhead.Overdraft = before.Bytes-kept, before.Overdraft-kept
	without := checkRoom()
	*overhead = before
	if without.verdict != 0 {
		return failed
	}
	for i := range all.List {
		if pin := &all.List[i]; pin.Bytes > 0 {
			p.endPin(pin)
		}
	}
	p.savePins(all)
	return failure{verdict: wire.VerdictRetry}
}

// dropKept deletes an ended pin's copies until the meter reads end, and reports whether none are left.
func (b *block) dropKept(app wire.ID, pin *wire.Pin, end int) bool {
	if pin.Bytes == 0 || b.layer.work >= end {
		return pin.Bytes == 0
	}
	var gone []kv.Change
	scanSome(&b.layer, kv.Prefixed(keptPrefix(b.Arc, pin)), maxSweepSteps, func(key, value []byte) bool {
		gone = append(gone, kv.Change{Key: key, Value: value})
		return b.layer.work < end
	})
	for _, record := range gone {
		size := storedBytes(record.Key, record.Value)
		b.set(record.Key, size, nil)
		b.chargeOverhead(app, -int64(size))
		pin.Bytes -= int64(size)
	}
	return pin.Bytes == 0 || len(gone) == 0
}

// PinLabel is what the first op of a query has as its Label, to read a pinned state.
func PinLabel(id, stamp uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id), stamp)
}

func readsPin(q *wire.Query) bool { return len(q.Ops) > 0 && len(q.Ops[0].Label) == 16 }

// pinnedFor is the state that a query names, unless its pin has gone.
func pinnedFor(state kv.Reader, arc ring.Arc, q *wire.Query) (kv.Reader, bool) {
	label := q.Ops[0].Label
	pin := loadPins(state, arc, q.App).find(binary.BigEndian.Uint64(label))
	if pin == nil || pin.Phase != wire.PinReleased || pin.Stamp != binary.BigEndian.Uint64(label[8:]) {
		return nil, false
	}
	return pinned{state, pin, keptPrefix(arc, pin)}, true
}

// pinned shows one app's heads and items as they were. A key that came later has an absent head.
type pinned struct {
	live   kv.Reader
	pin    *wire.Pin
	prefix []byte
}

func (s pinned) kept(key []byte) []byte {
	return append(s.prefix[:len(s.prefix):len(s.prefix)], key...)
}

func (s pinned) Get(key []byte) []byte {
	if old := s.live.Get(s.kept(key)); old != nil {
		return old
	}
	return s.live.Get(key)
}

// Scan takes a range of heads, or of one list's items.
func (s pinned) Scan(within kv.Range, visit func(key, value []byte) bool) {
	for more := true; more; {
		layer, part, room := kv.NewLayer(s.live), within, keptBytes
		next := scanSome(s.live, kv.Range{Start: s.kept(within.Start), End: s.kept(within.End)}, keptSteps, func(key, old []byte) bool {
			layer.Set(key[len(s.prefix):], old)
			room -= len(old)
			return room > 0
		})
		if next != nil {
			part.End, within.Start = next[len(s.prefix):], next[len(s.prefix):]
		}
		layer.Scan(part, func(key, value []byte) bool {
			more = !newerItem(key, s.pin) && visit(key, value)
			return more
		})
		more = more && next != nil
	}
}
