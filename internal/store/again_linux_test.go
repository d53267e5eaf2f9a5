package store

import (
	"bytes"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// snapshotted is a full btrfs while a snapshot is made. So many writes take half of their bytes, and are told to try again.
type snapshotted struct {
	vfs.FS
	refusals *atomic.Int32
}

func (d snapshotted) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return snapshottedFile{file, name, d.refusals}, err
}

type snapshottedFile struct {
	vfs.File
	name     string
	refusals *atomic.Int32
}

func (f snapshottedFile) Write(data []byte) (int, error) {
	if f.refusals.Add(-1) < 0 {
		return f.File.Write(data)
	}
	n, _ := f.File.Write(data[:len(data)/2])
	return n, &fs.PathError{Op: "write", Path: f.name, Err: syscall.EAGAIN}
}

func TestAWriteThatIsToldToTryAgainGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	disk, value := snapshotted{memory, new(atomic.Int32)}, bytes.Repeat([]byte("0123456"), 1000)
	var afterPowerCut vfs.FS
	onModel(t, disk, nil, func(s *Store) {
		disk.refusals.Store(3)
		s.Write([]kv.Change{{Key: modelKey(0), Value: value}})
		awaitSync(s)
		assert.Negative(t, disk.refusals.Load())
		afterPowerCut = memory.CrashClone(vfs.CrashCloneCfg{})
	})
	onModel(t, afterPowerCut, nil, func(s *Store) { assert.Equal(t, value, s.Get(modelKey(0))) })
}

type lockedByAnother struct{ vfs.FS }

func (lockedByAnother) Lock(string) (io.Closer, error) { return nil, syscall.EAGAIN }

func TestALockThatIsHeldIsNotTakenForAFullDisk(t *testing.T) {
	t.Parallel()
	ended := make(chan error, 2)
	go func() {
		_, err := Open(Config{Dir: "home/data", FS: lockedByAnother{vfs.NewMem()}, OutOfRoom: func(err error) { ended <- err }})
		ended <- err
	}()
	require.ErrorIs(t, <-ended, syscall.EAGAIN)
}
