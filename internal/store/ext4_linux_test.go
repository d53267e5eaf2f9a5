//go:build disks

package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// On ext4 the log is written directly. These trials need root and a loop device: go test -tags disks -run Ext4

// These are FIFREEZE, FITHAW, and EXT4_IOC_SHUTDOWN with its flag for dropping all that is unwritten.
const freeze, thaw, shutDown, dropUnwritten = 0xc0045877, 0xc0045878, 0x8004587d, 2

// ext4 is a small file system of a test's own.
type ext4 struct {
	*testing.T
	image, dir string
}

func newExt4(t *testing.T) ext4 {
	d := ext4{t, filepath.Join(t.TempDir(), "image"), t.TempDir()}
	d.run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", d.image, "200m")
	d.run("mount", "-o", "loop", d.image, d.dir)
	t.Cleanup(func() { d.run("umount", "--lazy", d.dir) })
	return d
}

func (d ext4) run(command ...string) {
	out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	require.NoError(d, err, "%s", out)
}

func (d ext4) control(request uint, value int) {
	var own, outer unix.Stat_t
	dir, err := os.Open(d.dir)
	require.NoError(d, err)
	defer dir.Close()
	require.NoError(d, unix.Fstat(int(dir.Fd()), &own))
	require.NoError(d, unix.Stat(filepath.Dir(d.dir), &outer))
	require.NotEqual(d, outer.Dev, own.Dev, "it is not the test's own file system")
	require.NoError(d, unix.IoctlSetPointerInt(int(dir.Fd()), request, value))
}

// open gives a store whose faults are sent to failed.
func (d ext4) open() (s *Store, failed chan error) {
	failed = make(chan error, 16)
	s, err := Open(Config{Dir: d.dir + "/data", NoticeCopies: true, Post: func(call func()) { call() }, Fatal: func(err error) {
		failed <- err
		select {} // the process would have ended
	}})
	require.NoError(d, err)
	return s, failed
}

func vote(n int) []byte { return bytes.Repeat([]byte{byte(n), 1}, 100+n*n%9000) }

func (d ext4) save(s *Store, failed chan error, from, to int) {
	go func() {
		for n := from; n < to; n++ {
			save(s, n, vote(n))
		}
		failed <- nil
	}()
	require.NoError(d, <-failed)
}

func (d ext4) requireSaved(count int) {
	s, _ := d.open()
	for n := range count {
		require.Equal(d, vote(n), s.Get(modelKey(n)), "write %d of %d", n, count)
	}
	require.Nil(d, s.Get(kv.LostWritesKey))
	require.NoError(d, s.Close())
}

func TestExt4KeepsSyncedWritesThroughAPowerLoss(t *testing.T) {
	for round := range 12 {
		d := newExt4(t)
		s, failed := d.open()
		saved := 1 + round*round*15 // the later rounds reach logs that are reused
		d.save(s, failed, 0, saved)
		synced := make(chan struct{}, 10_000)
		go func(n int) {
			for ; ; n++ {
				save(s, n, vote(n))
				synced <- struct{}{}
			}
		}(saved)
		time.Sleep(rand.N(10 * time.Millisecond))
		saved += len(synced)
		d.control(shutDown, dropUnwritten)
		require.Error(t, <-failed)

		after := ext4{t, d.image + ".after", t.TempDir()}
		d.run("cp", "--sparse=always", d.image, after.image)
		d.run("mount", "-o", "loop", after.image, after.dir)
		t.Cleanup(func() { d.run("umount", "--lazy", after.dir) })
		after.requireSaved(saved)
	}
}

func TestExt4GoesOnSyncingWhileAnotherProgramTakesAllRoom(t *testing.T) {
	d := newExt4(t)
	s, failed := d.open()
	hog, err := os.Create(d.dir + "/hog")
	require.NoError(t, err)
	defer hog.Close()
	taken, before := int64(0), s.ballast.bytes()
	for n := 0; n < 600; n += 20 {
		for unix.Fallocate(int(hog.Fd()), 0, taken, 4096) == nil {
			taken += 4096
		}
		d.save(s, failed, n, n+20)
	}
	require.Less(t, s.ballast.bytes(), before)
	require.NoError(t, s.Close())
	d.requireSaved(600)
}

func TestExt4ThatHangsHoldsUpNothingElseOnOneThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	d := newExt4(t)
	s, failed := d.open()
	d.save(s, failed, 0, 5)
	synced := make(chan struct{})
	func() {
		d.control(freeze, 0)
		defer d.control(thaw, 0)
		s.Write([]kv.Change{{Key: modelKey(5), Value: vote(5)}})
		s.AfterSync(func() { close(synced) })
		require.Eventually(t, func() bool { runtime.GC(); return s.Hung() != nil }, time.Minute, 100*time.Millisecond)
	}()
	<-synced
	require.NoError(t, s.Close())
	d.requireSaved(6)
}
