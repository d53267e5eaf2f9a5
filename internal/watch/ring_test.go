package watch_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/watch"
)

func noise(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value)
	return value
}

func TestAnIdleWatchCostsUnder10MBADayWhateverItsSize(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 26)
	for _, size := range []int{1, 900_000} {
		key := fmt.Sprint(size)
		w.do(client.Op{Kind: client.OpPut, Key: key, Value: noise(size)})
		s := w.watch(w.NewApp("shop"), key)
		w.Run(10 * time.Second)
		daily := 72 * bytesOf(s.app, func() { w.Run(20 * time.Minute) })
		t.Logf("a value of %d bytes: %d bytes a day", size, daily)
		require.Less(t, daily, 10_000_000)
		require.Len(t, s.states, 1)

		w.do(client.Op{Kind: client.OpDelete, Key: key})
		w.Run(time.Second)
		require.False(t, s.last().Found, "the hint did not pass the router")
		s.Cancel()
		w.Run(5 * time.Minute)
		require.Zero(t, bytesOf(s.app, func() { w.Run(time.Minute) }), "a client with no watch is silent")
	}
}

func TestChangesArriveWithinASecond(t *testing.T) {
	t.Parallel()
	for name, upset := range upsets {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 28)
			all := w.watchers(20, 10)
			happened := upset(w)
			delays := w.delays(all, 2*time.Minute, 3*time.Second, false)
			t.Logf("median %v, p99 %v, worst %v", percentile(delays, 50), percentile(delays, 99), percentile(delays, 100))
			require.True(t, happened())
			require.Less(t, percentile(delays, 99), time.Second)
			require.Less(t, percentile(delays, 100), 4*time.Second, "a watch was left to its next check")
		})
	}
}

func TestHintsOutlastALinksChangeOfKeys(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4)
	all := w.watchers(5, 1)
	w.Run(59 * time.Minute)
	require.Less(t, percentile(w.delays(all, 3*time.Minute, 3*time.Second, false), 100), 2*time.Second)
}

func TestLiarsDelayAChangeByUnder30Seconds(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{liars.WithholdHints, liars.FalsifyHints, liars.FloodHints, liars.RefuseWatches, "stale", "censor"} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 26)
			lying := slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return p.Addr().Dial == "" })
			if liars.Check(lie) == nil { // only about hints may more than f lie
				lying = lying[:6]
			}
			for _, p := range lying {
				w.lies[p.ID()] = lie
			}
			all := w.watchers(3, 3)
			w.Run(20 * time.Second)
			delays := w.delays(all, time.Minute, 7*time.Second, false)
			t.Logf("median %v, worst %v", percentile(delays, 50), percentile(delays, 100))
			require.Less(t, percentile(delays, 100), 30*time.Second)
		})
	}
}

func TestWatchesLeaveLyingVoters(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{liars.WithholdHints, liars.FloodHints, liars.RefuseWatches} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 26)
			for _, p := range w.Voters(0)[:9] {
				w.lies[p.ID()] = lie
			}
			all := w.watchers(12, 1)
			w.delays(all, 3*time.Minute, 20*time.Second, false)
			var counts []*queries
			for _, s := range all {
				counts = append(counts, queriesOf(s.app))
			}
			require.Less(t, percentile(w.delays(all, 20*time.Second, 5*time.Second, false), 100), 2*time.Second)
			for _, count := range counts {
				require.Less(t, len(count.gets)+len(count.checks), 15)
			}
		})
	}
}

func TestAFloodOfHintsFetchesALargeValueOnlyOnceMore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 26)
	w.do(client.Op{Kind: client.OpPut, Key: "k", Value: noise(900_000)})
	for _, p := range w.Peers {
		w.lies[p.ID()] = liars.FloodHints
	}
	app := w.NewApp("shop")
	asked := queriesOf(app)
	w.watch(app, "k")
	w.Run(20 * time.Second)
	require.Len(t, asked.gets, 2)
	require.Less(t, len(asked.checks), 60)
}

func TestWatchersOfOneKeyShareItsReadsAndEachBeginsWithThePresent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 26)
	app := w.NewApp("shop")
	var all []*watcher
	for range 100 {
		all = append(all, w.watch(app, "k"))
	}
	w.Run(3 * time.Second)
	all[0].Cancel()
	require.Less(t, bytesOf(app, func() {
		w.do(client.Op{Kind: client.OpPut, Key: "k", Value: noise(900_000)})
		w.Run(5 * time.Second)
		all = append(all, w.watch(app, "k"))
		w.Run(time.Minute)
	}), 1_200_000)
	require.False(t, all[0].last().Found)
	for _, s := range all[1:] {
		require.Len(t, s.last().Value, 900_000)
	}

	for _, p := range w.Peers {
		w.lies[p.ID()] = liars.WithholdHints
	}
	w.do(client.Op{Kind: client.OpPut, Key: "k", Value: []byte("new")})
	late := w.watch(app, "k")
	w.Run(2 * time.Second)
	require.Equal(t, "new", string(late.states[0].Value))
}

func TestAWatchSeesAKeyExpire(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 26)
	s := w.watch(w.NewApp("shop"), "k")
	for _, ttl := range []time.Duration{2 * time.Second, 7 * time.Second, 100 * time.Second} {
		w.do(client.Op{Kind: client.OpPut, Key: "k", TTL: ttl})
		due := w.Elapsed() + ttl
		w.Run(time.Second)
		require.True(t, s.last().Found)
		require.True(t, w.RunUntil(ttl+watch.RenewEvery, func() bool { return !s.last().Found }))
		t.Logf("%v late", w.Elapsed()-due)
		require.Less(t, w.Elapsed()-due, 3*time.Second)
	}
}

func TestAGrowingListCostsOnlyItsNewItems(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 26)
	for _, kind := range []client.OpKind{client.OpAppend, client.OpInsert} {
		key := string(kind)
		for range 5 {
			w.do(slices.Repeat([]client.Op{{Kind: kind, Key: key, Value: noise(100)}}, 500)...)
		}
		s := w.watch(w.NewApp("shop"), key)
		w.Run(10 * time.Second)
		require.Less(t, bytesOf(s.app, func() {
			w.do(client.Op{Kind: kind, Key: key, Value: []byte("last")})
			w.Run(time.Second)
		}), 20_000)
		require.Len(t, s.states[0].Items, 2500)
		require.Len(t, s.last().Items, 2501)
		require.Equal(t, "last", string(s.last().Items[2500].Value))

		kept := s.last().Items[10:]
		w.do(client.Op{Kind: client.OpTrim, Key: key, Item: s.last().Items[9].ID})
		w.Run(3 * time.Second)
		require.True(t, slices.EqualFunc(kept, s.last().Items, func(a, b client.Item) bool { return a.ID == b.ID }), "after a trim")

		w.do(client.Op{Kind: client.OpDelete, Key: key}, client.Op{Kind: kind, Key: key, Value: []byte("anew")})
		w.Run(2 * time.Second)
		require.Len(t, s.last().Items, 1)
		w.do(client.Op{Kind: client.OpDelete, Key: key}, client.Op{Kind: client.OpPut, Key: key, Value: []byte("value")})
		w.Run(2 * time.Second)
		require.Equal(t, "value", string(s.last().Value))
		require.Empty(t, s.last().Items)
	}
}

func TestAnIdleWatchOfAGroupCostsUnder10MBADay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 26)
	w.do(client.Op{Kind: client.OpPut, Key: "{list}milk", Value: noise(10)})
	app, keys := w.NewApp("shop"), 0
	var watcher *client.Watcher
	watcher = app.Client.WatchGroup("list", "", app.Timeout, func(page client.Changes, err error) {
		require.NoError(t, err)
		keys += len(page.Entries)
		watcher.Next()
	})
	w.Run(10 * time.Second)
	daily := 144 * bytesOf(app, func() { w.Run(10 * time.Minute) })
	t.Logf("%d bytes a day", daily)
	require.Less(t, daily, 10_000_000)
	require.Equal(t, 1, keys)
}
