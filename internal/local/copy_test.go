package local

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lanternfield/ringcohort/internal/client"
)

type codes = map[uint64]client.Code

// offlineCopy has been filled with some keys, and has then lost the ring.
func offlineCopy(t *testing.T, keys ...client.Op) (*modelRing, *memoryStore, *Copy) {
	m, store := newModelRing(), new(memoryStore)
	for _, op := range keys {
		m.other(t, op)
	}
	c := openOn(t, m.ring(), store)
	synced(t, c)
	m.refuse(errOffline)
	return m, store, c
}

func TestAnEditOfWhatAnotherChangedClashesAndSoDoesWhatFollowsFromIt(t *testing.T) {
	m, _, c := offlineCopy(t, put("tea", "need"), put("milk", "need"))
	first, _, second := queue(t, c, put("tea", "got")), queue(t, c, put("milk", "got")), queue(t, c, put("tea", "got two"))
	queue(t, c, put("milk", "got two"))
	require.Equal(t, map[string]string{"{g}tea": "got two", "{g}milk": "got two"}, contentsOf(t, c))
	m.other(t, put("tea", "need green"))
	m.refuse(nil)
	require.Equal(t, codes{first: client.CodeCheckFailed, second: client.CodeCheckFailed}, synced(t, c))
	require.Equal(t, map[string]string{"{g}tea": "need green", "{g}milk": "got two"}, contentsOf(t, c))
	require.NoError(t, c.Dismiss(first))
	require.Equal(t, codes{second: client.CodeCheckFailed}, synced(t, c))
}

func TestAProvisionalVersionHoldsOnceItsWriteIsSavedAndOnlyUntilTheNext(t *testing.T) {
	m, _, c := offlineCopy(t)
	queue(t, c, put("other", ""), put("k", "1"))
	seen, _, err := c.Get("{g}k")
	require.NoError(t, err)
	require.True(t, seen.Pending)
	m.refuse(nil)
	synced(t, c)
	var id uint64
	for _, value := range []string{"2", "3"} {
		id, err = c.Queue(client.Txn{Checks: []client.Check{{Key: "{g}k", Version: &seen.Version}}, Ops: []client.Op{put("k", value)}})
		require.NoError(t, err)
	}
	require.Equal(t, codes{id: client.CodeCheckFailed}, synced(t, c))
	require.Equal(t, "2", m.contents()["{g}k"])
}

// losesAnAnswer applies the first flight, and then stays offline.
func losesAnAnswer(m *modelRing) Ring {
	ring := m.ring()
	var lost atomic.Bool
	ring.Do = func(ctx context.Context, txn client.Txn) (client.Reply, error) {
		if lost.Load() {
			return client.Reply{}, errOffline
		}
		reply, err := m.do(ctx, txn)
		if len(txn.Ops) > 1 {
			lost.Store(true)
			return client.Reply{}, errLost
		}
		return reply, err
	}
	return ring
}

var addOne = client.Op{Kind: client.OpAdd, Key: "{g}n", Amount: 1}

func TestAnAddWhoseAnswerWasLostIsNotShownTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModelRing()
		c := openOn(t, losesAnAnswer(m), new(memoryStore))
		queue(t, c, addOne)
		time.Sleep(time.Minute)
		status, err := c.Status()
		require.NoError(t, err)
		require.Equal(t, 1, status.Waiting)
		require.ErrorIs(t, status.Problem, errOffline)
		require.Equal(t, "1", m.contents()["{g}n"])
		require.Equal(t, m.contents(), contentsOf(t, c))
	})
}

func TestAWriteWhoseMarkerIsSpoiltIsReportedAndNeverSentAgain(t *testing.T) {
	for _, spoil := range []client.Op{{Kind: client.OpDelete}, {Kind: client.OpPut, Value: []byte("junk")}, {Kind: client.OpPut, Value: []byte(`{"through":0}`)}} {
		synctest.Test(t, func(t *testing.T) {
			m, store := newModelRing(), new(memoryStore)
			c := openOn(t, losesAnAnswer(m), store)
			sent := queue(t, c, addOne)
			time.Sleep(time.Second)
			queue(t, c, addOne)
			c.Close()
			spoil.Key = markerKey(group, c.log.marker)
			m.other(t, spoil)
			require.Equal(t, codes{sent: client.CodeOutcomeUnknown}, synced(t, openOn(t, m.ring(), store)))
			require.Equal(t, "2", m.contents()["{g}n"])
		})
	}
}

func TestACopyThatIsRestoredFromABackupAppliesNothingAgain(t *testing.T) {
	m, store, c := offlineCopy(t)
	old := queue(t, c, addOne)
	backup := store.clone()
	m.refuse(nil)
	synced(t, c)
	queue(t, c, addOne)
	synced(t, c)
	restored := openOn(t, m.ring(), backup)
	synced(t, restored)
	queue(t, restored, addOne)
	require.Equal(t, codes{old: client.CodeOutcomeUnknown}, synced(t, restored))
	require.Equal(t, "3", m.contents()["{g}n"])
}

func TestAnotherTabSendsWhatAClosedOneLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, store, c := offlineCopy(t)
		openOn(t, m.ring(), store)
		time.Sleep(time.Second)
		queue(t, c, addOne)
		c.Close()
		m.refuse(nil)
		time.Sleep(15 * time.Second)
		require.Equal(t, "1", m.contents()["{g}n"])
	})
}

func TestWritesToDifferentKeysGoTogether(t *testing.T) {
	m, _, c := offlineCopy(t)
	var clashing uint64
	for i := range 1000 {
		if id := queue(t, c, put(fmt.Sprint(i), "mine")); i == 500 {
			clashing = id
		}
	}
	m.other(t, put("500", "another's"))
	m.refuse(nil)
	require.Equal(t, codes{clashing: client.CodeCheckFailed}, synced(t, c))
	require.Len(t, m.contents(), 1000)
	require.Less(t, m.writes, 50)
}

func TestACopyStaysAtOneInstantUntilTheLastPageComes(t *testing.T) {
	m, store, c := offlineCopy(t, put("a", "1"), put("b", "1"))
	c.Close()
	m.other(t, put("a", "2"), put("b", "2"))
	m.pageKeys, m.refusal = 1, nil
	ring := m.ring()
	ring.Changes = func(ctx context.Context, cursor string) (client.Changes, error) {
		defer m.refuse(errOffline)
		return m.changes(ctx, cursor)
	}
	c = openOn(t, ring, store)
	require.ErrorIs(t, c.Sync(t.Context()), errOffline)
	require.Equal(t, map[string]string{"{g}a": "1", "{g}b": "1"}, contentsOf(t, c))
	c.Close()
	m.refuse(nil)
	c = openOn(t, m.ring(), store)
	synced(t, c)
	require.Equal(t, m.contents(), contentsOf(t, c))
}

func TestAKeyWhoseNameIsSpoiltDoesNotKeepItsOldValue(t *testing.T) {
	_, _, c := offlineCopy(t, put("a", "1"), put("b", "1"))
	var cursor string
	c.peek(func() { cursor, c.ring.Blind = c.from(), func(keys []string) []string { return keys } })
	_, err := c.takePage(cursor, client.Changes{Cursor: cursor, Unreadable: []client.Unreadable{{Blinded: "{g}a"}, {Blinded: "{g}new"}}}, time.Now(), 0)
	require.NoError(t, err)
	found, err := c.Find(Query{})
	require.NoError(t, err)
	require.Len(t, found.Entries, 2)
	require.Equal(t, Entry{Entry: client.Entry{Key: "{g}a", Result: client.Result{Found: true}}, Unreadable: true}, found.Entries[0])
}

func TestPagesAgreeWithAPlainSearch(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		m, store := newModelRing(), new(memoryStore)
		c, err := Open(m.ring(), testPlace, store)
		require.NoError(r, err)
		defer func() { c.Close() }()
		keys, words := rapid.StringMatching(`[ab\x00]{0,4}`), rapid.SampledFrom([]string{"", "x", "Xy", "yx", "é", "É"})
		edit := func() client.Op {
			op := put(keys.Draw(r, "key"), fmt.Sprintf(`{"pad":%q,"w":%q}`, strings.Repeat("x", chunkBytes/4), words.Draw(r, "word")))
			if rapid.IntRange(0, 3).Draw(r, "deletes") == 0 {
				op.Kind, op.Value = client.OpDelete, nil
			}
			return op
		}
		for range 3 {
			for range rapid.IntRange(0, 40).Draw(r, "edits") {
				m.other(t, edit())
			}
			synced(t, c)
			c.tidy()
		}
		c.Close()
		m.refuse(errOffline)
		c, err = Open(m.ring(), testPlace, store)
		require.NoError(r, err)
		for range rapid.IntRange(0, 8).Draw(r, "queued") {
			op := edit()
			queue(t, c, op)
			m.other(t, op)
		}
		all := m.contents()
		for range 10 {
			q := Query{Prefix: "{g}" + rapid.StringMatching(`[ab]{0,2}`).Draw(r, "prefix"), Reverse: rapid.Bool().Draw(r, "reverse"), Limit: rapid.IntRange(1, 9).Draw(r, "limit")}
			word := words.Draw(r, "sought")
			q.Where = []Match{{Fields: []string{"w"}, How: Contains, Text: word}}
			want := slices.DeleteFunc(slices.SortedFunc(maps.Keys(all), q.compare), func(key string) bool {
				_, has, _ := strings.Cut(all[key], `"w"`)
				return !strings.HasPrefix(key, q.Prefix) || !strings.Contains(strings.ToLower(has), strings.ToLower(word))
			})
			got := []string{}
			for more := true; more; more = q.After != "" {
				found, err := c.Find(q)
				require.NoError(r, err)
				require.True(r, found.Next == "" || len(found.Entries) == q.Limit)
				for _, e := range found.Entries {
					require.Equal(r, all[e.Key], string(e.Value))
					got = append(got, e.Key)
				}
				q.After = found.Next
			}
			require.Equal(r, append([]string{}, want...), got)
		}
	})
}

func TestMatches(t *testing.T) {
	_, _, c := offlineCopy(t, put("ada", `{"name":"\u00c9mile Ada","age":36,"skills":["Sewing","maths"],"home":{"town":"Leeds"},"a*":true}`), put("text", "Plain words"), addOne)
	for _, one := range []struct {
		how          How
		text, fields string
		want         string
	}{
		{Equals, "Émile Ada", "name", "ada"}, {Equals, "émile ada", "name", ""}, {StartsWith, "émi", "name", "ada"}, {StartsWith, "ada", "name", ""},
		{Contains, "ADA", "name", "ada"}, {Equals, "36", "age", "ada"}, {Equals, "3", "age", ""}, {Equals, "maths", "skills", "ada"},
		{Contains, "sewingmaths", "skills", ""}, {StartsWith, "sew", "name skills", "ada"}, {Equals, "Leeds", "home.town", "ada"}, {Contains, "town", "home", ""},
		{Equals, "true", "a*", "ada"}, {Equals, "36", "a*", ""}, {Contains, "", "name", "ada"}, {Contains, "", "absent", ""}, {Contains, "plain W", "", "text"},
	} {
		found, err := c.Find(Query{Where: []Match{{strings.Fields(one.fields), one.how, one.text}}})
		require.NoError(t, err)
		got := ""
		for _, e := range found.Entries {
			got += strings.TrimPrefix(e.Key, "{g}")
		}
		assert.Equal(t, one.want, got, "%v", one)
	}
}

func TestBadCallsAreRefusedAtOnce(t *testing.T) {
	_, _, c := offlineCopy(t)
	invalid := &client.Error{Code: client.CodeInvalid}
	for _, txn := range []client.Txn{
		{}, {Ops: []client.Op{{Kind: client.OpGet, Key: "{g}k"}}}, {Ops: []client.Op{{Kind: client.OpPut, Key: "{other}k"}}},
		{Ops: []client.Op{addOne}, RequestID: "mine"}, {Ops: []client.Op{addOne}, Checks: []client.Check{{Key: "k", Exists: new(true)}}},
		{Ops: []client.Op{{Kind: "bake", Key: "{g}k"}}}, {Ops: []client.Op{{Kind: client.OpPay, To: "ada", Currency: "hours"}}},
		{Ops: []client.Op{{Kind: client.OpDelete, Key: markerKey(group, c.log.marker)}}},
	} {
		_, err := c.Queue(txn)
		assert.ErrorIs(t, err, invalid, "%v", txn)
	}
	for _, q := range []Query{{Limit: -1}, {Prefix: "{other}"}, {Where: []Match{{}}}, {Where: []Match{{Fields: []string{"a."}, How: Equals}}}} {
		_, err := c.Find(q)
		assert.ErrorIs(t, err, invalid, "%v", q)
	}
}

func TestEachFieldOfAQueuedWriteIsStored(t *testing.T) {
	n := new(int64(-7))
	txn := client.Txn{
		Checks: []client.Check{{Key: "\xff", Version: new(uint64), Exists: new(false), AbsentSince: new(uint64(3))}},
		Ops: []client.Op{{
			Kind: "k", Key: "\xfe", Value: []byte("v"), Amount: -1, Min: n, Max: n, Item: 2, Keep: 3, Unedited: 4, TTL: 5, ExpiresAt: timeOf(6), KeepTTL: true,
			Currency: "c", To: "t", From: "f",
		}},
	}
	var out codec
	var back client.Txn
	codeTxn(&txn, &out)
	codeTxn(&back, reading(string(out.out)))
	require.Equal(t, txn, back)
}

func openFile(t *testing.T, m *modelRing, dir string) (*Copy, error) {
	store, err := OpenStore(dir, testPlace.Name)
	require.NoError(t, err)
	c, err := Open(m.ring(), testPlace, store)
	if err == nil {
		t.Cleanup(c.Close)
	}
	return c, err
}

func TestCopiesShareAFileThatMayBeErasedUnderThem(t *testing.T) {
	m, dir := newModelRing(), t.TempDir()
	copies := make([]*Copy, 3)
	for round := range 2 {
		var tabs sync.WaitGroup
		for i := range copies {
			tabs.Go(func() {
				if round == 0 {
					copies[i], _ = openFile(t, m, dir)
				}
				for range 5 {
					queue(t, copies[i], addOne)
				}
			})
		}
		tabs.Wait()
		require.Empty(t, synced(t, copies[0]))
		require.NoError(t, Erase(dir, testPlace.Name))
	}
	require.Equal(t, "30", m.contents()["{g}n"])
}

func TestADamagedFileGivesAnErrorAndNoWrongAnswer(t *testing.T) {
	m, dir := newModelRing(), t.TempDir()
	for i := range 40 {
		m.other(t, put(fmt.Sprint(i), strings.Repeat("secret", 4000)))
	}
	c, err := openFile(t, m, dir)
	require.NoError(t, err)
	synced(t, c)
	c.tidy()
	c.Close()
	m.refuse(errOffline)
	whole, err := os.ReadFile(filepath.Join(dir, "copy.db"))
	require.NoError(t, err)
	require.NotContains(t, string(whole), "secret")
	require.NotContains(t, string(whole), "{g}")
	refused := 0
	for at := 3 * os.Getpagesize(); at < len(whole); at += len(whole) / 20 {
		for _, damaged := range [][]byte{whole[:at], slices.Concat(whole[:at], make([]byte, 4096), whole[min(at+4096, len(whole)):])} {
			dir := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(dir, "copy.db"), damaged, 0o600))
			c, err := openFile(t, m, dir)
			if err == nil {
				_, err = c.Find(Query{})
			}
			if err != nil {
				refused++
				require.ErrorIs(t, err, errDamaged)
			} else {
				require.Equal(t, m.contents(), contentsOf(t, c))
			}
		}
	}
	require.Positive(t, refused)
}

func TestWhereTheMarkerCannotMoveOnlyASoleSendingIsKnownToHaveFailed(t *testing.T) {
	for lost, want := range []client.Code{client.CodeFull, client.CodeOutcomeUnknown} {
		m, store, c := offlineCopy(t)
		first, second := queue(t, c, addOne), queue(t, c, addOne)
		c.Close()
		m.refuse(nil)
		ring := m.ring()
		ring.Do = func(ctx context.Context, txn client.Txn) (client.Reply, error) {
			if !txn.Writes() || *txn.Checks[len(txn.Checks)-1].Version == 0 {
				return m.do(ctx, txn)
			}
			if lost--; lost == 0 {
				return client.Reply{}, errLost
			}
			return client.Reply{}, client.Errorf(client.CodeFull, "no room")
		}
		c = openOn(t, ring, store)
		_ = c.Sync(t.Context()) // it may be the one that loses the answer
		require.Equal(t, codes{first: want, second: want}, synced(t, c))
	}
}

func TestADeleteAfterTheCopysOwnAddsClashesOnlyIfAnotherHasAddedToo(t *testing.T) {
	for _, others := range [][]client.Op{{put("elsewhere", "")}, {addOne}} {
		m, _, c := offlineCopy(t, addOne)
		queue(t, c, addOne)
		queue(t, c, put("k", "1"), addOne)
		queue(t, c, put("k", "2"))
		id := queue(t, c, client.Op{Kind: client.OpDelete, Key: addOne.Key})
		m.other(t, others...)
		m.refuse(nil)
		if others[0].Kind == client.OpAdd {
			require.Equal(t, codes{id: client.CodeCheckFailed}, synced(t, c))
			require.Equal(t, "4", m.contents()[addOne.Key])
		} else {
			require.Empty(t, synced(t, c))
			require.NotContains(t, m.contents(), addOne.Key)
		}
		require.Equal(t, "2", m.contents()["{g}k"])
	}
}

func TestARekeyedFileOpensACopyAndTheOldOneThenCannot(t *testing.T) {
	m, store, c := offlineCopy(t, put("a", "1"))
	queue(t, c, put("a", "2"))
	c.Close()
	rekeyed := testPlace
	rekeyed.Keys, rekeyed.Secrets = append([][]byte{slices.Repeat([]byte{1}, 32)}, testPlace.Keys...), "second"
	c, err := Open(m.ring(), rekeyed, store)
	require.NoError(t, err)
	defer c.Close()
	m.refuse(nil)
	require.Empty(t, synced(t, c))
	require.Equal(t, map[string]string{"{g}a": "2"}, contentsOf(t, c))
	_, err = Open(m.ring(), testPlace, store)
	require.ErrorIs(t, err, errDamaged)
}

func TestEditsThatFollowFromEachOtherGoTogether(t *testing.T) {
	m, _, c := offlineCopy(t)
	var stale uint64
	for i := range 1000 {
		if op := put("draft", fmt.Sprint(i)); i%7 == 1 {
			queue(t, c, client.Op{Kind: client.OpDelete, Key: op.Key})
		} else {
			queue(t, c, op)
		}
		if seen, _, _ := c.Get("{g}draft"); i == 997 {
			stale = seen.Version
		}
	}
	id, err := c.Queue(client.Txn{Checks: []client.Check{{Key: "{g}draft", Version: &stale}}, Ops: []client.Op{put("draft", "stale")}})
	require.NoError(t, err)
	m.refuse(nil)
	require.Equal(t, codes{id: client.CodeCheckFailed}, synced(t, c))
	require.Equal(t, "999", m.contents()["{g}draft"])
	require.Less(t, m.writes, 20)
}
