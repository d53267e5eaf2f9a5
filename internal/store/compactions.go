package store

import (
	"errors"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/safefile"
)

// A compaction holds its old tables and its new ones until it ends. One that waited for room would keep the last of it
// from the log, for good. So it leaves some ballast alone, and gives up instead, and Pebble deletes what it has written.

const (
	// compactionCategory is Pebble's name for the files of a compaction, as against a flush.
	compactionCategory = "pebble-compaction"
	// A compaction leaves logReserveBytes of the ballast. That is less than deletes leave, so their room can be taken back.
	logReserveBytes = mostShedBytes
	// Pebble tries again at once, which would wear the disk out. So for compactionRest each try is
	// refused after a pause, unless there is a quarter more room, or the store itself asks.
	compactionRest = theftMemory
)

var errNoRoomToCompact = errors.New("no room for a compaction")

// compactions remembers the last one that gave up. They run one at a time.
type compactions struct {
	mu sync.Mutex
	// room is what there was when the last one that was let through began.
	room     uint64
	gaveUpAt time.Time
	refused  bool
}

func (c *compactions) begin(room uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refused = time.Since(c.gaveUpAt) < compactionRest && room <= c.room+c.room/4; !c.refused {
		c.room, c.gaveUpAt = room, time.Time{}
	}
}

func (c *compactions) isRefused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.refused
}

func (c *compactions) setGaveUp(at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gaveUpAt = at
}

func (f *files) beginCompaction() {
	disk, err := f.GetDiskUsage(f.ballast.dir) // with no answer, only the rest's end lets one through
	left := f.ballast.room(disk.AvailBytes)
	if f.compactions.begin(left); err == nil {
		f.blobs.left.Store(left)
	}
}

// withSpareRoom is withRoom for a compaction.
func (f *files) withSpareRoom(act func() error) error {
	if f.compactions.isRefused() {
		time.Sleep(fullPause)
		return errNoRoomToCompact
	}
	err := f.findRoom(act, logReserveBytes, fullPause)
	if safefile.IsFull(err) {
		f.compactions.setGaveUp(time.Now())
		return errNoRoomToCompact
	}
	return err
}

// unlessNoRoom drops the error of a compaction that gave up.
func unlessNoRoom(err error) error {
	if errors.Is(err, errNoRoomToCompact) {
		return nil
	}
	return err
}
