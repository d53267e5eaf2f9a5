package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func TestASyncThatHangsIsReportedUntilItEnds(t *testing.T) {
	var hanging atomic.Bool
	released, synced := make(chan struct{}), make(chan struct{})
	s, err := openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hanging.Load() && op.Kind == errorfs.OpFileSyncData {
			<-released
		}
		return nil
	})))
	require.NoError(t, err)
	defer s.Close()
	hanging.Store(true)
	s.Write([]kv.Change{{Key: []byte("dk"), Value: []byte("v")}})
	s.AfterSync(func() { close(synced) })
	require.Eventually(t, func() bool { return s.Hung() != nil }, time.Minute, 100*time.Millisecond)
	require.Contains(t, strings.Join(s.Warnings(), "\n"), "home/data has not finished a sync")
	close(released)
	<-synced
	require.NoError(t, s.Hung())
}

func TestAnIdleStoreDoesNotVouchForADiskThatHangs(t *testing.T) {
	var hanging atomic.Bool
	released, synced := make(chan struct{}), make(chan struct{}, 2)
	s, err := openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hanging.Load() && op.Kind == errorfs.OpFileSyncData {
			<-released
		}
		return nil
	})))
	require.NoError(t, err)
	defer s.Close()
	s.Write([]kv.Change{{Key: []byte("dk"), Value: []byte("v")}})
	s.AfterSync(func() { synced <- struct{}{} })
	<-synced
	hanging.Store(true)
	time.Sleep(time.Second)
	s.AfterSync(func() { synced <- struct{}{} })
	time.Sleep(300 * time.Millisecond)
	early := len(synced)
	close(released)
	<-synced
	require.Zero(t, early, "it answered without touching the disk")
}

func TestAReadThatHangsIsReportedUntilItEnds(t *testing.T) {
	t.Parallel()
	var hanging atomic.Bool
	released, read := make(chan struct{}), make(chan []byte)
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hanging.Load() && op.Kind == errorfs.OpFileReadAt {
			<-released
		}
		return nil
	}))
	s := open(t, files)
	s.Write([]kv.Change{{Key: []byte("da"), Value: make([]byte, 1<<16)}, {Key: []byte("dk"), Value: make([]byte, 1<<16)}, {Key: []byte("dz"), Value: make([]byte, 1<<16)}})
	require.NoError(t, s.Close())
	s = open(t, files)
	defer s.Close()
	hanging.Store(true)
	go func() { read <- s.Get([]byte("dk")) }()
	assert.Eventually(t, func() bool { return strings.Contains(fmt.Sprint(s.Hung()), "has not finished a read") }, 3*kv.HungAfter, 100*time.Millisecond)
	close(released)
	require.Len(t, <-read, 1<<16)
	require.Eventually(t, func() bool { return s.Hung() == nil }, time.Minute, time.Millisecond)
}
