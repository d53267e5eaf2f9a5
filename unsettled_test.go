package ringcohort_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const heldAmount = 100

// slowPath holds up every add of heldAmount, until the first message after released is closed.
type slowPath struct {
	host.Machine
	caught   func()
	released chan struct{}
	held     []func()
}

func (s *slowPath) Receive(from host.Sender, m wire.Message) {
	select {
	case <-s.released:
		for _, arrive := range s.held {
			arrive()
		}
		s.held = nil
	default:
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Signed.Txns[0].Ops[0].Amount == heldAmount {
			s.held = append(s.held, func() { s.Machine.Receive(from, m) })
			s.caught()
			return
		}
	}
	s.Machine.Receive(from, m)
}

func slowRing(t *testing.T) (ring *peertest.Ring, sent, released chan struct{}) {
	sent, released = make(chan struct{}), make(chan struct{})
	caught := sync.OnceFunc(func() { close(sent) })
	return peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(_ int, o *peer.Options) {
		o.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
			return &slowPath{Machine: build(h), caught: caught, released: released}
		}
	}}), sent, released
}

func TestACrashForgetsNoWriteThatMayStillApply(t *testing.T) {
	t.Parallel()
	ring, sent, released := slowRing(t)
	running, crashed := t.TempDir(), t.TempDir()
	first := open(t, ring.AppFile, ringcohort.Remember(filepath.Join(running, "seen")))
	go func() { _, _ = first.Add(t.Context(), "c", heldAmount) }()
	<-sent
	require.NoError(t, os.CopyFS(filepath.Join(crashed, "seen.unsettled"), os.DirFS(filepath.Join(running, "seen.unsettled"))))
	require.NoError(t, first.Close())

	next := open(t, ring.AppFile, ringcohort.Remember(filepath.Join(crashed, "seen")))
	_, err := next.Get(t.Context(), "c")
	require.ErrorIs(t, err, ringcohort.ErrNotFound)
	close(released)
	for want := range int64(3) {
		sum, err := next.Add(t.Context(), "c", 1)
		require.NoError(t, err)
		require.Equal(t, want+1, sum.Number)
	}
}

func TestTheNextRunsReadShowsWhatBecameOfAWriteOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, endedByClose := range []bool{false, true} {
		ring, sent, released := slowRing(t)
		path := filepath.Join(t.TempDir(), "seen")
		first, failed := open(t, ring.AppFile, ringcohort.Remember(path)), make(chan error, 1)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_, err := first.Add(ctx, "c", heldAmount)
			failed <- err
		}()
		if <-sent; endedByClose {
			require.NoError(t, first.Close())
		}
		cancel()
		require.ErrorIs(t, <-failed, ringcohort.ErrOutcomeUnknown)
		require.NoError(t, first.Close())

		next := open(t, ring.AppFile, ringcohort.Remember(path))
		_, err := next.Get(t.Context(), "c")
		require.ErrorIs(t, err, ringcohort.ErrNotFound)
		close(released)
		for want := range int64(3) {
			sum, err := next.Add(t.Context(), "c", 1)
			require.NoError(t, err)
			require.Equal(t, want+1, sum.Number)
		}
		require.NoError(t, next.Close())
		left, err := filepath.Glob(path + ".unsettled/*")
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

func TestAWriteThatCannotBeNotedIsNotSent(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "seen")
	db := open(t, appFile, ringcohort.Remember(path))
	require.NoError(t, os.WriteFile(path+".unsettled", nil, 0o600))
	_, err := db.Add(t.Context(), path, 1)
	require.ErrorIs(t, err, ringcohort.ErrUnavailable)
	require.ErrorContains(t, err, path+".unsettled")
	_, err = db.Get(t.Context(), path)
	require.ErrorIs(t, err, ringcohort.ErrNotFound)

	require.NoError(t, os.Remove(path+".unsettled"))
	sum, err := db.Add(t.Context(), path, 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, sum.Number)
}
