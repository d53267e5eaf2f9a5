package store

import (
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// BallastFile, in a store's directory, has nothing in it.
	BallastFile = "ballast"
	// What the ballast gives up, another program can take, so it begins with little. But a file system
	// may take milliseconds to refuse a write, so the amount doubles while the need goes on.
	shedBytes     = 64 << 10
	mostShedBytes = 2 << 20
	shedMemory    = time.Second
	// Once another program has taken mostLostBytes, the amount stays small for theftMemory. Less than
	// that shows nothing, since ext4 counts room as free only some time after it is given up.
	mostLostBytes = 4 * mostShedBytes
	theftMemory   = 10 * time.Minute
	// canSetAside says whether the system gives a file room without writing it.
	canSetAside = runtime.GOOS == "linux" || runtime.GOOS == "android"
)

// Resizable is a file that can hold ballast.
type Resizable interface {
	vfs.File
	Truncate(size int64) error
}

// ballast holds the store's working room in a file, so that other programs cannot take it. It
// gives that up a little at a time, and takes back whatever comes free.
type ballast struct {
	files vfs.FS
	dir   string

	mu sync.Mutex
	// file is nil where no room can be set aside.
	file         Resizable
	held, wanted uint64
	// step is how much was last given up, at shedAt.
	step   uint64
	shedAt time.Time
	// lent is what has been given up, and neither written nor taken back. Some was last found gone at robbedAt.
	lent     uint64
	robbedAt time.Time
	// inUse is what the store's writes under way may have taken.
	inUse uint64
}

// open takes over the file of an earlier run, which a copy may have left hollow.
func (b *ballast) open() {
	file, err := b.files.OpenReadWrite(b.files.PathJoin(b.dir, BallastFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return // a new store has no directory yet
	}
	resizable, ok := file.(Resizable)
	info, err := file.Stat()
	if !ok || !canSetAside || err != nil {
		_ = file.Close()
		return
	}
	b.file = resizable
	b.grow(uint64(info.Size()))
}

func (b *ballast) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file != nil {
		_ = b.file.Close()
	}
	b.file, b.held = nil, 0
}

func (b *ballast) bytes() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held
}

// shed gives some room back, and reports whether there was any.
func (b *ballast) shed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held == 0 {
		return false
	}
	if disk, err := b.files.GetDiskUsage(b.dir); err != nil || b.lent > disk.AvailBytes+b.inUse+mostLostBytes {
		b.lent, b.robbedAt = 0, time.Now()
	}
	if time.Since(b.shedAt) > shedMemory || time.Since(b.robbedAt) < theftMemory {
		b.step = 0
	}
	b.step, b.shedAt = max(shedBytes, min(2*b.step, mostShedBytes, b.held/16)), time.Now()
	b.lent += min(b.held, b.step)
	b.held -= min(b.held, b.step)
	return b.file.Truncate(int64(b.held)) == nil
}

// use runs an act in which the store itself takes up to so much room.
func (b *ballast) use(bytes uint64, act func() error) error {
	b.mu.Lock()
	b.inUse += bytes
	b.mu.Unlock()
	err := act()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.inUse -= bytes; err == nil {
		b.lent -= min(b.lent, bytes)
	}
	return err
}

func (b *ballast) want(bytes uint64) {
	b.mu.Lock()
	if b.file == nil && b.wanted == 0 {
		b.open()
	}
	b.wanted = max(b.wanted, bytes)
	b.mu.Unlock()
	b.fill()
}

// fill grows the ballast towards what is wanted, and leaves a little for the home's other files.
func (b *ballast) fill() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == nil || b.held >= b.wanted {
		return
	}
	if disk, err := b.files.GetDiskUsage(b.dir); err == nil && disk.AvailBytes > 2*shedBytes {
		b.grow(min(b.wanted, b.held+disk.AvailBytes-shedBytes))
	}
}

// grow does nothing on a file system that cannot set room aside, or if another program was quicker.
func (b *ballast) grow(to uint64) {
	if to > b.held && b.file.Preallocate(int64(b.held), int64(to-b.held)) == nil {
		b.lent -= min(b.lent, to-b.held)
		b.held = to
	}
	if b.file.Truncate(int64(b.held)) != nil {
		b.held = 0
	}
}
