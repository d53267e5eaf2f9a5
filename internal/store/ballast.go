package store

import (
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastPrefix = "ballast"
	// pieceBytes is how much of the ballast another program can take each time that the store needs some.
	pieceBytes = 2 << 20
	// canSetAside says whether the system gives a file room without writing it.
	canSetAside = runtime.GOOS == "linux" || runtime.GOOS == "android"
)

// ballast holds the store's working room in empty files, so that other programs cannot take it.
type ballast struct {
	files vfs.FS
	dir   string

	mu             sync.Mutex
	pieces, wanted int
}

func (b *ballast) path(piece int) string {
	return b.files.PathJoin(b.dir, fmt.Sprintf("%s-%d", ballastPrefix, piece))
}

// find takes over the pieces of an earlier run.
func (b *ballast) find() {
	_ = b.files.Remove(b.files.PathJoin(b.dir, ballastPrefix)) // the first release's, in one piece
	for {
		if _, err := b.files.Stat(b.path(b.pieces)); err != nil {
			return
		}
		b.pieces++
	}
}

// DropBallast gives back all the room that a closed store holds.
func DropBallast(files vfs.FS, dir string) {
	b := ballast{files: files, dir: dir}
	b.find()
	for b.shed() {
	}
}

func (b *ballast) bytes() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return uint64(b.pieces) * pieceBytes
}

// shed gives one piece back, and reports whether there was any.
func (b *ballast) shed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pieces == 0 {
		return false
	}
	b.pieces--
	_ = b.files.Remove(b.path(b.pieces)) // if this fails, so does the write that needed the room
	return true
}

func (b *ballast) want(bytes uint64) {
	b.mu.Lock()
	b.wanted = int(bytes / pieceBytes)
	b.mu.Unlock()
	b.fill()
}

// fill grows the ballast towards what is wanted, and leaves a piece's worth for the home's other files.
func (b *ballast) fill() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for canSetAside && b.pieces < b.wanted {
		disk, err := b.files.GetDiskUsage(b.dir)
		if err != nil || disk.AvailBytes < 2*pieceBytes {
			return
		}
		if b.setAside(b.path(b.pieces)) != nil {
			b.wanted = 0 // a file system that cannot do it does without
			return
		}
		b.pieces++
	}
}

func (b *ballast) setAside(path string) error {
	file, err := b.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Preallocate(0, pieceBytes), file.Close()); err != nil {
		return errors.Join(err, b.files.Remove(path))
	}
	return nil
}
