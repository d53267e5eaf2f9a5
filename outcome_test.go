package ringcohort_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func requestIDOf(t *testing.T, err, code error) string {
	t.Helper()
	require.ErrorIs(t, err, code)
	failure, _ := errors.AsType[*ringcohort.Error](err)
	return failure.RequestID
}

func TestAWriteThatFailsUnsentKeepsItsIDAndSpeaksForNoEarlierSending(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{})
	db := open(t, ring.OwnerFile(t), ringcohort.Timeout(50*time.Millisecond))
	for i := range ring.Running {
		require.NoError(t, ring.Stop(i))
	}
	for _, payee := range []string{"bo", "00000000000000b0"} {
		pay := func(options ...ringcohort.WriteOption) error {
			_, err := db.Pay(t.Context(), payee, 100, "eur", append(options, ringcohort.From("0000000000000ada"))...)
			return err
		}
		require.NotEmpty(t, requestIDOf(t, pay(), ringcohort.ErrUnavailable))
		require.Equal(t, "rent", requestIDOf(t, pay(ringcohort.RequestID("rent"), ringcohort.FirstSending()), ringcohort.ErrUnavailable))
		require.Equal(t, "rent", requestIDOf(t, pay(ringcohort.RequestID("rent")), ringcohort.ErrOutcomeUnknown))
	}
}

// tripwire calls a function as a peer gets a transaction, and before it can answer.
type tripwire struct {
	host.Machine
	call *atomic.Pointer[context.CancelFunc]
}

func (w tripwire) Receive(from host.Sender, m wire.Message) {
	if _, ok := m.(*wire.Submit); ok && w.call.Load() != nil {
		if call := w.call.Swap(nil); call != nil {
			(*call)()
		}
	}
	w.Machine.Receive(from, m)
}

func TestAJoinOfUnknownOutcomeCanBeCalledAgain(t *testing.T) {
	t.Parallel()
	var interrupt atomic.Pointer[context.CancelFunc]
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(_ int, o *peer.Options) {
		o.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
			return tripwire{build(h), &interrupt}
		}
	}})
	invitation, err := open(t, ring.OwnerFile(t)).Invite(t.Context(), "ada", 0)
	require.NoError(t, err)
	memory := filepath.Join(t.TempDir(), "seen")
	join := func(ctx context.Context, options ...ringcohort.Option) error {
		_, err := ringcohort.Join(ctx, invitation.Link, append(options, ringcohort.Remember(memory), ringcohort.Timeout(time.Minute))...)
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	interrupt.Store(new(context.CancelFunc(func() { cancel(); <-ended })))
	err = join(ctx)
	close(ended)
	id := requestIDOf(t, err, ringcohort.ErrOutcomeUnknown)

	require.NoError(t, join(t.Context(), ringcohort.JoinWith(ringcohort.RequestID(id))))
	require.NoError(t, join(t.Context()))
	require.ErrorIs(t, join(t.Context()), ringcohort.ErrNotFound)
	require.ErrorIs(t, join(t.Context(), ringcohort.JoinWith(ringcohort.RequestID(id), ringcohort.IfVersion(1))), ringcohort.ErrInvalid)
	left, err := filepath.Glob(memory + ".joining*")
	require.NoError(t, err)
	require.Empty(t, left)
}
