package kv

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

const (
	// stageLife bounds how much a restart has to do again. It outlasts most intents, which are then never looked up in the store.
	stageLife = 4 * time.Second
	// changeBytes is roughly what a staged change costs in memory beyond its key and value.
	changeBytes = 100
)

// Lazy is a Disk on which changes that can be worked out again may wait in memory. A key that is
// changed many times meanwhile is then written once, and all are written in order of key.
//
// Whoever stages a change must first have written ahead all that it takes to stage it again after
// a crash, which loses whatever still waits. Other users need not know: Write, Snapshot and Purge
// all put the staged changes on the disk first.
type Lazy struct {
	Disk
	staged       table
	bytes, limit int
	// lastCount is how many changes were last written together, as a guess at the next number.
	lastCount int
	clock     host.Clock
	alarm     *host.Alarm
}

// NewLazy lets up to limitBytes wait above a disk.
func NewLazy(h host.Host, disk Disk, limitBytes int) *Lazy {
	l := &Lazy{Disk: disk, limit: limitBytes, clock: h}
	l.alarm = host.NewAlarm(h, l.settle)
	return l
}

// Staging reports whether any change waits.
func (l *Lazy) Staging() bool { return len(l.staged.changes) > 0 }

// Stage makes a layer's changes visible at once. They reach the disk together, and in order with
// those of Write and Stage, but AfterSync does not wait for them.
func (l *Lazy) Stage(layer *Layer) {
	if !l.Staging() && l.limit > 0 {
		// An arc's voters stage the same changes. If they all wrote them at the same block, it would wait for that.
		l.bytes = int(l.clock.Elapsed() % time.Duration(l.limit/2+1))
		l.staged.reserve(l.lastCount + l.lastCount/2) // the last may have been written early
	}
	if l.bytes += l.staged.absorb(&layer.own); l.bytes+len(l.staged.changes)*changeBytes > l.limit {
		l.settle()
	} else {
		l.alarm.Within(stageLife)
	}
}

// WriteAhead is a Write that overtakes what is staged. Its keys must never be staged.
func (l *Lazy) WriteAhead(changes []Change, cleared ...Range) { l.Disk.Write(changes, cleared...) }

func (l *Lazy) settle() {
	if l.Staging() {
		changes := l.staged.inOrder()
		l.staged, l.bytes, l.lastCount = table{}, 0, len(l.staged.changes)
		l.alarm.Clear()
		l.Disk.Write(changes)
	}
}

// Get implements Reader.
func (l *Lazy) Get(key []byte) []byte {
	if !l.Staging() {
		return l.Disk.Get(key)
	}
	return l.get(key, hashOf(key))
}

func (l *Lazy) get(key []byte, hash uint32) []byte {
	if value, known := l.staged.find(key, hash); known {
		return value
	}
	return l.Disk.Get(key)
}

// Scan implements Reader.
func (l *Lazy) Scan(within Range, visit func(key, value []byte) bool) {
	if l.Staging() {
		ScanOver(l.Disk, within, l.staged.from(within), visit)
	} else {
		l.Disk.Scan(within, visit)
	}
}

// Write implements Disk.
func (l *Lazy) Write(changes []Change, cleared ...Range) {
	l.settle()
	l.Disk.Write(changes, cleared...)
}

// Snapshot implements Disk.
func (l *Lazy) Snapshot() Snapshot {
	l.settle()
	return l.Disk.Snapshot()
}

// Purge implements Disk.
func (l *Lazy) Purge(done func()) {
	l.settle()
	l.Disk.Purge(done)
}
