package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// These are the writes of a copy that replaces another: handoff stages the records under "sd", and then
// moves them into place. The app deletes them all, and the store is purged. Which tables Pebble happens
// to compact varies, so the test tries a few sizes.
func TestAPurgeErasesWhatACopyOnceStaged(t *testing.T) {
	const slice = 50
	mark := []byte("a deleted value")
	value := append(bytes.Clone(mark), make([]byte, 4000)...)
	key := func(i int) []byte { return fmt.Appendf(nil, "d%06d", i) }
	staged := func(i int) []byte { return append([]byte("sd"), key(i)...) }
	for _, size := range []struct{ copied, others int }{{1500, 3000}, {1500, 15000}, {3000, 8000}, {1500, 5000}} {
		dir, posted, random := t.TempDir(), make(chan func(), 1), rand.New(rand.NewPCG(1, 1))
		s, err := Open(Config{Dir: dir, Post: func(call func()) { posted <- call }})
		require.NoError(t, err)
		for range size.others {
			s.Write([]kv.Change{{Key: fmt.Appendf(nil, "d%06dx", random.IntN(20000)), Value: make([]byte, 4000)}})
		}
		records := func(from int, name func(int) []byte) (changes []kv.Change) {
			for i := range slice {
				changes = append(changes, kv.Change{Key: name(from + i), Value: value})
			}
			return changes
		}
		for i := 0; i < size.copied; i += slice {
			s.Write(records(i, staged))
		}
		for i := 0; i < size.copied; i += slice {
			s.Write(records(i, key), kv.Range{Start: staged(0), End: staged(i + slice)})
		}
		for i := range size.copied {
			s.Write([]kv.Change{{Key: key(i)}})
		}
		for range 2 {
			s.Purge(func() {})
			(<-posted)()
		}
		left := func() (count int) {
			paths, _ := filepath.Glob(filepath.Join(dir, "[0-9]*"))
			for _, path := range paths {
				data, _ := os.ReadFile(path) // a file may go meanwhile
				count += bytes.Count(data, mark)
			}
			return count
		}
		for end := time.Now().Add(10 * time.Second); left() > 0 && time.Now().Before(end); {
			time.Sleep(200 * time.Millisecond)
		}
		count := left()
		require.NoError(t, s.Close())
		require.Zero(t, count, "of %d deleted values, these are still in the files", size.copied)
	}
}
