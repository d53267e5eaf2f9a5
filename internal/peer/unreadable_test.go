package peer_test

import (
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
)

func TestAStoreIsSetAsideOnlyIfTwoStartsCannotReadIt(t *testing.T) {
	for name, lasts := range map[string]bool{"a bad sector": true, "a loose cable": false} {
		t.Run(name, func(t *testing.T) {
			home, _ := lonelyHome(t, t.TempDir())
			require.NoError(t, start(t, home, peer.Options{}).Close())
			tables, err := filepath.Glob(filepath.Join(string(home), "data", "*.sst"))
			require.NoError(t, err)
			var mended atomic.Bool
			options := peer.Options{Home: string(home), Embedded: true, FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				switch {
				case mended.Load() || !slices.Contains(tables, op.Path):
				case op.Kind == errorfs.OpRename:
					mended.Store(true) // a new file of that name has other sectors
				case op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt:
					return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
				}
				return nil
			}))}
			_, err = peer.Start(options)
			require.ErrorIs(t, err, syscall.EIO)
			mended.Store(!lasts)
			require.Equal(t, lasts, len(start(t, home, options).Status().Arcs) == 0)
			require.Equal(t, lasts, jsonfile.Exists(filepath.Join(string(home), "data", "data.damaged")))
		})
	}
}

func TestAMarkThatTwoStartsCannotReadIsReplaced(t *testing.T) {
	home, _ := lonelyHome(t, t.TempDir())
	var replaced atomic.Bool
	options := peer.Options{Home: string(home), FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case replaced.Load() || filepath.Base(op.Path) != "data.synced":
		case op.Kind == errorfs.OpRemove:
			replaced.Store(true)
		case op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt:
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))}
	_, err := peer.Start(options)
	require.ErrorIs(t, err, syscall.EIO)
	require.NotEmpty(t, start(t, home, options).Status().Arcs, "the store is kept")
}
