package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Four voters show CK2 too, but send few enough copies of an answer for the watch to finish in time.
func TestAWatchOnASlowLineGetsALargeValueFromFourVoters(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	require.NoError(t, err)
	app := r.NewApp("shop")
	require.NoError(t, app.Put("{club}value", string(make([]byte, 1<<20))))
	slow := func() *client.Client {
		return r.Connect(app.File, sim.HostConfig{Link: sim.Link{DownBytesPerSecond: 1e6 / 8}}).Client
	}
	var value client.Result
	slow().Watch("{club}value", 5*time.Second, func(state client.Result, _ error) { value = state })
	require.True(t, r.RunUntil(3*time.Minute, func() bool { return len(value.Value) == 1<<20 }))
	keys := follow(t, slow(), "club")
	require.True(t, r.RunUntil(3*time.Minute, func() bool { return *keys == 1 }))
}

func TestAWatchOnASlowLineGetsALongList(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	for range 16 {
		_, err := app.Do(slices.Repeat([]client.Op{{Kind: client.OpAppend, Key: "list", Value: make([]byte, 3000)}}, 50)...)
		require.NoError(t, err)
	}
	var list client.Result
	phone := r.Connect(app.File, sim.HostConfig{Link: sim.Link{DownBytesPerSecond: 2e6 / 8}})
	phone.Client.Watch("list", 5*time.Second, func(state client.Result, _ error) { list = state })
	require.True(t, r.RunUntil(time.Minute, func() bool { return len(list.Items) == 800 }))
}
