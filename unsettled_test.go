package ringcohort_test

import (
	"context"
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

func TestTheNextRunsReadShowsWhatBecameOfAWriteOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, endedByClose := range []bool{false, true} {
		sent, released := make(chan struct{}), make(chan struct{})
		caught := sync.OnceFunc(func() { close(sent) })
		ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(_ int, o *peer.Options) {
			o.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
				return &slowPath{Machine: build(h), caught: caught, released: released}
			}
		}})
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
