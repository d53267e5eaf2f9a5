package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestAnInventedIDAppliesOnceHoursLaterWhateverTheClock(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(4), 1)
	office := r.NewApp("shop")
	pay := client.Txn{RequestID: "invoice 17", Ops: []client.Op{addOp("account", 30)}}
	send := func(wrong time.Duration) error {
		_, err := r.Connect(office.File, sim.HostConfig{ClockOffset: wrong}).Go(pay).Wait()
		return err
	}
	require.NoError(t, send(0))
	for end := r.Elapsed() + 150*time.Minute; r.Elapsed() < end; r.Run(50 * time.Second) {
		require.NoError(t, office.Put("other", "the arc is in use"))
	}
	for _, wrong := range []time.Duration{0, 3 * time.Hour, -30 * 24 * time.Hour} {
		require.ErrorIs(t, send(wrong), client.ErrIDExpired, wrong)
	}
	account, err := office.Get("account")
	require.NoError(t, err)
	require.EqualValues(t, 30, account.Number)
}
