package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

func TestAWatchOnASlowLineGetsWhatTakesLongerThanItsTimeout(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "CK2", "the watch has not given the value") {
		return
	}
	r, app := simulated(t, sim.HostConfig{})
	for range 16 {
		_, err := app.Do(slices.Repeat([]client.Op{{Kind: client.OpAppend, Key: "list", Value: make([]byte, 3000)}}, 50)...)
		require.NoError(t, err)
	}
	require.NoError(t, app.Put("{club}value", string(make([]byte, 1<<20))))
	slow := func(bits float64) *client.Client {
		return r.Connect(app.File, sim.HostConfig{Link: sim.Link{DownBytesPerSecond: bits / 8}}).Client
	}
	var list, value client.Result
	slow(2e6).Watch("list", 5*time.Second, func(state client.Result, _ error) { list = state })
	require.True(t, r.RunUntil(time.Minute, func() bool { return len(list.Items) == 800 }), "the watch has not given the value of the list")
	slow(1e6).Watch("{club}value", 5*time.Second, func(state client.Result, _ error) { value = state })
	require.True(t, r.RunUntil(3*time.Minute, func() bool { return len(value.Value) == 1<<20 }), "the watch has not given the value")
	keys := follow(t, slow(1e6), "club")
	require.True(t, r.RunUntil(3*time.Minute, func() bool { return *keys == 1 }))
}

func TestAWatchGivesNewsSoonAfterALongCut(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	phone := r.Connect(app.File, sim.HostConfig{})
	keys := follow(t, phone.Client, "club")
	r.Run(time.Second)
	for i := range 4 {
		heal := r.Partition(phone.Host)
		require.NoError(t, app.Put(fmt.Sprint("{club}", i), "news"))
		r.Run(time.Duration(8+i) * time.Minute)
		require.Equal(t, i, *keys)
		heal()
		require.True(t, r.RunUntil(30*time.Second, func() bool { return *keys == i+1 }))
	}
}

func TestAnIdleWatchOfAGroupWithOnlyItsOwnKeyDoesNotReadItAgain(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	require.NoError(t, app.Put("choir", string(make([]byte, 100_000))))
	phone := r.Connect(app.File, sim.HostConfig{})
	keys := follow(t, phone.Client, "choir")
	r.Run(10 * time.Second)
	before := phone.Traffic()
	r.Run(3 * time.Minute)
	require.Less(t, phone.Traffic().BytesIn-before.BytesIn, uint64(50_000))
	require.Equal(t, 1, *keys)
	for i, key := range []string{"choir", "{choir}alto"} {
		require.NoError(t, app.Put(key, "new"))
		r.Run(2 * time.Second)
		require.Equal(t, 2+i, *keys)
	}
}
