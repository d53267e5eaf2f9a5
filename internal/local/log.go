package local

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"
)

// A record is the format, its kind, the size of its sealed part, that part, and in a snapshot, the table's sealed chunks.
const (
	format                  = 1
	kindEvent, kindSnapshot = 1, 2
	headerBytes             = 6

	// A snapshot replaces the log once the events weigh a share of the last, or minEventsBytes. That bounds both what an
	// opening tab replays and how often a byte is written again.
	snapshotShare  = 8
	minEventsBytes = 512 << 10
	// recordBytes is the weight of a record, beyond its size.
	recordBytes = 2 << 10
)

// log keeps a state in step with a store that others append to. It is not safe for concurrent use.
type log struct {
	state
	store  Store
	sealer sealer
	// number is the last record's, or 0.
	number                     uint64
	snapshotBytes, eventsBytes int
	// changed is told of each event, and with nil, that the state was replaced.
	changed func(*event)
}

// update adds the event that decide makes of the present state, unless that is nil. If another tab adds one first, decide runs again.
// It gives the record's number, or 0.
func (l *log) update(decide func() (*event, error)) (uint64, error) {
	for refusedAt := uint64(0); ; {
		if err := l.catchUp(); err != nil {
			return 0, err
		}
		if l.number == refusedAt || l.number == 0 { // the store has been emptied
			if err := l.begin(); err != nil {
				return 0, err
			}
			refusedAt = 0
			continue
		}
		e, err := decide()
		if e == nil || err != nil {
			return 0, err
		}
		var c codec
		e.code(&c)
		record := l.record(kindEvent, l.number+1, c.out, 0)
		appended, err := l.store.Append(l.number, record, false)
		if err != nil {
			return 0, storeFailure(err)
		}
		if appended {
			l.took(record, e)
			return record.Number, nil
		}
		refusedAt = l.number
	}
}

// begin numbers a new log by the clock, so that a tab which had an earlier one takes it for a later snapshot.
func (l *log) begin() error {
	first := max(uint64(time.Now().UnixMicro()), l.number+1)
	l.state, l.number = state{replica: replica{table: table{{}}}, outbox: outbox{marker: rand.Text(), turn: first}}, 0
	l.changed(nil)
	return l.snapshot(first)
}

func (l *log) record(kind byte, number uint64, plain []byte, room int) Record {
	data := append(make([]byte, 0, len(plain)+room+64), format, kind, 0, 0, 0, 0)
	data = l.sealer.seal(data, number, plain)
	binary.BigEndian.PutUint32(data[2:], uint32(len(data)-headerBytes))
	return Record{number, data}
}

func (l *log) took(r Record, e *event) {
	l.number, l.eventsBytes = r.Number, l.eventsBytes+len(r.Data)+recordBytes
	l.apply(r.Number, e)
	l.changed(e)
}

func (l *log) catchUp() error {
	records, err := l.store.Read(l.number)
	for i := 0; err == nil && i < len(records); i++ {
		err = l.replay(records[i])
	}
	return storeFailure(err)
}

func (l *log) replay(r Record) error {
	if len(r.Data) < headerBytes || uint64(binary.BigEndian.Uint32(r.Data[2:])) > uint64(len(r.Data)-headerBytes) {
		return errDamaged
	}
	if r.Data[0] != format {
		return fmt.Errorf("it has format %d, and this release reads format %d", r.Data[0], format)
	}
	end := headerBytes + int(binary.BigEndian.Uint32(r.Data[2:]))
	plain, err := l.sealer.open(r.Number, r.Data[headerBytes:end])
	if err != nil {
		return err
	}
	c := reading(plain)
	if r.Data[1] == kindSnapshot {
		return l.restore(r, c, r.Data[end:])
	}
	var e event
	if e.code(c); c.short || c.in != "" || r.Number != l.number+1 {
		return errDamaged
	}
	l.took(r, &e)
	return nil
}

func (l *log) restore(r Record, c *codec, chunks []byte) error {
	var s state
	var sizes []uint64
	if s.code(c, &sizes); c.short || c.in != "" || len(sizes) == 0 || len(sizes) != len(s.table) {
		return errDamaged
	}
	if !s.table.lieIn(chunks, sizes) {
		return errDamaged
	}
	l.state, l.number, l.snapshotBytes, l.eventsBytes = s, r.Number, len(r.Data), 0
	l.changed(nil)
	return nil
}

// lieIn has the chunks' sealed bytes be parts of a snapshot, and reports whether they fill it.
func (t table) lieIn(data []byte, sizes []uint64) bool {
	for i, size := range sizes {
		if size > uint64(len(data)) {
			return false
		}
		if size > 0 {
			t[i].sealed, data = data[:size], data[size:]
		}
	}
	return len(data) == 0
}

func (l *log) needsSnapshot() bool {
	return len(l.staged) == 0 && l.eventsBytes > max(minEventsBytes, l.snapshotBytes/snapshotShare)
}

// snapshot replaces the log, unless another tab has added to it.
func (l *log) snapshot(number uint64) error {
	sealed, err := l.table.sealAll(l.sealer)
	if err != nil {
		return err
	}
	l.table = sealed
	sizes, total := make([]uint64, len(sealed)), 0
	for i := range sealed {
		sizes[i], total = uint64(len(sealed[i].sealed)), total+len(sealed[i].sealed)
	}
	var c codec
	l.code(&c, &sizes)
	record := l.record(kindSnapshot, number, c.out, total)
	for i := range sealed {
		record.Data = append(record.Data, sealed[i].sealed...)
	}
	sealed.lieIn(record.Data[len(record.Data)-total:], sizes) // so that the last snapshot's memory is freed
	appended, err := l.store.Append(l.number, record, true)
	if appended {
		l.number, l.snapshotBytes, l.eventsBytes = number, len(record.Data), 0
	}
	return storeFailure(err)
}
