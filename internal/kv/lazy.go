package kv

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/lanternfield/ringcohort/internal/host"
)

const (
	// stageLife bounds how much a restart has to do again.
	stageLife = time.Second
	// stagedOverhead is roughly what a staged change costs in memory beyond its key and value.
	stagedOverhead = 80
)

// Lazy is a Disk on which changes that can be worked out again may wait in memory. A key that is
// changed many times meanwhile is then written once, and all are written in order of key.
//
// Whoever stages a change must first have written ahead all that it takes to stage it again after
// a crash, which loses whatever still waits. Other users need not know: Write, Snapshot and Purge
// all put the staged changes on the disk first.
type Lazy struct {
	Disk
	staged map[string][]byte
	// Each staged key is in either ordered or unordered, and is put in order only when that is needed.
	ordered      btree.Set[string]
	unordered    []string
	bytes, limit int
	alarm        *host.Alarm
}

// NewLazy lets up to limitBytes wait above a disk.
func NewLazy(h host.Host, disk Disk, limitBytes int) *Lazy {
	l := &Lazy{Disk: disk, limit: limitBytes}
	l.alarm = host.NewAlarm(h, l.settle)
	return l
}

// Staging reports whether any change waits.
func (l *Lazy) Staging() bool { return len(l.staged) > 0 }

// Stage makes a layer's changes visible at once. They reach the disk together, and in order with
// those of Write and Stage, but AfterSync does not wait for them.
func (l *Lazy) Stage(layer *Layer) {
	if l.staged == nil {
		l.staged = make(map[string][]byte, len(layer.changes))
	}
	for key, value := range layer.changes {
		before, known := l.staged[key]
		if !known {
			l.unordered = append(l.unordered, key)
			l.bytes += len(key) + stagedOverhead
		}
		l.staged[key] = value
		l.bytes += len(value) - len(before)
	}
	if l.bytes > l.limit {
		l.settle()
	} else {
		l.alarm.Within(stageLife)
	}
}

// WriteAhead is a Write that overtakes what is staged. Its keys must never be staged.
func (l *Lazy) WriteAhead(changes []Change) { l.Disk.Write(changes) }

func (l *Lazy) order() {
	for _, key := range l.unordered {
		l.ordered.Insert(key)
	}
	l.unordered = l.unordered[:0]
}

func (l *Lazy) settle() {
	if !l.Staging() {
		return
	}
	l.order()
	changes := make([]Change, 0, len(l.staged))
	l.ordered.Scan(func(key string) bool {
		changes = append(changes, Change{Key: []byte(key), Value: l.staged[key]})
		return true
	})
	l.staged, l.ordered, l.unordered, l.bytes = nil, btree.Set[string]{}, nil, 0
	l.alarm.Clear()
	l.Disk.Write(changes)
}

// Get implements Reader.
func (l *Lazy) Get(key []byte) []byte {
	if value, ok := l.staged[string(key)]; ok {
		return value
	}
	return l.Disk.Get(key)
}

// Scan implements Reader.
func (l *Lazy) Scan(within Range, visit func(key, value []byte) bool) {
	l.order()
	keys := l.ordered.Iter()
	more := keys.Seek(string(within.Start))
	scanOver(l.Disk, l.staged, within, visit, func() (key string, ok bool) {
		if ok = more && keys.Key() < string(within.End); ok {
			key = keys.Key()
			more = keys.Next()
		}
		return key, ok
	})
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
