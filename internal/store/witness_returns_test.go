package store

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// unrebooted is a machine that keeps its memory while its disks change.
type unrebooted struct {
	t           *testing.T
	memory, dir string
	// runsVersion04 has it keep no witness.
	runsVersion04 bool
}

func newUnrebooted(t *testing.T) *unrebooted {
	return &unrebooted{t: t, memory: t.TempDir(), dir: filepath.Join(t.TempDir(), "data")}
}

// run starts on a disk, and saves so many writes. It reports whether the start knew the disk to be old.
func (m *unrebooted) run(disk vfs.FS, writes int) (known bool) {
	s, err := Open(Config{Dir: m.dir, Owner: []byte("peer"), NoticeCopies: !m.runsVersion04, WitnessDir: m.memory, FS: disk, Post: func(f func()) { f() }})
	require.NoError(m.t, err)
	defer func() { require.NoError(m.t, s.Close()) }()
	known = s.Get(kv.IsOldKey) != nil
	for range writes {
		s.Write([]kv.Change{{Key: kv.MayBeOldKey}, {Key: kv.IsOldKey}})
	}
	synced := make(chan struct{})
	s.AfterSync(func() { close(synced) })
	<-synced
	return known
}

func snapshotOf(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestASecondSnapshotIsKnownToBeOldThoughItIsNewerThanTheFirst(t *testing.T) {
	t.Parallel()
	m, disk := newUnrebooted(t), vfs.NewCrashableMem()
	m.run(disk, 100)
	monday := snapshotOf(disk)
	m.run(disk, 100)
	tuesday := snapshotOf(disk)
	m.run(disk, 100)

	require.True(t, m.run(monday, 1), "the first snapshot")
	require.False(t, m.run(monday, 1), "a restart, which must not bring back a wait that has ended")
	require.True(t, m.run(tuesday, 1), "the second snapshot")
	require.True(t, m.run(disk, 1), "the newest disk, which lacks whatever was signed on the snapshots")
}

func TestASnapshotFromBeforeTheUpgradeIsKnownToBeOldAndAWipedDiskIsNot(t *testing.T) {
	t.Parallel()
	m, disk := newUnrebooted(t), vfs.NewCrashableMem()
	m.runsVersion04 = true
	m.run(disk, 100)
	before := snapshotOf(disk)
	m.runsVersion04 = false

	require.False(t, m.run(disk, 100), "the upgrade")
	require.True(t, m.run(snapshotOf(before), 1), "the snapshot")
	require.False(t, m.run(vfs.NewCrashableMem(), 1), "a wiped disk")
	require.True(t, m.run(before, 1), "the snapshot, after the wiped disk")
}

func TestASnapshotThatIsMountedElsewhereIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	m, disk := newUnrebooted(t), vfs.NewCrashableMem()
	m.run(disk, 100)
	snapshot := snapshotOf(disk)
	m.run(disk, 100)

	elsewhere := filepath.Dir(m.dir) + "2"
	_, err := vfs.Clone(snapshot, snapshot, filepath.Dir(m.dir), elsewhere)
	require.NoError(t, err, "set-up")
	m.dir = filepath.Join(elsewhere, "data")
	require.True(t, m.run(snapshot, 1), "the store is 100 writes behind its witness, and does not know that it is old")
}
