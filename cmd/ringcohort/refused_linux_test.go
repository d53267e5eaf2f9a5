package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
)

func fillDisk(t *testing.T, dir string) {
	file, err := os.Create(filepath.Join(dir, "other"))
	require.NoError(t, err)
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

// A write that is refused still takes room, in the block that refuses it. A young store has the least to spare.
func TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk(test *testing.T) {
	test.Parallel()
	t := newTrial(test, 4, onSmallDisks)
	s := &shelf{trial: t, db: connect(test, t.ring.App)}
	require.NoError(t, s.put("kept"))
	for _, p := range t.ring.Peers {
		fillDisk(test, p.Home)
	}
	for n := range 30 {
		txn := ringcohort.Txn{RequestID: rand.Text()}
		for i := range 1 + n%2*3 {
			txn.Ops = append(txn.Ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: fmt.Sprint("{new}", i), Value: make([]byte, 1<<20)})
		}
		err := insist(func() error { _, err := s.db.Do(t.Context(), txn); return err })
		require.True(t, err == nil || foundNoRoom(err), "write %d: %v", n, err)
	}
	t.restartAll()
	s.each(s.check)
	require.NoError(t, insist(func() error { _, err := s.db.Delete(t.Context(), "kept"); return err }))
}
