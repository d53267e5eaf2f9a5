package store

import (
	"context"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Even opening a store and deleting from it take room, and an overwritten value takes its room
// until a compaction meets it. So a store has working room, which only flushes and compactions may
// use: Usage never offers it, the ballast keeps it from other programs, and a write that finds it
// dented waits in memory while the store takes back what old values occupy, or writes could outrun the compactions.
// A voter signs no block before its sync, so few more come; if too many do, the owner waits after all.

const (
	// minWorkingBytes lets an empty store log, flush and compact a few of the largest blocks, even if
	// they refuse their writes. compactionTables is about the largest compaction.
	minWorkingBytes  = 64 << 20
	compactionTables = 48
	// busyLogBytes is what the log takes when it holds a few of the largest blocks.
	busyLogBytes = 20 << 20
	// lookBytes is how much is written between looks at the disk.
	lookBytes = 2 << 20
	// backlogShare is how many times larger the store's memory and working room are than the writes that may wait.
	backlogShare = 2
	// The log is as long as the store's memory, but for two bounds: what a start must read again, and a share of the disk.
	mostLogBytes = 256 << 20
	logShare     = 8
)

// room is how a store stands on its file system.
type room struct {
	// used is the store's own files, and left what it can have beside them, its ballast included.
	used, left uint64
	working    uint64
	// forLogs is what the logs will yet take, if writes go on.
	forLogs uint64
	// returning is the part of used that Pebble is about to delete, and compacting what a compaction has written so far.
	returning, compacting uint64
}

func (r room) lasting() uint64 { return r.left - min(r.left, r.forLogs) }

func (s *Store) room() room {
	r, logs := s.pebblesRoom(), uint64(s.log.bytes.Load())
	r.used, r.forLogs = r.used+logs, busyLogBytes-min(busyLogBytes, logs)
	disk, err := s.files.GetDiskUsage(s.config.Dir)
	if errors.Is(err, vfs.ErrUnsupported) {
		r.left = math.MaxInt64 // a file system in memory, or a share that tells no size
		return r
	}
	s.check(err)
	r.left = s.ballast.room(disk.AvailBytes)
	r.working = min(s.workingBytes(math.MaxInt64), (r.used+r.left)/2+lookBytes)
	s.files.blobs.left.Store(r.left)
	s.files.blobs.working.Store(r.working)
	s.nearEnd.Store(r.left < max(r.working, minWorkingBytes))
	return r
}

// pebblesRoom asks Pebble, which is slow, unless that was at rest when last asked and has made or deleted no file since.
func (s *Store) pebblesRoom() room {
	changes := s.files.changes.Load()
	if last := s.atRest.Load(); last != nil && last.changes == changes {
		return room{used: last.used}
	}
	m := s.db.Metrics()
	r := room{used: m.DiskSpaceUsage(), returning: m.Table.ObsoleteSize + m.BlobFiles.ObsoleteSize, compacting: uint64(max(m.Compact.InProgressBytes, 0))}
	s.files.blobs.unordered.Store(min(m.BlobFiles.LiveSize, mostBlobFiles*s.flushBytes()))
	if m.Compact.NumInProgress+m.Flush.NumInProgress == 0 && r.returning+m.Table.ZombieSize+m.BlobFiles.ZombieSize == 0 {
		s.atRest.Store(&rest{changes, r.used})
	}
	return r
}

type rest struct{ changes, used uint64 }

// workingBytes lets a store of some size flush its write buffers, and compact the results.
func (s *Store) workingBytes(used uint64) uint64 {
	return minWorkingBytes + min(used, s.config.MemoryBytes+compactionTables*s.tableBytes())
}

func (s *Store) backlogBytes() int {
	return int(min(s.config.MemoryBytes, minWorkingBytes) / backlogShare)
}

func (s *Store) logBytes(r room) int64 {
	return int64(min(s.config.MemoryBytes, mostLogBytes, (r.used+r.left)/logShare))
}

// look fits the ballast and the log to the disk.
func (s *Store) look() room {
	r := s.room()
	s.ballast.want(s.workingBytes(r.used))
	s.markBallast.want(markBallastBytes)
	s.log.budget = s.logBytes(r)
	return r
}

func (s *Store) markIsOnAnotherDisk() bool {
	data, err := s.files.Stat(s.ballast.dir)
	if err != nil {
		return false // it is about to be made, beside the mark
	}
	home, err := s.files.Stat(s.markBallast.dir)
	return err == nil && home.DeviceID() != data.DeviceID()
}

func (s *Store) closeBallasts() {
	s.ballast.close()
	s.markBallast.close()
}

// Usage implements kv.Disk. Any goroutine may call it.
func (s *Store) Usage() (used, free uint64) {
	r := s.room()
	atWork := min(r.returning+r.compacting, r.working, r.used) // these lie in the working room, which is not offered anyway
	return r.used - atWork, r.left + atWork - min(r.left+atWork, r.working)
}

// Bears reports whether the store can take another block, or piece of a copy, and still have room to work. One that grows an arc
// is refused sooner, so that deletes can follow. Any goroutine may call it.
func (s *Store) Bears(grows bool) bool {
	if !s.nearEnd.Load() {
		return true
	}
	r := s.room()
	s.mu.Lock()
	unwritten := uint64(s.unsynced.bytes + s.unsettled.bytes)
	s.mu.Unlock()
	least := min(max(r.working, minWorkingBytes/2), minWorkingBytes) / 16 // or it would shrink with the room that it guards
	if grows {
		least *= 8
	}
	return r.left+r.returning >= least+unwritten
}

// WithRoom runs a write to another file on the store's disk, and gives up ballast until it fits.
func (s *Store) WithRoom(write func() error) error { return s.files.findRoom(write, 0, roomTimeout) }

// lacksRoom reports whether a write of so many bytes must wait for makeRoom.
func (s *Store) lacksRoom(bytes int) bool {
	s.unlooked += bytes
	if s.unlooked < lookBytes {
		return false
	}
	r := s.look()
	s.unreclaimed += uint64(s.unlooked)
	s.unlooked = 0
	// A store with nothing to take back would otherwise be compacted for every few writes.
	return r.lasting() < r.working && s.unreclaimed >= (r.left+r.returning)/8
}

func (s *Store) makeRoom() {
	r := s.room()
	s.unreclaimed = 0
	s.retireAll() // the log lends the compactions its room
	s.check(unlessNoRoom(s.compact(context.Background(), func() bool { return s.room().lasting() >= r.working })))
	// On a small disk the working room is all that lets the store compact what it holds, so none of it can be spared.
	if left := s.room().lasting(); left < max(r.working*3/4, min(r.working, minWorkingBytes)) && s.config.Cramped != nil {
		s.config.Post(func() { s.config.Cramped(left) })
	}
}
