package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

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

// doLarge gives each try frontTimeout, unless the machine is so busy that a ring with room needs over half of that
// for the same write. So a full disk that makes writes slow still fails, and a slow machine does not.
func (s *shelf) doLarge(txn ringcohort.Txn, roomy func() *ringcohort.Client) error {
	all, cancel := context.WithTimeout(s.Context(), comeback)
	defer cancel()
	tries := 0
	return insist(func() error {
		timeout := frontTimeout
		if tries++; tries > 1 {
			control := roomy()
			began := time.Now()
			if _, err := control.Do(all, ringcohort.Txn{Ops: txn.Ops}); err == nil {
				timeout = max(timeout, 2*time.Since(began))
			}
		}
		try, cancel := context.WithTimeout(all, timeout)
		defer cancel()
		_, err := s.db.Do(try, txn)
		return err
	})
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
	roomy := sync.OnceValue(func() *ringcohort.Client { return connect(test, newTrial(test, 4, onSmallDisks).ring.App) })
	for n := range 30 {
		txn := ringcohort.Txn{RequestID: rand.Text()}
		for i := range 1 + n%2*3 {
			txn.Ops = append(txn.Ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: fmt.Sprint("{new}", i), Value: make([]byte, 1<<20)})
		}
		err := s.doLarge(txn, roomy)
		require.True(t, err == nil || errors.Is(err, ringcohort.ErrFull), "write %d: %v", n, err)
	}
	t.restartAll()
	s.each(s.check)
	require.NoError(t, insist(func() error { _, err := s.db.Delete(t.Context(), "kept"); return err }))
}
