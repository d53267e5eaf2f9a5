// Package store is a peer's kv.Disk, on Pebble.
//
// Writes go to Pebble's log without a sync, so they are visible at once and a crash keeps a
// prefix of them. One goroutine syncs the log for everyone who waits. A store that cannot read or
// write never answers again: it calls Config.Fatal.
package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// DefaultMemoryBytes suits a peer that votes in a few arcs.
const DefaultMemoryBytes = 20 << 20

// These say how many times larger the memory is than each of its parts. Pebble has the rest.
const (
	recentShare = 5
	stagedShare = 12
	filterShare = 32
)

var formatKey, format = []byte("v"), []byte{1}

// Config says where a store lives and how it reports.
type Config struct {
	Dir string
	// FS is the real file system if nil.
	FS vfs.FS
	// MemoryBytes bounds write buffers and cached blocks together. They grow only with use.
	MemoryBytes uint64
	// MostlyAbsent, if set, is the prefix of keys that are looked up far more often than found.
	MostlyAbsent []byte
	// Post runs AfterSync's callbacks on the owner's goroutine, in order.
	Post func(func())
	// Fatal is told of an I/O error, on any goroutine, and must not return. If nil, the error is
	// printed and the process exits.
	Fatal func(error)
}

// Store implements kv.Disk. Only one goroutine may use it.
type Store struct {
	reader
	config Config
	db     *pebble.DB
	// snapshots are those still open.
	snapshots map[*snapshot]struct{}
	recent    recent
	absences  absences
	ballast   ballast
	purger    purger
	// seeker serves Get from one write to the next. Unlike Pebble's own Get, it asks the last
	// level's Bloom filters, which matters because every new request id is an absent key.
	seeker *pebble.Iterator

	mu sync.Mutex
	// dirty is whether anything was written after the last sync began.
	dirty   bool
	waiting []func()
	wake    chan struct{}
	syncer  sync.WaitGroup
}

// Open opens the store in a directory, or makes an empty one.
func Open(config Config) (*Store, error) {
	if config.FS == nil {
		config.FS = vfs.Default // which also leaves out Pebble's watch for slow disks, and its tickers
	}
	if config.Fatal == nil {
		config.Fatal = exit
	}
	s := &Store{config: config, snapshots: map[*snapshot]struct{}{}, wake: make(chan struct{}, 1), dirty: true}
	s.config.MemoryBytes = cmp.Or(config.MemoryBytes, DefaultMemoryBytes)
	s.recent = newRecent(int(s.config.MemoryBytes / recentShare))
	s.absences.prefix, s.absences.words = config.MostlyAbsent, int(s.config.MemoryBytes/filterShare/8)
	s.ballast = ballast{files: config.FS, dir: config.Dir}
	s.ballast.keep(minWorkingBytes)
	s.purger.due = true
	s.config.FS = purgeableFS{vfs.OnDiskFull(config.FS, s.ballast.shed), &s.purger}
	db, err := pebble.Open(config.Dir, s.options())
	if pebble.IsCorruptionError(err) {
		return nil, s.corrupt(err)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open the store in %s: %w", config.Dir, err)
	}
	s.db, s.reader = db, reader{from: db, check: s.check}
	switch found := s.Get(formatKey); {
	case found == nil:
		s.Write([]kv.Change{{Key: formatKey, Value: format}})
	case !bytes.Equal(found, format):
		s.closeSeeker()
		db.Close()
		return nil, fmt.Errorf("the store in %s has format %d, and this release reads %d: install a newer one", config.Dir, found[0], format[0])
	}
	s.keepBallast()
	s.syncer.Go(s.syncAll)
	return s, nil
}

func (s *Store) corrupt(err error) error {
	return fmt.Errorf("%w in %s: %w", kv.ErrCorrupt, s.config.Dir, err)
}

func (s *Store) check(err error) {
	if err != nil {
		if pebble.IsCorruptionError(err) {
			s.config.Fatal(s.corrupt(err))
		}
		s.config.Fatal(fmt.Errorf("the store in %s failed: %w; free some space or repair the disk and start the peer again, "+
			"or delete that directory and the peer will copy its arcs afresh", s.config.Dir, err))
	}
}

func exit(err error) {
	fmt.Fprintln(os.Stderr, "ringcohort:", err)
	os.Exit(1)
}

// Get implements kv.Reader.
func (s *Store) Get(key []byte) []byte {
	if s.absences.covers(key) {
		if s.absences.lacks(key) {
			return nil
		}
		value := s.seek(key)
		if value == nil {
			s.missed()
		}
		return value
	}
	value, ok := s.recent.get(key)
	if !ok {
		if value = s.seek(key); value != nil {
			s.recent.put(key, value)
		}
	}
	return value
}

func (s *Store) seek(key []byte) []byte {
	if s.seeker == nil {
		var err error
		s.seeker, err = s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		s.check(err)
	}
	if s.purger.active {
		defer s.closeSeeker()
	}
	if !s.seeker.SeekPrefixGE(key) {
		s.check(s.seeker.Error())
		return nil
	}
	value, err := s.seeker.ValueAndErr()
	s.check(err)
	return bytes.Clone(value)
}

func (s *Store) closeSeeker() {
	if s.seeker != nil {
		s.check(s.seeker.Close())
		s.seeker = nil
	}
}

// Write implements kv.Disk.
func (s *Store) Write(changes []kv.Change, cleared ...kv.Range) {
	s.closeSeeker()
	s.purger.note(changes, cleared)
	batch := s.newBatch(changes)
	for _, within := range cleared {
		if bytes.Compare(within.Start, within.End) < 0 {
			s.check(batch.DeleteRange(within.Start, within.End, nil))
			s.recent.forget(within)
		}
	}
	for _, change := range changes {
		if s.absences.covers(change.Key) {
			s.absences.written(change.Key)
		} else {
			s.recent.put(change.Key, change.Value)
		}
		if change.Value == nil {
			s.check(batch.Delete(change.Key, nil))
		} else {
			s.check(batch.Set(change.Key, change.Value, nil))
		}
	}
	s.ballast.written += batch.Len() // committing empties a large batch
	s.commit(func() error { return batch.Commit(pebble.NoSync) })
	if s.ballast.written > ballastStep {
		s.keepBallast()
	}
	s.check(batch.Close())
	s.mu.Lock()
	s.dirty = true
	s.mu.Unlock()
}

// newBatch has room for the changes, since growing a large one copies it again and again.
func (s *Store) newBatch(changes []kv.Change) *pebble.Batch {
	const headerBytes, changeBytes = 12, 11
	size := headerBytes
	for _, change := range changes {
		size += changeBytes + len(change.Key) + len(change.Value)
	}
	return s.db.NewBatchWithSize(size)
}

// commit also reports the error that Pebble panics with once its log has failed.
func (s *Store) commit(write func() error) {
	defer func() {
		if cause := recover(); cause != nil {
			s.check(fmt.Errorf("%v", cause))
		}
	}()
	s.check(write())
}

// StagedBytes is the memory that the store leaves for a kv.Lazy above it.
func (s *Store) StagedBytes() int { return int(s.config.MemoryBytes / stagedShare) }

// Usage implements kv.Disk. Any goroutine may call it.
func (s *Store) Usage() (used, free uint64) {
	used = s.db.Metrics().DiskSpaceUsage()
	disk, err := s.config.FS.GetDiskUsage(s.config.Dir)
	if errors.Is(err, vfs.ErrUnsupported) {
		return used, math.MaxInt64 // a file system in memory
	}
	s.check(err)
	return used, disk.AvailBytes - min(disk.AvailBytes, s.workingBytes(used))
}

// Close makes every write durable, and ends any snapshots. The store must no longer be in use.
func (s *Store) Close() error {
	s.purger.close()
	s.absences.close()
	close(s.wake)
	s.syncer.Wait()
	s.closeSeeker()
	for open := range s.snapshots {
		open.Close()
	}
	return s.db.Close()
}
