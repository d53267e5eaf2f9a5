package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func TestAStoreThatLacksAMarkerIsDamagedAndKeepsItsTables(t *testing.T) {
	for _, lost := range []string{"marker.manifest", "marker.format-version", "marker"} {
		files := vfs.NewMem()
		s := open(t, files)
		s.Write([]kv.Change{{Key: []byte("dk"), Value: []byte("v")}})
		require.NoError(t, s.Close())
		names, err := Files(files, "home/data")
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, lost) {
				require.NoError(t, files.Rename("home/data/"+name, "home/"+name))
			}
		}
		_, err = openOn(files)
		require.ErrorIs(t, err, kv.ErrCorrupt, lost)

		for _, name := range names {
			if strings.HasPrefix(name, lost) {
				require.NoError(t, files.Rename("home/"+name, "home/data/"+name))
			}
		}
		s = open(t, files)
		require.Equal(t, "v", string(s.Get([]byte("dk"))), lost)
		require.NoError(t, s.Close())
	}
}
