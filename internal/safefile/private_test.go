//go:build unix

package safefile

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// FAT gives every file the mode of its mount, whatever was asked for.
func TestASecretIsRefusedOnlyWhereEveryUserCouldReadIt(t *testing.T) {
	t.Setenv("TMPDIR", "/tmp")
	dir := t.TempDir()
	file, err := os.Create(filepath.Join(dir, "key"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Chmod(dir, 0o755))
	for _, c := range []struct {
		above, file fs.FileMode
		want        error
	}{{0o755, 0o755, ErrExposed}, {0o755, 0o700, nil}, {0o750, 0o755, nil}} {
		require.NoError(t, os.Chmod(filepath.Dir(dir), c.above))
		require.NoError(t, file.Chmod(c.file))
		require.Equal(t, c.want, checkPrivate(file, dir))
	}
}

func TestAFullWorkingFileNamesItsRemedy(t *testing.T) {
	file, discard, err := Scratch()
	require.NoError(t, err)
	defer discard()
	require.ErrorContains(t, Explain(&fs.PathError{Op: "write", Path: file.Name(), Err: syscall.ENOSPC}), "set TMPDIR")
	require.ErrorContains(t, Explain(&fs.PathError{Op: "write", Path: "export.partial", Err: syscall.EFBIG}), "FAT")
}
