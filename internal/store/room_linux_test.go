package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

const (
	modelDiskBytes  = 160 << 20
	modelValueBytes = 1 << 20
)

// onModel runs a store's life, and fails the test if the store does.
func onModel(t *testing.T, disk vfs.FS, cramped func(uint64), use func(*Store)) {
	t.Helper()
	ended := make(chan error, 8)
	s, err := Open(Config{Dir: "home/data", FS: disk, Post: func(call func()) { call() }, Cramped: cramped, Fatal: func(err error) {
		ended <- err
		select {} // the process would have ended
	}})
	require.NoError(t, err)
	go func() {
		use(s)
		ended <- s.Close()
	}()
	require.NoError(t, <-ended)
}

func modelKey(n int) []byte { return fmt.Appendf(nil, "d%04d", n) }

func save(s *Store, n int, value []byte) {
	s.Write([]kv.Change{{Key: modelKey(n), Value: value}})
	awaitSync(s)
}

func hasRoom(s *Store) bool {
	_, free := s.Usage()
	return free > 0
}

func TestAStoreSaysThatItIsFullInTimeAndCanThenDelete(t *testing.T) {
	for name, h := range map[string]habits{
		"ext4":               {},
		"XFS":                {asksTwice: true},
		"btrfs":              {copiesOnWrite: true, freesWholeExtents: true},
		"btrfs with a quota": {copiesOnWrite: true, freesWholeExtents: true, hidesQuota: true},
		"ZFS":                {copiesOnWrite: true, pretends: true, freesAfter: 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, saved := newModelDisk(modelDiskBytes, h), 0
			onModel(t, disk, nil, func(s *Store) {
				for ; saved*modelValueBytes < modelDiskBytes/5; saved++ { // a compaction may take the room for a moment
					if !assert.Eventually(t, func() bool { return hasRoom(s) }, time.Minute, time.Millisecond, "it is full too soon") {
						return
					}
					save(s, saved, make([]byte, modelValueBytes))
				}
				for ; hasRoom(s); saved++ {
					save(s, saved, make([]byte, modelValueBytes))
				}
				for n := range saved {
					save(s, n, make([]byte, modelValueBytes))
				}
			})
			onModel(t, disk, nil, func(s *Store) {
				for n := range saved {
					assert.Len(t, s.Get(modelKey(n)), modelValueBytes)
					save(s, n, nil)
				}
				purged := make(chan struct{})
				s.Purge(func() { close(purged) })
				<-purged
				assert.Eventually(t, func() bool { return hasRoom(s) }, time.Minute, time.Millisecond)
			})
		})
	}
}

func TestASyncOnAFullDiskThatCopiesOnWriteCostsLittleOfTheBallast(t *testing.T) {
	disk := newModelDisk(modelDiskBytes, habits{copiesOnWrite: true, freesWholeExtents: true})
	onModel(t, disk, nil, func(s *Store) {
		for n := range 10 {
			disk.fill()
			save(s, n, []byte("v"))
			disk.fill()
			assert.NoError(t, s.mark.set(s.written))
		}
		assert.Greater(t, s.ballast.bytes(), uint64(minWorkingBytes/2))
	})
}

func TestAWriteWaitsForRoomThatIsOnItsWayBack(t *testing.T) {
	disk := newModelDisk(modelDiskBytes, habits{freesAfter: 200 * time.Millisecond})
	onModel(t, disk, nil, func(s *Store) {
		disk.fill()
		for range 10 {
			save(s, 0, make([]byte, modelValueBytes))
		}
		assert.Len(t, s.Get(modelKey(0)), modelValueBytes)
	})
}

func TestAStartOnAFullDiskKeepsTheBallast(t *testing.T) {
	disk := newModelDisk(modelDiskBytes, habits{asksTwice: true, freesAfter: time.Hour})
	onModel(t, disk, nil, func(*Store) {})
	disk.fill()
	b := ballast{files: disk, dir: "home/data", name: BallastFile}
	b.open()
	defer b.close()
	require.GreaterOrEqual(t, b.bytes(), uint64(minWorkingBytes))
}

// Meeting the quota costs the whole ballast, whose room is then free and not withheld.
func TestMeetingAQuotaHidesNoRoom(t *testing.T) {
	disk := newModelDisk(modelDiskBytes, habits{hidesQuota: true})
	onModel(t, disk, nil, func(s *Store) {
		s.ballast.want(2 * modelDiskBytes)
		assert.InEpsilon(t, modelDiskBytes, s.room().left, 0.05)
	})
}

// A compaction may rewrite all the tables of a young store at once.
func TestTheOwnerIsAskedForRoomWhileAllTablesCanStillBeRewritten(t *testing.T) {
	disk := newModelDisk(modelDiskBytes, habits{})
	asked := false
	onModel(t, disk, func(uint64) { asked = true }, func(s *Store) {
		disk.fill()
		for n := 0; !asked; n++ {
			save(s, n, make([]byte, 4*modelValueBytes))
		}
		assert.Eventually(t, func() bool { return s.room().left >= s.db.Metrics().Table.Local.LiveSize }, time.Minute, time.Millisecond)
	})
}

// As under a userquota of ZFS.
func TestAStoreSaysThatItIsFullInTimeUnderAQuotaThatItCannotSee(t *testing.T) {
	t.Parallel()
	onModel(t, newModelDisk(modelDiskBytes/8, habits{pretends: true, hidesQuota: true}), nil, func(s *Store) {
		for n := 0; hasRoom(s); n++ {
			save(s, n, make([]byte, modelValueBytes))
		}
	})
}

// Its owner takes blocks although it has no room to offer, as a voter that nobody relieves does.
func TestAStoreRefusesBlocksBeforeItsDiskEnds(t *testing.T) {
	t.Parallel()
	disk, n := newModelDisk(modelDiskBytes, habits{}), 0
	for range 3 {
		onModel(t, disk, nil, func(s *Store) {
			for ; s.Bears(true); n++ {
				save(s, n, make([]byte, modelValueBytes))
			}
			assert.Len(t, s.Get(modelKey(0)), modelValueBytes)
		})
	}
}

// A snapshot keeps the ballast too, so giving that up frees nothing.
func TestAStoreRefusesBlocksBeforeSnapshotsEndItsDisk(t *testing.T) {
	t.Parallel()
	onModel(t, newModelDisk(modelDiskBytes, habits{copiesOnWrite: true, freesAfter: time.Hour, snapshots: true}), nil, func(s *Store) {
		for s.Bears(true) {
			save(s, 0, make([]byte, modelValueBytes))
		}
	})
}

// ZFS cannot say what a snapshot keeps.
func TestAStoreRefusesBlocksBeforeSnapshotsThatItCannotSeeEndItsDisk(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R660", "no space left on device") {
		return
	}
	onModel(t, newModelDisk(modelDiskBytes, habits{copiesOnWrite: true, freesAfter: time.Hour}), nil, func(s *Store) {
		for s.Bears(true) {
			save(s, 0, make([]byte, modelValueBytes))
		}
	})
}

// Neither the ballast nor anything else that the store deletes comes back, as under snapshots on ZFS.
func TestAStoreWaitsOnAFullDiskAlsoAtItsStartAndThenGoesOn(t *testing.T) {
	t.Parallel()
	disk, told := newModelDisk(modelDiskBytes, habits{copiesOnWrite: true, freesAfter: time.Hour}), make(chan error, 8)
	config := Config{Dir: "home/data", FS: disk, Post: func(call func()) { call() }, OutOfRoom: func(err error) { told <- err }, Fatal: func(err error) {
		told <- err
		select {}
	}}
	var s *Store
	opened := make(chan error)
	disk.fill()
	go func() {
		var err error
		s, err = Open(config)
		opened <- err
	}()
	select {
	case err := <-opened:
		t.Fatal("the start did not wait:", err)
	case err := <-told:
		require.ErrorContains(t, err, "is full, so this peer waits")
	}
	disk.enlarge(modelDiskBytes)
	require.NoError(t, <-opened)

	disk.fill()
	synced := make(chan struct{})
	s.Write([]kv.Change{{Key: modelKey(0), Value: make([]byte, modelValueBytes)}})
	s.AfterSync(func() { close(synced) })
	require.ErrorContains(t, <-told, "is full, so this peer waits")
	require.ErrorContains(t, s.Hung(), "is full")
	disk.enlarge(modelDiskBytes)
	<-synced
	require.NoError(t, s.Hung())
	require.NoError(t, s.Close())
}

func TestACompactionThatLacksRoomLeavesTheLastOfItToTheLog(t *testing.T) {
	t.Parallel()
	t.Run("of tables", func(t *testing.T) { purgeWithoutRoom(t, leastBlobBytes-1) })
	t.Run("of blob files", func(t *testing.T) { purgeWithoutRoom(t, modelValueBytes/16) })
}

func purgeWithoutRoom(t *testing.T, valueBytes int) {
	disk, emptied := newModelDisk(2*modelDiskBytes, habits{}), make(chan struct{})
	purge := func(s *Store) {
		done := make(chan struct{})
		s.Purge(func() { close(done) })
		<-done
	}
	onModel(t, disk, nil, func(s *Store) {
		values := 16 * modelValueBytes / valueBytes
		for n := range values {
			s.Write([]kv.Change{{Key: modelKey(n), Value: make([]byte, valueBytes)}})
		}
		purge(s)
		for n := 0; n < values; n += values / 16 { // so that every file must be rewritten
			s.Write([]kv.Change{{Key: modelKey(n)}})
		}
		s.emptyLog(func() { emptied <- struct{}{} })
		<-emptied
		for s.ballast.shed(logReserveBytes + modelValueBytes) {
		}
		disk.fill()
		purge(s)
		assert.True(t, s.purger.cutShort.Load())
		save(s, 1, []byte("v"))
		assert.Greater(t, s.ballast.bytes(), uint64(logReserveBytes/4))

		disk.enlarge(modelDiskBytes)
		purge(s)
		assert.False(t, s.purger.cutShort.Load())
		assert.Len(t, s.Get(modelKey(2)), valueBytes)
	})
}

func TestTablesThatAwaitDeletionLessenNoOffer(t *testing.T) {
	t.Parallel()
	released, purged := make(chan struct{}), make(chan struct{})
	onModel(t, slowToDelete{newModelDisk(4*modelDiskBytes, habits{}), released}, nil, func(s *Store) {
		defer close(released)
		const values = 16
		var free [2]uint64
		for round := range free {
			for n := range values {
				save(s, n, make([]byte, modelValueBytes))
			}
			s.Purge(func() { purged <- struct{}{} })
			<-purged
			_, free[round] = s.Usage()
		}
		assert.InDelta(t, free[0], free[1], values*modelValueBytes/2)
	})
}

type slowToDelete struct {
	*modelDisk
	released chan struct{}
}

func (d slowToDelete) Remove(name string) error {
	if strings.HasSuffix(name, ".sst") {
		<-d.released
	}
	return d.modelDisk.Remove(name)
}
