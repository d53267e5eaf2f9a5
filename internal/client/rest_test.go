package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAWatchBehindADeadLineRestsAndHasNewsSoonAfterItReturns(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(20), Settings: wire.DefaultSettings})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	office, phone, last := r.NewApp("shop"), r.NewApp("shop"), int64(-1)
	var watcher *client.Watcher
	watcher = phone.Client.Watch("k", 5*time.Second, func(state client.Result, err error) {
		require.NoError(t, err)
		last = state.Number
		watcher.Next()
	})
	r.Run(10 * time.Second)
	for cut := range int64(3) {
		heal := r.Cut(func(from, to *sim.Host) bool { return from == phone.Host || to == phone.Host })
		r.Run(2*time.Minute + time.Duration(cut)*5*time.Second)
		before := phone.Traffic()
		r.Run(3 * time.Minute)
		daily := (phone.Traffic().BytesOut - before.BytesOut) * 480
		require.Less(t, daily, uint64(10e6))

		_, err := office.Do(addOne("k"))
		require.NoError(t, err)
		heal()
		require.True(t, r.RunUntil(30*time.Second, func() bool { return last == cut+1 }))
		r.Run(5 * time.Second)
		_, err = office.Do(client.Op{Kind: client.OpAdd, Key: "other", Amount: 1})
		require.NoError(t, err)
	}
	_, err = office.Do(addOne("k"))
	require.NoError(t, err)
	require.True(t, r.RunUntil(time.Second, func() bool { return last == 4 }), "its hints come again")
}
