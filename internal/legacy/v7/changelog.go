package v7

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A group's change log has one entry for each key, under the height of the block that last changed it or locked it for
// writing. Versions cannot serve, since they are reserved before they are applied. A deleted key leaves a tombstone.
//
// A key that is a group of its own has no entry, so that it costs no more to write: a cursor carries its version.
// Nor has one that earlier rules stored, until it changes. So a reader begins with a listing.
//
// Tombstones are bounded and not charged, so they never keep an app from writing. Dropping one raises
// its log's floor, and a reader whose cursor is below that starts again.

const (
	tombstoneLife = 7 * 24 * time.Hour
	maxTombstones = 10_000
	// Once an app's tombstones in an arc pass appTombstoneBytes, a group keeps only tombstoneBytesPerKey for each
	// of its keys. So one group's deletions can make others start again only if that is cheap.
	appTombstoneBytes    = 4 << 20
	tombstoneBytesPerKey = 2 * keyOverhead
	// A full arc keeps far fewer, but some: a reader starts again if any is dropped that was made while it listed the group.
	fullTombstoneBytesPerKey = keyOverhead / 4
)

// changeLog is a working copy of a group's wire.ChangeLog.
type changeLog struct {
	wire.ChangeLog
	key, stored []byte
	// grown is what the block has added to its Bytes.
	grown int64
	// lost counts the entries that the block has taken out.
	lost int64
}

func (b *block) changeLogOf(key []byte) *changeLog {
	key = changeLogKey(key)
	log := b.logByKey[string(key)]
	if log == nil {
		// Whatever an earlier log of the group knew is lost, even if this block dropped it.
		log = &changeLog{ChangeLog: wire.ChangeLog{Floor: b.Height + 1}, key: key, stored: b.layer.Get(key)}
		decode(log.stored, &log.ChangeLog)
		if b.logByKey == nil {
			b.logByKey = map[string]*changeLog{}
		}
		b.logByKey[string(key)], b.logs = log, append(b.logs, log)
	}
	return log
}

func (c *cell) isLogged() bool { return !c.alone() && !IsRecord(c.name) }

// logChange comes before a cell is saved.
func (b *block) logChange(c *cell) {
	head, was := &c.head, c.before.Changed
	if !c.isLogged() {
		return
	}
	switch head.Changed = was; {
	case head.Kind == wire.KindAbsent && len(head.Locks) == 0:
		head.Changed = 0
	case head.Version != c.before.Version || head.Expires != c.before.Expires || changing(head):
		head.Changed = b.Height
	}
	if was != head.Changed && was != 0 {
		entry := spaceChange.logged(c.key, was)
		if b.set(entry, storedBytes(entry, indexed), nil); head.Changed == 0 {
			log := b.changeLogOf(c.key)
			log.Entries, log.lost = log.Entries-1, log.lost+1
		}
	}
	if was != head.Changed && head.Changed != 0 {
		if b.set(spaceChange.logged(c.key, head.Changed), 0, indexed); was == 0 {
			b.changeLogOf(c.key).Entries++
		}
	}
	switch existed, exists := c.before.Kind != wire.KindAbsent, head.Kind != wire.KindAbsent; {
	case existed && !exists:
		tombstone := append(binary.BigEndian.AppendUint64(nil, uint64(b.Time)), c.before.Label...)
		b.setTombstone(spaceTombstone.logged(c.key, b.Height), nil, tombstone)
	case exists && !existed && b.changeLogOf(c.key).Tombstones > 0:
		if height := b.layer.Get(buriedKey(c.key)); height != nil {
			key := spaceTombstone.logged(c.key, binary.BigEndian.Uint64(height))
			b.setTombstone(key, b.layer.Get(key), nil)
		}
	}
}

// setTombstone stores a new one, or drops an old one.
func (b *block) setTombstone(key, old, tombstone []byte) {
	head, height := placeOf(key)
	log, pointer, at := b.changeLogOf(key), buriedKey(head), binary.BigEndian.AppendUint64(nil, height)
	growth := int64(storedBytes(key, old) + storedBytes(key, tombstone) + storedBytes(pointer, at))
	if b.set(key, storedBytes(key, old), tombstone); tombstone != nil {
		b.set(pointer, 0, at)
		log.Tombstones++
	} else {
		b.set(pointer, storedBytes(pointer, at), nil)
		log.Tombstones, growth = log.Tombstones-1, -growth
	}
	log.Bytes, log.grown = log.Bytes+growth, log.grown+growth
}

// forgetDeletions drops tombstones whose keys have not come back.
func (b *block) forgetDeletions(tombstones []kv.Change) {
	for _, t := range tombstones {
		_, height := placeOf(t.Key)
		log := b.changeLogOf(t.Key)
		log.Floor = max(log.Floor, height+1)
		b.setTombstone(t.Key, t.Value, nil)
	}
}

func tombstoneBytes(arc ring.Arc, count []byte) int64 {
	if len(count) == 0 || count[0] != arc.Depth {
		return 0
	}
	return decodeCount(count[1:])
}

func (b *block) saveChangeLogs() {
	spare := RunSteps
	for _, log := range b.logs {
		if log.grown != 0 || log.lost > 0 && log.Tombstones > 0 {
			spare -= b.boundTombstones(log, spare)
		}
		var value []byte
		if log.Entries > 0 || log.Tombstones > 0 || b.layer.Get(b.groupSizeKey(log.key)) != nil {
			value = b.encode(&log.ChangeLog)
		}
		if !slices.Equal(value, log.stored) {
			b.set(log.key, storedBytes(log.key, log.stored), value)
		}
	}
}

// boundTombstones drops a log's oldest, if it has too many. That is once a block, since scanning a layer is slow.
// No meter sees this work. So past a spare number it only makes up for what the block did. It gives how many it dropped.
func (b *block) boundTombstones(log *changeLog, spare int) int {
	key := tombstoneCountKey(b.Arc, idOf(log.key, 0))
	stored := b.layer.Get(key)
	before := tombstoneBytes(b.Arc, stored)
	number, bytes := log.Tombstones-maxTombstones, min(before+log.grown-appTombstoneBytes, log.Bytes-log.Entries*tombstoneBytesPerKey)
	if b.Full && b.rules6() {
		bytes = log.Bytes
	} else if b.Full {
		bytes = log.Bytes - log.Entries*fullTombstoneBytesPerKey
	}
	var oldest []kv.Change
	if owed := log.grown + log.lost*tombstoneBytesPerKey; number > 0 || bytes > 0 {
		b.layer.Scan(kv.Prefixed(spaceTombstone.inGroup(log.key)), func(key, value []byte) bool {
			size := int64(storedBytes(key, value) + len(key))
			oldest = append(oldest, kv.Change{Key: key, Value: value})
			number, bytes, owed = number-1, bytes-size, owed-size
			return number > 0 || bytes > 0 && (owed > 0 || len(oldest) < spare)
		})
	}
	b.forgetDeletions(oldest)
	var count []byte
	if total := before + log.grown; total > 0 {
		count = binary.AppendVarint([]byte{b.Arc.Depth}, total)
	}
	b.set(key, storedBytes(key, stored), count)
	return len(oldest)
}

// oldTombstones looks at those from a cursor on. One from the far future is old too, since the clocks have been put back.
func oldTombstones(state kv.Reader, arc ring.Arc, cursor []byte, steps int, now wire.Time, life time.Duration) (old []kv.Change, next []byte) {
	next = scanSome(state, spaceTombstone.from(arc, cursor), steps, func(key, value []byte) bool {
		if made := wire.Time(binary.BigEndian.Uint64(value)); made.Add(life) < now || now.Add(life) < made {
			old = append(old, kv.Change{Key: key, Value: value})
		}
		return true
	})
	return old, next
}

func (b *block) sweepTombstones(steps int) {
	key := tombstoneSweepKey(b.Arc)
	cursor := b.layer.Get(key)
	old, next := oldTombstones(&b.layer, b.Arc, cursor, min(steps, RunSteps), b.Time, tombstoneLife)
	if b.forgetDeletions(old); !slices.Equal(cursor, next) {
		b.set(key, storedBytes(key, cursor), next)
	}
	if len(old) > 0 && next != nil {
		b.Tally.Debt += sweepSteps
	}
}
