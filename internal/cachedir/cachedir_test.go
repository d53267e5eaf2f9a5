package cachedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordsOutliveTheProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "folder")
	d := Open(path)
	for i := range byte(100) {
		d.Put([]byte{i % 2}, []byte{i})
		require.Equal(t, []byte{i}, d.Get([]byte{i % 2}))
	}
	d.Put([]byte{0}, nil)
	d.Flush()
	require.NoError(t, os.WriteFile(filepath.Join(path, "notes.txt"), nil, 0o600))
	require.Empty(t, d.unwritten)

	d = Open(path)
	require.Equal(t, [][]byte{{1}}, d.Names())
	require.Equal(t, []byte{99}, d.Get([]byte{1}))
	require.Nil(t, d.Get([]byte{0}))
}

func TestWhatCannotBeWrittenStaysInMemory(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, []byte("mine"), 0o600))
	for _, path := range []string{"", file, filepath.Join(file, "below")} {
		d := Open(path)
		d.Put([]byte{1}, []byte("kept"))
		d.Flush()
		require.Equal(t, "kept", string(d.Get([]byte{1})))
		d.Put([]byte{1}, nil)
		d.Flush()
		require.Empty(t, d.unwritten)
	}
	content, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Equal(t, "mine", string(content))
}
