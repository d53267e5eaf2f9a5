package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func TestOnlyAWitnessInMemoryVouchesForADisk(t *testing.T) {
	t.Parallel()
	memory, dir := t.TempDir(), t.TempDir()
	// run gives a snapshot from the middle of a run, and what a crash leaves at its end.
	run := func(disk *vfs.MemFS, doubted, known bool, why string) (middle, end *vfs.MemFS) {
		s, err := Open(Config{Dir: dir, Owner: []byte("peer"), NoticeCopies: true, WitnessDir: memory, FS: disk, Post: func(f func()) { f() }})
		require.NoError(t, err)
		defer func() { require.NoError(t, s.Close()) }()
		require.Equal(t, doubted, s.Get(kv.MayBeOldKey) != nil, why)
		require.Equal(t, known, s.Get(kv.IsOldKey) != nil, why)
		write := func() *vfs.MemFS {
			synced := make(chan struct{})
			s.Write([]kv.Change{{Key: kv.MayBeOldKey}, {Key: kv.IsOldKey}})
			s.AfterSync(func() { close(synced) })
			<-synced
			return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		}
		return write(), write()
	}
	_, end := run(vfs.NewCrashableMem(), true, false, "a first start")
	middle, end := run(end, false, false, "a crash")
	run(middle, true, true, "a snapshot")
	_, end = run(end, true, true, "the disk from before that restore")
	memory = t.TempDir()
	run(end, true, false, "a reboot")

	require.NoError(t, os.Remove(dir))
	path := filepath.Join(memory, "70656572.witness")
	sweepWitnesses(memory)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*sweptAfter)))
	sweepWitnesses(memory)
	require.NoFileExists(t, path)
}

// unmarkedStore leaves a store as version 0.1 did: in Pebble's own log, with no mark beside it.
func unmarkedStore(t *testing.T, changes ...kv.Change) (dir string) {
	dir = filepath.Join(t.TempDir(), "data")
	db, err := pebble.Open(dir, &pebble.Options{Logger: logger{}})
	require.NoError(t, err)
	for _, change := range append([]kv.Change{{Key: formatKey, Value: []byte{1}}}, changes...) {
		require.NoError(t, db.Set(change.Key, change.Value, pebble.Sync))
	}
	require.NoError(t, db.Close())
	return dir
}

func isDoubted(t *testing.T, dir, memory string) bool {
	s, err := Open(Config{Dir: dir, Owner: []byte("peer"), NoticeCopies: true, WitnessDir: memory, Post: func(f func()) { f() }})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	return s.Get(kv.MayBeOldKey) != nil
}

func TestAnUpgradeFromAStoreWithNoMarkIsNoReasonToDoubtIt(t *testing.T) {
	t.Parallel()
	memory, keepsNoWitness := t.TempDir(), sinceBoot() == 0
	require.Equal(t, keepsNoWitness, isDoubted(t, unmarkedStore(t), memory))
	require.True(t, isDoubted(t, unmarkedStore(t), memory), "a snapshot from before the upgrade")
	require.True(t, isDoubted(t, unmarkedStore(t), ""), "no place for a witness")

	rebooted, beforeBoot := unmarkedStore(t), time.Now().Add(-sinceBoot()-time.Minute)
	logs, err := filepath.Glob(filepath.Join(rebooted, "*.log"))
	require.NoError(t, err)
	for _, path := range logs {
		require.NoError(t, os.Chtimes(path, time.Time{}, beforeBoot))
	}
	require.True(t, isDoubted(t, rebooted, t.TempDir()), "a reboot")

	later := unmarkedStore(t, kv.Change{Key: formatKey, Value: []byte{2}}, kv.Change{Key: numberKey(1), Value: []byte{1}})
	require.True(t, isDoubted(t, later, t.TempDir()), "a later release's store, whose mark was deleted")
}
