package store

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// tiedHome has a store that notices copies, and a place for its backup.
type tiedHome struct {
	*testing.T
	dir string
}

func newTiedHome(t *testing.T) tiedHome { return tiedHome{t, t.TempDir()} }

func (h tiedHome) data() string { return filepath.Join(h.dir, "home", "data") }

func (h tiedHome) open(files vfs.FS) (*Store, error) {
	return Open(Config{Dir: h.data(), NoticeCopies: true, FS: files, MemoryBytes: 4 << 20, Post: func(call func()) { call() }})
}

// run is one run of a peer, and reports whether that found writes lost.
func (h tiedHome) run(meanwhile ...func(*Store)) (lost bool) {
	s, err := h.open(nil)
	require.NoError(h, err)
	lost = s.Get(kv.LostWritesKey) != nil
	s.Write([]kv.Change{{Key: kv.LostWritesKey}})
	awaitSync(s)
	for _, act := range meanwhile {
		act(s)
	}
	require.NoError(h, s.Close())
	return lost
}

// sh lets the kernel's clock for files tick before and after, as it would for any person.
func (h tiedHome) sh(script string) {
	cmd := exec.Command("sh", "-ec", "sleep 0.02; "+script+"; sleep 0.02")
	cmd.Dir = h.dir
	out, err := cmd.CombinedOutput()
	require.NoError(h, err, "%s", out)
}

const (
	backUp    = "mkdir backup; tar -C home --exclude " + BallastFile + " -c . | tar -C backup -x"
	overwrite = "rm -r home/data; cp -a backup/. home"
)

func TestACopyIsNoticedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		script string
		isCopy bool
	}{
		"restored by cp":                {"rm -r home; cp -a backup home", true},
		"restored by mv":                {"rm -r home; mv backup home", true},
		"written over the old files":    {overwrite, true},
		"left alone":                    {"true", false},
		"renamed, linked and re-moded":  {"mv home was; cp -al was home; rm -r was; chmod -R go-r home; touch home/*", false},
		"with the draft of a mark left": {"cp backup/data.synced home/data.synced.new", false},
		"with an older release's mark":  {"truncate -s 13 home/data.synced", false},
		"with half of a birth":          {"truncate -s 18 home/data.synced", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newTiedHome(t)
			require.False(t, h.run(func(*Store) { h.sh(backUp) }))
			h.sh(c.script)
			require.Equal(t, c.isCopy, h.run())
			require.False(t, h.run())
		})
	}
}

func TestABackupThatIsWrittenOverACrashedRunOfItsOwnIsNoticed(t *testing.T) {
	h := newTiedHome(t)
	h.run(func(s *Store) {
		h.sh(backUp)
		s.mark.renewed = time.Now().Add(-markLife)
		writeNumbered(s, 0, 1)
		h.sh("ln home/data.synced crashed") // the file that a crash would leave
	})
	h.sh("mv crashed home/data.synced; " + overwrite)
	require.True(t, h.run())
}

func TestABackupOfTheLastMinuteThatIsWrittenIntoACrashedRunsMarkIsNoticed(t *testing.T) {
	for script, lost := range map[string]bool{
		overwrite:                              true,
		"rm -r home/data; cp -r backup/. home": true,
		"chown -R $(id -u) home; chmod -R go-r home; touch -d 2001-01-01 home/*": false,
	} {
		h := newTiedHome(t)
		h.run(func(s *Store) {
			h.sh(backUp)
			s.mark.renewed = time.Now()
			writeNumbered(s, 0, 1)
			h.sh("ln home/data.synced crashed")
		})
		h.sh("mv crashed home/data.synced; " + script)
		require.Equal(t, lost, h.run(), script)
		require.False(t, h.run(), script)
	}
}

func BenchmarkMoveTrail(b *testing.B) {
	mark, err := vfs.Default.Create(filepath.Join(b.TempDir(), "mark"), vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	defer mark.Close()
	for number := uint64(0); b.Loop(); number++ {
		moveTrail(mark.Fd(), number, number+1)
	}
}

func TestAnAcceptedCopyVouchesForNoLaterOne(t *testing.T) {
	h := newTiedHome(t)
	h.run()
	h.sh(backUp + "; rm -r home; cp -a backup home")
	require.NoError(t, AcceptCopy(vfs.Default, h.data()))
	require.False(t, h.run())
	h.sh(overwrite)
	require.True(t, h.run())
}

// Every change to the mark fails from some point on, as if the peer had died there.
func TestNoCrashWhileTheMarkIsRemadeHidesACopyOrFeignsOne(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		h := newTiedHome(t)
		h.run()
		for steps, left := 0, -1; left < 0; steps++ {
			if left = steps; isCopy {
				h.sh("cp home/data.synced copy; mv copy home/data.synced")
			}
			if s, err := h.open(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if strings.Contains(op.Path, MarkSuffix) {
					if left--; left < 0 {
						return syscall.EIO
					}
				}
				return nil
			}))); err == nil {
				_ = s.Close()
			}
			require.Equal(t, isCopy, h.run(), "after %d steps", steps)
		}
	}
}

// Replaying its log after a power cut, btrfs gives a young file its number back, but not its birth time.
func TestAPowerCutOnBtrfsFeignsNoCopy(t *testing.T) {
	birth := func(inode uint64, born int64) uint64 {
		return birthOn(unix.BTRFS_SUPER_MAGIC, &unix.Statx_t{Mask: unix.STATX_BTIME | unix.STATX_INO, Ino: inode, Btime: unix.StatxTimestamp{Sec: born}})
	}
	require.Equal(t, birth(300, 1e9), birth(300, 0))
	require.NotEqual(t, birth(300, 1e9), birth(301, 2e9), "a copy")
}

// An overlay passes on what btrfs says, and does not name it.
func TestAPowerCutOnBtrfsFeignsNoCopyInAContainersLayer(t *testing.T) {
	if openbug.Fails(t, "R730", "the file's time of birth") {
		return
	}
	birth := func(born int64) uint64 {
		return birthOn(unix.OVERLAYFS_SUPER_MAGIC, &unix.Statx_t{Mask: unix.STATX_BTIME | unix.STATX_INO, Ino: 300, Btime: unix.StatxTimestamp{Sec: born}})
	}
	require.Equal(t, birth(1e9), birth(0), "the file's time of birth")
}
