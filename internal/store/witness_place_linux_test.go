package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWitnessGoesWhereLoggingOutLeavesItButAnOldOneIsKept(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", "")
	require.NotEqual(t, "/dev/shm", volatilePlaces(1000)[0])

	inMemory := func() string {
		place, err := os.MkdirTemp("/dev/shm", "place") //nolint:usetesting // it must be a tmpfs
		require.NoError(t, err)
		t.Cleanup(func() { _ = os.RemoveAll(place) })
		return place
	}
	lasting, swept := inMemory(), inMemory()
	old := ownDirIn(filepath.Join(lasting, "missing"), swept)
	require.Equal(t, swept, filepath.Dir(old))
	require.Equal(t, old, ownDirIn(lasting, swept))
	require.NoError(t, os.Remove(old))
	require.Equal(t, lasting, filepath.Dir(ownDirIn(lasting, swept)))
	require.Equal(t, old, ownDirIn(swept))
	require.Equal(t, lasting, filepath.Dir(ownDirIn(lasting, swept)), "it never goes back, to a witness that has fallen behind")
}
