package safefile

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWindowsOwnCodeMeansAFullDiskThereAlone(t *testing.T) {
	err := &fs.PathError{Op: "write", Err: syscall.Errno(112)}
	require.True(t, isFullOn("windows", err))
	require.False(t, isFullOn("linux", err))
}
