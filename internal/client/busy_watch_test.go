package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestAWatchOfALongQueueGivesNewsWhileAWorkerTakesFromIt(t *testing.T) {
	t.Parallel()
	r, worker := simulated(t, sim.HostConfig{})
	var ids []uint64
	for range 10 {
		reply, err := worker.Do(slices.Repeat([]client.Op{{Kind: client.OpAppend, Key: "jobs", Value: []byte("job")}}, 500)...)
		require.NoError(t, err)
		for _, appended := range reply.Results {
			ids = append(ids, appended.Item)
		}
	}
	var seen []uint64
	r.Connect(worker.File, sim.HostConfig{}).Client.Watch("jobs", worker.Timeout, func(list client.Result, err error) {
		require.NoError(t, err)
		for _, item := range list.Items {
			seen = append(seen, item.ID)
		}
	})
	for _, id := range ids[:200] {
		worker.Go(client.Txn{Ops: []client.Op{{Kind: client.OpTrim, Key: "jobs", Item: id}}})
		r.Run(50 * time.Millisecond)
	}
	require.GreaterOrEqual(t, len(seen), len(ids)-200)
	require.Equal(t, ids[len(ids)-len(seen):], seen)
}

// follow counts the keys that a group's watcher is given.
func follow(t *testing.T, c *client.Client, group string) (keys *int) {
	keys = new(int)
	var watcher *client.Watcher
	watcher = c.WatchGroup(group, "", 5*time.Second, func(page client.Changes, err error) {
		require.NoError(t, err)
		*keys += len(page.Entries)
		watcher.Next()
	})
	return keys
}

func TestAGroupsWatchFitsItsPagesToASlowLine(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	for batch := range 16 {
		var ops []client.Op
		for i := range 50 {
			ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("{g}", batch, i), Value: make([]byte, 3000)})
		}
		_, err := app.Do(ops...)
		require.NoError(t, err)
	}
	keys := follow(t, r.Connect(app.File, sim.HostConfig{Link: sim.Link{DownBytesPerSecond: 2e6 / 8}}).Client, "g")
	require.True(t, r.RunUntil(time.Minute, func() bool { return *keys >= 800 }))
}

func TestAGroupsSecondWatcherCostsTheFirstNoHint(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	phone := r.Connect(app.File, sim.HostConfig{}).Client
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 10 * time.Millisecond {
		group := fmt.Sprintf("{%v}", delay)
		require.NoError(t, app.Put(group+"old", ""))
		first := follow(t, phone, group)
		r.Run(time.Second)
		r.After(200*time.Millisecond, func() { follow(t, phone, group) })
		r.Run(delay)
		require.NoError(t, app.Put(group+"new", ""))
		r.Run(time.Second)
		require.Equal(t, 2, *first, delay)
	}
}

func TestAFollowerCatchesUpThoughPaymentsKeepItsGroupLocked(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(19), 2)
	bank := r.NewApp("bank")
	group, far := keyInHalf(bank, 0, "g"), keyInHalf(bank, 1, "h")
	for i := range 2000 {
		r.After(time.Duration(i)*10*time.Millisecond, func() {
			bank.Go(client.Txn{Ops: []client.Op{addOp(fmt.Sprintf("{%s}%d", group, i%80), -1), addOp(fmt.Sprintf("{%s}%d", far, i), 1)}})
		})
	}
	follower, instants := r.Connect(bank.File, sim.HostConfig{}).Client, 0
	var next func(client.Changes, error)
	next = func(page client.Changes, err error) {
		require.NoError(t, err)
		if !page.More {
			instants++
		}
		follower.Changes(group, page.Cursor, client.MaxPageItems, true, bank.Timeout, next)
	}
	r.Run(2 * time.Second)
	next(client.Changes{More: true}, nil)
	r.Run(15 * time.Second)
	require.Greater(t, instants, 5)
}

func TestAWatchOfAHugeListGivesUpOnlyAfterManyEditedPasses(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	var ids []uint64
	for range 12 {
		reply, err := app.Do(slices.Repeat([]client.Op{{Kind: client.OpAppend, Key: "log", Value: make([]byte, 4000)}}, 100)...)
		require.NoError(t, err)
		for _, appended := range reply.Results {
			ids = append(ids, appended.Item)
		}
	}
	edit := func() {
		_, err := app.Do(client.Op{Kind: client.OpRemove, Key: "log", Item: ids[0]})
		require.NoError(t, err)
		ids = ids[1:]
	}
	phone := r.Connect(app.File, sim.HostConfig{Link: sim.Link{DownBytesPerSecond: 10e6 / 8}})
	var (
		watcher *client.Watcher
		length  int
		ended   error
	)
	watcher = phone.Client.Watch("log", 5*time.Second, func(list client.Result, err error) {
		if length, ended = len(list.Items), err; err == nil {
			watcher.Next()
		}
	})
	told := func() bool { return ended != nil || length == len(ids) }
	require.True(t, r.RunUntil(time.Minute, told))

	heal := r.Partition(phone.Host)
	r.Run(8 * time.Minute)
	edit()
	before := phone.Traffic().BytesIn
	heal()
	require.True(t, r.RunUntil(time.Minute, func() bool { return phone.Traffic().BytesIn > before+2_000_000 }))
	edit()
	require.True(t, r.RunUntil(time.Minute, told))
	require.NoError(t, ended)

	for i := 0; ended == nil && i < 200; i++ {
		edit()
		r.Run(time.Second)
	}
	require.ErrorIs(t, ended, &client.Error{Code: client.CodeTooLarge})
}
