package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// settled is the state after some patch: Pebble, under the brief records that are still in the log.
// The owner reads it while the settler changes it, but only through the patches that are changing it.
type settled struct {
	tables reader
	briefs briefs
	// number is that of Pebble's last write, and retired is under its retiredKey. They are the settler's.
	number, retired uint64

	mu sync.Mutex
	// seeker serves Get from one batch to the next. Unlike Pebble's own Get, it asks the last
	// level's Bloom filters, which matters because every new request id is an absent key.
	seeker *pebble.Iterator
	// flushed is a seeker of the tables alone, which have the writes up to flushedNumber. It lasts until they have changed.
	flushed       *pebble.Iterator
	flushedNumber uint64
	tablesChanged atomic.Bool
	// compactions counts those that wait for the room of the tables which a seeker would hold on to.
	compactions int
}

// Get implements kv.Reader.
func (d *settled) Get(key []byte) []byte {
	if b := d.briefs.find(key); b != nil {
		return d.valueOf(key, b)
	}
	value, err := d.seek(key)
	d.tables.check(err)
	return value
}

func (d *settled) valueOf(key []byte, b *brief) []byte {
	value, err := d.briefs.read(b)
	if d.tables.check(err); value == nil {
		return d.tables.Get(key) // its file has just retired
	}
	return value
}

// Scan implements kv.Reader.
func (d *settled) Scan(within kv.Range, visit func(key, value []byte) bool) {
	if !within.Overlaps(kv.Agreement) {
		d.tables.Scan(within, visit)
		return
	}
	next := d.briefs.in(within)
	kv.ScanOver(d.tables, within, func() (kv.Change, bool) {
		key, b := next()
		if b == nil {
			return kv.Change{}, false
		}
		return kv.Change{Key: key, Value: d.valueOf(key, b)}, true
	}, visit)
}

func (d *settled) seek(key []byte) (value []byte, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.seeker == nil {
		if d.seeker, err = d.tables.from.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	return d.seekWith(d.seeker, key)
}

// getFlushed reports false unless the tables have a key's last write.
func (d *settled) getFlushed(key []byte, lastWrite uint64) ([]byte, bool) {
	value, ok, err := d.seekFlushed(key, lastWrite)
	d.tables.check(err)
	return value, ok
}

func (d *settled) seekFlushed(key []byte, lastWrite uint64) (value []byte, ok bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.compactions > 0 {
		return nil, false, nil
	}
	if d.flushed == nil {
		if d.flushed, err = d.tables.from.NewIter(&pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: true}); err != nil {
			return nil, false, err
		}
		if d.flushedNumber = 0; d.flushed.SeekGE(numberPrefix) && bytes.HasPrefix(d.flushed.Key(), numberPrefix) {
			d.flushedNumber = binary.BigEndian.Uint64(d.flushed.Key()[len(numberPrefix):])
		}
	}
	if lastWrite > d.flushedNumber {
		return nil, false, d.flushed.Error()
	}
	value, err = d.seekWith(d.flushed, key)
	return value, true, err
}

func (d *settled) seekWith(seeker *pebble.Iterator, key []byte) ([]byte, error) {
	if d.compactions > 0 {
		defer drop(&d.seeker)
	}
	if !seeker.SeekPrefixGE(key) {
		return nil, seeker.Error()
	}
	value, err := seeker.ValueAndErr()
	return bytes.Clone(value), err
}

func drop(seeker **pebble.Iterator) {
	if *seeker != nil {
		_ = (*seeker).Close() // it has only the error of its last seek
		*seeker = nil
	}
}

// renewSeekers follows each batch.
func (d *settled) renewSeekers() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if drop(&d.seeker); d.tablesChanged.Swap(false) {
		drop(&d.flushed)
	}
}

func (d *settled) closeSeeker() { d.countCompactions(0) }

func (d *settled) countCompactions(more int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.compactions += more
	drop(&d.seeker)
	drop(&d.flushed)
}

// settle applies the sealed patches up to a number, whose writes must have been synced.
func (s *Store) settle(number uint64) {
	s.mu.Lock()
	sealed := slices.Clone(s.unsettled.sealed)
	s.mu.Unlock()
	for _, p := range sealed {
		if p.last > number {
			break
		}
		s.settled.briefs.apply(p)
		lasting := p.Changes
		if len(p.places) > 0 {
			lasting = slices.DeleteFunc(slices.Clone(lasting), func(c kv.Change) bool { return c.Value != nil && kv.IsBrief(c.Key) })
		}
		s.commit(p.last, lasting, p.Cleared)
		s.ease(s.unsettled.dropOldest)
	}
}

// settleNow is for a start, when there is no syncer yet.
func (s *Store) settleNow() {
	s.log.settles = s.unsettled.seal(s.written)
	s.settle(s.written)
}

// commit gives Pebble a batch, after which it has the writes up to a number.
func (s *Store) commit(number uint64, changes []kv.Change, cleared []kv.Range) {
	const fixedBytes, lengthBytes = 128, 11
	d, batch := &s.settled, s.db.NewBatchWithSize(fixedBytes+bytesOf(changes, lengthBytes), pebble.WithMaxRetainedSizeBytes(s.StagedBytes()))
	for _, within := range cleared {
		s.check(batch.DeleteRange(within.Start, within.End, nil))
	}
	s.check(batch.Set(retiredKey, binary.BigEndian.AppendUint64(nil, d.retired), nil))
	if number != d.number {
		s.check(batch.SingleDelete(numberKey(d.number), nil))
		s.check(batch.Set(numberKey(number), []byte{1}, nil))
	}
	for _, change := range changes {
		if change.Value == nil {
			s.check(batch.Delete(change.Key, nil))
		} else {
			s.check(batch.Set(change.Key, change.Value, nil))
		}
	}
	s.check(batch.Commit(pebble.NoSync))
	s.check(batch.Close())
	d.number = number
	d.renewSeekers()
}

// retire has Pebble take over from the log's oldest files, in the background. It waits
// for those before them, which bounds the log if the disk is slow.
func (s *Store) retire(old []*logFile, mostBytes int64, done func()) {
	s.awaitRetirement()
	through := s.log.settles
	if len(s.log.live) > 0 {
		through = 0
		for _, f := range old {
			through = max(through, f.last)
		}
	}
	s.ease(func() { s.retiring = true })
	s.settler.add(func() {
		d := &s.settled
		s.keepBriefs(old)
		if through > d.retired && d.number > 0 {
			d.retired = through
			s.commit(d.number, nil, nil)
		}
		flushed, err := s.db.AsyncFlush()
		s.check(err)
		go func() {
			<-flushed
			s.log.release(old, mostBytes)
			done()
			s.ease(func() { s.retiring = false })
		}()
	})
}

// keepBriefs moves to Pebble the brief records that have outlived their files.
func (s *Store) keepBriefs(old []*logFile) {
	d, size := &s.settled, 0
	var kept []kv.Change
	move := func() {
		s.commit(d.number, kept, nil)
		d.briefs.forget(kept)
		kept, size = nil, 0
	}
	next := d.briefs.in(kv.Agreement)
	for key, b := next(); b != nil; key, b = next() {
		if !slices.Contains(old, b.file) {
			continue
		}
		if kept, size = append(kept, kv.Change{Key: key, Value: d.valueOf(key, b)}), size+b.size; size >= patchBytes {
			move()
		}
	}
	if kept != nil {
		move()
	}
	for _, f := range old {
		s.check(f.closeReader())
	}
}

func (s *Store) awaitRetirement() {
	s.mu.Lock()
	s.unlockAfter(func() bool { return s.retiring })
}

// retireAll returns once Pebble has flushed all that has been settled, and the log has only the files that it still needs.
func (s *Store) retireAll() {
	s.beginRetiringAll(func() {})
	s.awaitRetirement()
}

func (s *Store) beginRetiringAll(done func()) {
	s.check(s.endFile())
	s.awaitRetirement()
	s.log.release(nil, 0) // or the next sync would reuse a spare file, and its deleted values would outlast a purge
	s.retire(s.log.takeOldest(math.MaxInt64), 0, done)
}
