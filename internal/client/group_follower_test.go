package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func changesSince(t *testing.T, r *simring.Ring, c *client.Client, group, cursor string) (page client.Changes, err error) {
	done := false
	c.Changes(group, cursor, client.MaxPageItems, true, 5*time.Second, func(got client.Changes, failed error) { page, err, done = got, failed, true })
	require.True(t, r.RunUntil(6*time.Second, func() bool { return done }))
	return page, err
}

func TestABusyGroupsWatchersDoNotQueueBehindEachOther(t *testing.T) {
	t.Parallel()
	t.Run("in a sound ring", func(t *testing.T) { watchABusyGroup(t, 0) })
	t.Run("after a cut", func(t *testing.T) { watchABusyGroup(t, time.Minute) })
}

func watchABusyGroup(t *testing.T, cut time.Duration) {
	r := settledRing(t, sim.Config{Seed: 1, Link: sim.Link{RTT: 150 * time.Millisecond}}, simring.Servers(4), 1)
	writer, gateway := r.NewApp("chat"), r.NewApp("chat")
	follow(t, gateway.Client, "chat")
	r.Run(time.Second)
	heal := r.Partition(gateway.Host)
	r.Run(cut)
	heal()
	for i := range 800 {
		r.After(time.Duration(i)*50*time.Millisecond, func() { writer.Go(client.Txn{Ops: []client.Op{addOp("{chat}last", 1)}}) })
	}
	r.Run(time.Second)
	var counts []*int
	for range 150 {
		page, err := changesSince(t, r, writer.Client, "chat", "")
		require.NoError(t, err)
		count := new(int)
		var watcher *client.Watcher
		watcher = gateway.Client.WatchGroup("chat", page.Cursor, 5*time.Second, func(_ client.Changes, err error) {
			require.NoError(t, err)
			*count++
			watcher.Next()
		})
		counts = append(counts, count)
	}
	for i := range 100 {
		r.After(time.Duration(i)*50*time.Millisecond, func() { writer.Go(client.Txn{Ops: []client.Op{addOp("{chat}last", 1)}}) })
	}
	for _, count := range counts {
		*count = 0
	}
	r.Run(5 * time.Second)
	for _, count := range counts {
		require.Greater(t, *count, 1)
	}
}

func TestACursorFromAnotherRingStartsAgain(t *testing.T) {
	t.Parallel()
	old, moved := settledRing(t, sim.Config{Seed: 1}, simring.Servers(4), 1), settledRing(t, sim.Config{Seed: 2}, simring.Servers(4), 1)
	before, there := old.NewApp("shop"), moved.Genesis.App("shop")
	file := *before.File
	file.Grant.Card = identity.Admit(moved.Genesis.ID, moved.Genesis.Admission, file.Grant.Card)
	file.Ring, file.Charters, file.Peers = there.Ring, there.Charters, there.Peers
	after := moved.Connect(&file, sim.HostConfig{})
	for range 30 {
		require.NoError(t, before.Put("{list}milk", "2 l"))
	}
	page, err := changesSince(t, old, before.Client, "list", "")
	require.NoError(t, err)
	require.NoError(t, after.Put("{list}bread", "1"))
	page, err = changesSince(t, moved, after.Client, "list", page.Cursor)
	require.NoError(t, err)
	require.True(t, page.Reset)
	require.Len(t, page.Entries, 1)
}

func TestChangesFitTheirPagesToASlowLine(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	for batch := range 16 {
		var ops []client.Op
		for i := range 50 {
			ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("{club}", batch, " ", i), Value: make([]byte, 3000)})
		}
		_, err := app.Do(ops...)
		require.NoError(t, err)
	}
	phone := r.Connect(app.File, sim.HostConfig{Link: sim.Link{DownBytesPerSecond: 2e6 / 8}})
	keys, failures := 0, 0
	for last := (client.Changes{More: true}); last.More; {
		if page, err := changesSince(t, r, phone.Client, "club", last.Cursor); err == nil {
			last, keys = page, keys+len(page.Entries)
		} else {
			failures++
			require.Less(t, failures, 8)
		}
	}
	require.Equal(t, 800, keys)
}

func TestOneGroupsTimeoutsDoNotShrinkAnothersChanges(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(4), 1)
	app := r.NewApp("shop")
	var ops []client.Op
	for i := range 100 {
		ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("{sound}", i)})
	}
	_, err := app.Do(ops...)
	require.NoError(t, err)
	cut := true
	r.Cut(func(from, _ *sim.Host) bool { return cut && from == app.Host })
	failures := 0
	for range 3 {
		app.Client.Changes("out", "", 0, true, 5*time.Second, func(_ client.Changes, err error) {
			require.Error(t, err)
			failures++
		})
	}
	require.True(t, r.RunUntil(6*time.Second, func() bool { return failures == 3 }))
	cut = false
	r.Run(time.Minute)
	page, err := changesSince(t, r, app.Client, "sound", "")
	require.NoError(t, err)
	require.Len(t, page.Entries, 100)
}

func TestAGroupsWatchEndsWithItsDevicesCard(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	file, err := app.File.Device(r.Genesis.Scheme, nil, false, r.Now().Add(20*time.Second))
	require.NoError(t, err)
	var watcher *client.Watcher
	watcher = r.Connect(&file, sim.HostConfig{}).Client.WatchGroup("g", "", 5*time.Second, func(_ client.Changes, failed error) {
		err = failed
		watcher.Next()
	})
	r.Run(19 * time.Second)
	require.NoError(t, err)
	r.Run(31 * time.Second)
	require.ErrorIs(t, err, &client.Error{Code: client.CodeDenied})
}

func TestAClientThatCannotReachTheCoordinatorListsKeysThatAreExpiring(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(4), 1)
	app, phone := r.NewApp("shop"), r.NewApp("shop")
	for batch := range 6 {
		var ops []client.Op
		for i := batch * 100; i < batch*100+100; i++ {
			ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("{sessions}", i), TTL: time.Second + time.Duration(i)*100*time.Millisecond})
		}
		_, err := app.Do(ops...)
		require.NoError(t, err)
	}
	_, err := phone.Get("first")
	require.NoError(t, err)
	coordinator := r.Coordinator(0).Host
	r.Cut(func(from, to *sim.Host) bool {
		return from == phone.Host && to == coordinator || from == coordinator && to == phone.Host
	})
	for range 10 {
		r.Run(1300 * time.Millisecond)
		page, err := changesSince(t, r, phone.Client, "sessions", "")
		require.NoError(t, err)
		require.NotEmpty(t, page.Entries)
	}
}
