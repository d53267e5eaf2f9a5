package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// Tuesday's disk has the highest number, and lacks all that was saved on Monday's after the stewards accepted the outage.
func TestADiskFromBeforeAnAcceptedOutageIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FN1") {
		return
	}
	m, tuesday := newUnrebooted(t), vfs.NewCrashableMem()
	m.run(tuesday, 100)
	monday := snapshotOf(tuesday)
	m.run(tuesday, 100)

	require.True(t, m.run(monday, 1), "set-up: the snapshot is known to be old")
	require.False(t, m.run(monday, 20), "set-up: the doubt has ended, and apps write")
	require.True(t, m.run(tuesday, 1), "the store lacks the 20 writes since the outage, and does not know that it is old")
}
