package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestTheIDThatAnErrorGivesNeverAppliesTwice(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(4), 1)
	app := r.NewApp("shop")
	require.NoError(t, app.Put("other", "v"))
	r.Filter(func(_, to *sim.Host, _ wire.Message) bool { return to != app.Host })
	_, err := app.Do(addOp("c", 1))
	failure, _ := errors.AsType[*client.Error](err)
	require.Equal(t, client.CodeOutcomeUnknown, failure.Code)
	r.Filter(nil)

	resend := func(after time.Duration) error {
		for end := r.Elapsed() + after; r.Elapsed() < end; r.Run(time.Minute) {
			require.NoError(t, r.NewApp("other").Put("other", "v"))
		}
		_, err := r.NewApp("shop").Go(client.Txn{RequestID: failure.RequestID, Ops: []client.Op{addOp("c", 1)}}).Wait()
		return err
	}
	require.NoError(t, resend(58*time.Minute))
	failure, _ = errors.AsType[*client.Error](resend(2 * time.Hour))
	require.NotNil(t, failure)
	require.Equal(t, client.CodeOutcomeUnknown, failure.Code)
	require.ErrorIs(t, failure, client.ErrIDExpired)
	require.False(t, failure.Retryable())
	got, err := r.NewApp("shop").Get("c")
	require.NoError(t, err)
	require.EqualValues(t, 1, got.Number)
}

func TestAnIDThatIsDrawnInAdvanceGoesByTheRingsTime(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(4), 1)
	for i, wrong := range []time.Duration{-5 * time.Hour, 0, 5 * time.Hour} {
		app := r.Connect(r.Genesis.App("shop"), sim.HostConfig{ClockOffset: wrong})
		var id string
		app.Client.NewRequestID(5*time.Second, func(drawn string, _ error) { id = drawn })
		r.Run(5 * time.Second)
		require.NotEmpty(t, id)
		for _, suffix := range []string{"", "/2", "", "/2"} {
			_, err := r.NewApp("shop").Go(client.Txn{RequestID: id + suffix, Ops: []client.Op{addOp("c", 1)}}).Wait()
			require.NoError(t, err)
		}
		got, err := r.NewApp("shop").Get("c")
		require.NoError(t, err)
		require.EqualValues(t, 2*i+2, got.Number)
	}
}
