package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Tuesday's disk has the highest number, and lacks all that was saved on Monday's after the stewards accepted the outage.
func TestADiskFromBeforeAnAcceptedOutageIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	m, tuesday := newUnrebooted(t), vfs.NewCrashableMem()
	m.run(tuesday, 100)
	monday := snapshotOf(tuesday)
	m.run(tuesday, 100)

	require.True(t, m.run(monday, 1), "set-up: the snapshot is known to be old")
	require.False(t, m.run(monday, 20), "set-up: the doubt has ended, and apps write")
	require.True(t, m.run(tuesday, 1), "the store lacks the 20 writes since the outage, and does not know that it is old")
}

// It may have run on another machine, or as a service and then by hand.
func TestADiskThatHasSinceRunUnderAnotherWitnessIsNotTakenForOld(t *testing.T) {
	t.Parallel()
	here, disk := newUnrebooted(t), vfs.NewCrashableMem()
	elsewhere := *here
	elsewhere.memory = t.TempDir()
	here.run(disk, 100)
	for range 3 {
		require.False(t, elsewhere.run(disk, 100), "its runs elsewhere")
	}
	require.False(t, here.run(disk, 1), "its return")
}

func TestASnapshotThatHasSinceRunUnderAnotherWitnessIsStillKnownToBeOld(t *testing.T) {
	t.Parallel()
	here, disk := newUnrebooted(t), vfs.NewCrashableMem()
	elsewhere := *here
	elsewhere.memory = t.TempDir()
	here.run(disk, 100)
	snapshot := snapshotOf(disk)
	here.run(disk, 100)
	elsewhere.run(snapshot, 1000)
	require.True(t, here.run(snapshot, 1))
}
