package v5

import (
	"encoding/binary"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A pin keeps a copy of each head and list item before its first change. The copies count as the app's
// overhead. Writes come first: a pin that has no room for a copy ends, as does one that leaves a write none.

const (
	// smallKept is what an app's pins may keep even in a full arc or quota. It leaves writes half of their overdraft.
	smallKept = writeOverdraft / 2
	maxKept   = maxGroupBytes
)

func keptPrefix(arc ring.Arc, pin *wire.Pin) []byte {
	return binary.BigEndian.AppendUint64(spaceUpkeep.key(arc.Start, wire.ID{'k'}), pin.Stamp)
}

// newerItem reports whether a key is that of a list item which came after a pin.
func newerItem(key []byte, pin *wire.Pin) bool {
	return space(key[1]) == spaceItem && binary.BigEndian.Uint64(key[len(key)-8:]) >= pin.Stamp
}

// keepForPins is called before any stored key changes.
func (b *block) keepForPins(key []byte) {
	if s := space(key[1]); !b.rules5() || s != spaceHead && s != spaceItem {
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
			if old = b.layer.Get(key); old == nil {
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
	return (kept <= smallKept || kept <= maxKept && inQuota && !b.Full) && (more == 0 || b.layer.work < 4*blockWork)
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
	if failed != overdraftUsed && failed != cannotLend || !p.rules5() {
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
