package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// twoDisks keeps the files that lie beside data/ on a disk of their own.
type twoDisks struct {
	*modelDisk
	home *modelDisk
	// homeInfo is of a real folder, since only that has a device.
	homeInfo vfs.FileInfo
}

func (d twoDisks) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(name, "home/data.") {
		return d.home.OpenReadWrite(name, category)
	}
	return d.modelDisk.OpenReadWrite(name, category)
}

func (d twoDisks) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if dir == "home" {
		return d.home.GetDiskUsage(dir)
	}
	return d.modelDisk.GetDiskUsage(dir)
}

func (d twoDisks) Stat(name string) (vfs.FileInfo, error) {
	if name == "home" {
		return d.homeInfo, nil
	}
	return d.modelDisk.Stat(name)
}

func TestAFullHomeDoesNotStopAStoreOnAnotherDisk(t *testing.T) {
	info, err := vfs.Default.Stat(t.TempDir())
	require.NoError(t, err)
	disks := twoDisks{newModelDisk(modelDiskBytes, habits{}), newModelDisk(modelDiskBytes, habits{copiesOnWrite: true}), info}
	require.NoError(t, disks.MkdirAll("home/data", 0o700))
	require.NoError(t, disks.home.MkdirAll("home", 0o700))
	onModel(t, disks, nil, func(s *Store) {
		for n := range 10 {
			disks.home.fill()
			save(s, n, []byte("v"))
		}
		assert.GreaterOrEqual(t, s.ballast.bytes(), uint64(minWorkingBytes))
	})
}
