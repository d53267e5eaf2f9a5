package store

import "github.com/cockroachdb/pebble/v2/vfs"

// Even opening a store and deleting from it take room. So Usage never offers the working room, and
// a ballast file holds as much again, to give back when something else fills the disk.

const (
	ballastFile = "ballast"
	// minWorkingBytes is two logs, and compactionTables about the largest compaction.
	minWorkingBytes  = 10 << 20
	compactionTables = 48
	// ballastStep is how much is written between looks at the ballast.
	ballastStep = 2 << 20
)

// workingBytes lets the write buffers be flushed, and the results compacted.
func (s *Store) workingBytes(used uint64) uint64 {
	return minWorkingBytes + min(used, s.config.MemoryBytes+compactionTables*s.tableBytes())
}

type ballast struct {
	files vfs.FS
	dir   string
	// written counts bytes since the last look.
	written int
}

func (b *ballast) path() string { return b.files.PathJoin(b.dir, ballastFile) }

// shed needs no check: if it fails, so does the write that needed the room.
func (b *ballast) shed() { _ = b.files.Remove(b.path()) }

// keep makes the ballast as large as the working room, or gives it up if the disk has less.
func (b *ballast) keep(workingBytes uint64) {
	b.written = 0
	switch disk, err := b.files.GetDiskUsage(b.dir); {
	case err != nil: // not made yet, or in memory
	case disk.AvailBytes < workingBytes:
		b.shed()
	case disk.AvailBytes > 3*workingBytes:
		// A file system that cannot set room aside does without.
		if file, err := b.files.OpenReadWrite(b.path(), vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Preallocate(0, int64(workingBytes))
			_ = file.Close()
		}
	}
}

func (s *Store) keepBallast() { s.ballast.keep(s.workingBytes(s.db.Metrics().DiskSpaceUsage())) }
