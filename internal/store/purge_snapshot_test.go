package store

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// purgeAfterADeletion wants a value gone from the files, whatever happens between its deletion and the next purge.
func purgeAfterADeletion(t *testing.T, between func(*Store)) {
	dir, posted := t.TempDir(), make(chan func(), 1)
	s, err := Open(Config{Dir: dir, MemoryBytes: 4 << 20, Post: func(call func()) { posted <- call }})
	require.NoError(t, err)
	defer s.Close()
	purge := func() {
		s.Purge(func() {})
		(<-posted)()
	}
	value := []byte(rand.Text())
	isGone := func() bool {
		paths, _ := filepath.Glob(filepath.Join(dir, "[0-9]*"))
		return !slices.ContainsFunc(paths, func(path string) bool {
			data, _ := os.ReadFile(path) // a file may go meanwhile
			return bytes.Contains(data, value)
		})
	}
	s.Write([]kv.Change{{Key: []byte("d1"), Value: value}})
	purge()
	s.Write([]kv.Change{{Key: []byte("d1")}})
	require.False(t, isGone())
	between(s)
	purge()
	require.Eventually(t, isGone, 10*time.Second, 20*time.Millisecond)
}

func TestAPurgeErasesAValueFromTheLastLevel(t *testing.T) {
	t.Parallel()
	purgeAfterADeletion(t, func(*Store) {})
}

func TestAPurgeErasesWhatWasDeletedBeforeASnapshotOpened(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, "FU2", "Condition never satisfied") {
		return
	}
	purgeAfterADeletion(t, func(s *Store) { require.Nil(t, s.Snapshot().Get([]byte("d1"))) })
}
