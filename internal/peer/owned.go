package peer

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfield/ringcohort/internal/logfs"
	"github.com/lanternfield/ringcohort/internal/safefile"
)

// ownedFS gives what a store makes to the home's owner, who can then still start a peer that root once ran.
type ownedFS struct{ vfs.FS }

func adopted[T any](path string, made T, err error) (T, error) {
	if err == nil {
		_ = safefile.Adopt(path) // some file systems have no owners
	}
	return made, err
}

func (f ownedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return adopted(path, file, err)
}

func (f ownedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return adopted(path, file, err)
}

func (f ownedFS) Lock(path string) (io.Closer, error) {
	lock, err := f.FS.Lock(path)
	return adopted(path, lock, err)
}

func (ownedFS) MkdirAll(dir string, _ os.FileMode) error { return safefile.MkdirAll(dir) }

var realFS vfs.FS = ownedFS{logfs.Default}
