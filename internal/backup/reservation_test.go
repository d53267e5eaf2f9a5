package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func valueLines(prefix string, count, bytes int) (lines string) {
	for i := range count {
		lines += valueLine(fmt.Sprintf("%s%04d", prefix, i), bytes)
	}
	return lines
}

func appHolding(t *testing.T, ring *peertest.Ring, quota uint64, file string) *ringcohort.Client {
	app, err := ring.Steward.InviteApp(rand.Reader, "app", quota)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	mustImport(t, Import{Client: db}, file)
	return db
}

func replace(t *testing.T, c Client, file string) error {
	_, err := Import{Client: c, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
	return err
}

// reservedBy is what an app has been granted in all arcs, and whether any has a reservation of it.
func reservedBy(t *testing.T, db *ringcohort.Client) (bytes int64, found bool) {
	var mu sync.Mutex
	require.NoError(t, snapshot.EachArc(t.Context(), func(ctx context.Context, span ring.Arc) (uint8, error) {
		got, err := snapshot.Reserve(ctx, db, span, wire.ReserveKeep, 0, nil)
		mu.Lock()
		defer mu.Unlock()
		bytes, found = bytes+got.Level, found || got.Found != 0
		return got.Depth, err
	}))
	return bytes, found
}

var errStopped = errors.New("stopped")

// stoppedAt stops an import just before it would send one more than so many writes of some kind.
func stoppedAt(db *ringcohort.Client, kind ringcohort.OpKind, part string, writes int64) meddled {
	var sent atomic.Int64
	return meddled{db, func(write ringcohort.Txn) error {
		if touches(write, kind, part) && sent.Add(1) > writes {
			return errStopped
		}
		return nil
	}}
}

// overtaken lets something else happen just before an import's first write of some kind.
func overtaken(db *ringcohort.Client, kind ringcohort.OpKind, by func()) meddled {
	once := sync.OnceFunc(by)
	return meddled{db, func(write ringcohort.Txn) error {
		if touches(write, kind, "") {
			once()
		}
		return nil
	}}
}

const holdersCapacity = 24 << 20

// fill has another app take the holders so far past their capacity that no deletion makes room, and waits until every arc says so.
func fill(t *testing.T, r *peertest.Ring, beyond int) {
	db := appHolding(t, r, 0, "")
	arcs, err := snapshot.Usages(t.Context(), db)
	require.NoError(t, err)
	locate, full, stored := snapshot.Locator(db), map[ring.Arc]bool{}, 0
	for i, began := 0, time.Now(); len(full) < len(arcs); i++ {
		require.Less(t, time.Since(began), 5*time.Minute, "the holders never said that they were full")
		key, size := fmt.Sprint("filler", i), 1_000_000
		if stored > holdersCapacity+beyond {
			size = 1000
			time.Sleep(100 * time.Millisecond)
		}
		if _, err := db.Put(t.Context(), key, make([]byte, size)); err == nil {
			stored += size
		} else {
			require.True(t, txn.FullHolders(err.Error()), err)
			full[ring.ArcAt(locate(key), arcs[0].Arc.Depth)] = true
		}
	}
}

func smallHolders(t *testing.T, depth uint8) *peertest.Ring {
	return peertest.Start(t, peertest.Config{Depth: &depth, Tune: func(_ int, options *peer.Options) { options.Capacity = holdersCapacity }})
}

// A full arc lets small apps have a thirty-second of its bytes, and at most half of that each. The files need more.
func TestRestoresAmongFullHolders(t *testing.T) {
	t.Parallel()
	r := smallHolders(t, 0)
	cases := map[string]*struct {
		quota         uint64
		present, file string
		refused       bool
		db            *ringcohort.Client
	}{
		"a large key for small ones":       {present: valueLines("junk", 1, 1e6), file: valueLines("new", 900, 800)},
		"small keys for a large one":       {present: valueLines("junk", 1000, 800), file: valueLine("new", 9e5)},
		"a list that has run away":         {present: listLine("log", 15, 100_000), file: listLine("log", 1, 10) + valueLines("new", 2, 600_000)},
		"values that have grown":           {present: valueLines("z", 3, 350_000), file: valueLine("a", 9e5) + valueLines("z", 3, 10)},
		"a quota that cannot hold both":    {quota: 1e6, present: valueLine("junk", 9e5), file: valueLines("new", 4, 200_000)},
		"a long list, with no room for it": {present: listLine("list", 2, 10), file: listLine("list", 250, 20_000), refused: true},
		"a file that outgrows the holders": {present: valueLine("junk", 20_000) + valueLine("key", 10), file: valueLines("key", 5, 1e6), refused: true},
	}
	for _, c := range cases {
		c.db = appHolding(t, r, c.quota, c.present)
	}
	longer, other := listLine("list", 110, 9000), valueLine("other", 10)
	stoppers := []*ringcohort.Client{appHolding(t, r, 0, listLine("list", 150, 8000)+other), appHolding(t, r, 0, listLine("list", 150, 8000)+other)}
	late := appHolding(t, r, 0, valueLines("junk", 5, 200_000))
	rivals := appHolding(t, r, 0, listLine("a", 6, 100_000)+listLine("b", 6, 100_000))
	banks, saved := []timeBank{newTimeBankIn(t, r, 3), newTimeBankIn(t, r, 3), newTimeBankIn(t, r, 3)}, map[int]string{}
	for i, b := range banks {
		b.pay(t, 0, 1, 5)
		_, err := b.Put(t.Context(), "motd", make([]byte, 9e5))
		require.NoError(t, err)
		saved[i] = b.text(t)
		b.pay(t, 1, 2, 7)
		_, err = b.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: "motd"}}})
		require.NoError(t, err)
		if i > 0 {
			mustImport(t, Import{Client: b.backups}, valueLines("junk", 50, 20_000))
		}
	}

	// The quota makes it delete first, and the holders fill just then.
	db, file := appHolding(t, r, 1e6, valueLine("junk", 9e5)), valueLines("new", 4, 200_000)
	require.NoError(t, replace(t, overtaken(db, ringcohort.OpPut, func() { fill(t, r, 2<<20) }), file))
	require.True(t, file == exportRing(t, db), "the app has other keys")

	for name, c := range cases {
		err, want := replace(t, c.db, c.file), c.file
		if c.refused {
			require.ErrorIs(t, err, ringcohort.ErrFull, name)
			require.ErrorContains(t, err, "nothing was imported", name)
			want = c.present
		} else {
			require.NoError(t, err, name)
		}
		require.True(t, want == exportRing(t, c.db), "%s: the app has other keys", name)
		_, found := reservedBy(t, c.db)
		require.False(t, found, "%s: it left its reservation", name)
	}
	t.Run("a stopped import resumes, even after one of another file", func(t *testing.T) {
		for i, m := range []Import{{Replace: true}, {Overwrite: true}} {
			m.Client, m.Progress = stoppedAt(stoppers[i], ringcohort.OpAppend, "", 1), quiet
			_, err := m.Run(t.Context(), strings.NewReader(longer+other))
			require.ErrorIs(t, err, errStopped)
			mustImport(t, Import{Client: stoppers[i], Overwrite: true}, valueLine("other", 9))
			level, _ := reservedBy(t, stoppers[i])
			require.Greater(t, level, int64(110*9000))
			m.Client = stoppers[i]
			mustImport(t, m, longer+other)
			require.True(t, longer+other == exportRing(t, stoppers[i]), "the app has other keys")
			_, found := reservedBy(t, stoppers[i])
			require.False(t, found)
		}
	})
	t.Run("one that stops early or late in a new list resumes", func(t *testing.T) {
		file := listLine("list", 10*batchItems, 850)
		for _, batches := range []int64{0, 9} {
			require.ErrorIs(t, replace(t, stoppedAt(late, ringcohort.OpAppend, "", batches), file), errStopped)
		}
		require.NoError(t, replace(t, late, file))
		require.True(t, file == exportRing(t, late), "the app has other keys")
	})
	t.Run("of two at once, the later finishes and the earlier stops", func(t *testing.T) {
		file, later := listLine("c", batchItems+1, 9000), errors.New("it never ran")
		earlier := replace(t, overtaken(rivals, ringcohort.OpAppend, func() { later = replace(t, rivals, valueLine("d", 9e5)) }), file)
		require.NoError(t, later)
		require.ErrorContains(t, earlier, txn.TakenOver)
		require.True(t, valueLine("d", 9e5) == exportRing(t, rivals), "the app has other keys")
	})
	t.Run("accounts stay if there is no room", func(t *testing.T) {
		b, tooLarge := banks[0], saved[0]+valueLines("z", 4, 1e6)
		present := b.text(t)
		require.ErrorIs(t, replace(t, b.backups, tooLarge), ringcohort.ErrFull)
		require.Equal(t, present, b.text(t))
	})
	t.Run("one that another overtakes keeps the accounts", func(t *testing.T) {
		b, other := banks[1], errors.New("it never ran")
		require.ErrorContains(t, replace(t, overtaken(b.backups, ringcohort.OpDelete, func() { other = replace(t, b.backups, saved[1]) }), saved[1]), txn.TakenOver)
		require.NoError(t, other)
		require.True(t, saved[1] == b.text(t), "the first restore finished, and the second undid it")
	})
	t.Run("one that stops among the accounts resumes", func(t *testing.T) {
		b, oneIsBack := banks[2], new(atomic.Bool)
		oneAtATime := meddled{b.backups, func(write ringcohort.Txn) error {
			accounts := 0
			for _, op := range write.Ops {
				if op.Kind == ringcohort.OpAdd && strings.Contains(op.Key, "/funds/") {
					accounts++
				}
			}
			if accounts > 1 {
				return ringcohort.ErrFull
			} else if oneIsBack.Load() {
				return errStopped
			}
			oneIsBack.Store(accounts == 1)
			return nil
		}}
		require.ErrorIs(t, replace(t, oneAtATime, saved[2]), errStopped)
		require.NoError(t, replace(t, b.backups, saved[2]), "the rerun")
		require.True(t, saved[2] == b.text(t), "the app has other keys")
	})
}

func TestARestoreMovesItsQuotaBetweenArcsThatHaveFilledMeanwhile(t *testing.T) {
	t.Parallel()
	r := smallHolders(t, 1)
	db := appHolding(t, r, 2e6, "")
	var groups [2]string
	for i, locate := 0, snapshot.Locator(db); groups[0] == "" || groups[1] == ""; i++ {
		groups[locate(fmt.Sprint(i))>>63] = fmt.Sprintf("{%d}", i)
	}
	mustImport(t, Import{Client: db}, valueLines(groups[0], 15, 100_000))
	file := valueLines(groups[1], 15, 100_000)
	require.NoError(t, replace(t, overtaken(db, ringcohort.OpDelete, func() { fill(t, r, 4<<20) }), file))
	require.True(t, file == exportRing(t, db), "the app has other keys")
}

func TestAnImportThatWasTakenOverNeverComesBack(t *testing.T) {
	t.Parallel()
	r, wrong, right := peertest.Start(t, peertest.Config{}), valueLines("wrong", 20, 10), valueLines("right", 20, 10)
	for _, phase := range []string{"compared", "deleted", "imported"} {
		for _, files := range [][2]string{{wrong, right}, {"", right}, {wrong, ""}} {
			if files[0] == "" && phase == "imported" { // it has nothing left to do
				continue
			}
			db, want := appHolding(t, r, 0, valueLine("old", 1)), valueLine("old", 2)+files[1]
			_, err := Import{Client: db, Replace: true, Edited: true, Progress: quiet, Phases: func(verb string) {
				if verb == phase {
					mustImport(t, Import{Client: db, Replace: true, Edited: true}, files[1])
					_, err := db.Put(t.Context(), "old", []byte("xx"))
					require.NoError(t, err)
				}
			}}.Run(t.Context(), strings.NewReader(files[0]))
			require.ErrorContains(t, err, txn.TakenOver, phase)
			require.Equal(t, want, exportRing(t, db), phase)
		}
	}
}

// Before the import and after it, the app uses under three quarters of its quota.
func TestAnImportLeavesARunningAppItsQuota(t *testing.T) {
	t.Parallel()
	db := appHolding(t, peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), 2e5, listLine("list", 110, 999))
	var refusals []error
	beside := meddled{db, func(ringcohort.Txn) error {
		_, err := db.Put(t.Context(), "own", make([]byte, 20_000))
		if err == nil {
			_, err = db.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: "own"}}})
		}
		refusals = append(refusals, err)
		return nil
	}}
	mustImport(t, Import{Client: beside, Overwrite: true}, listLine("list", 110, 1000))
	require.Len(t, refusals, 2)
	require.NoError(t, errors.Join(refusals...), "the app's writes beside the import's")
}

func TestAStoppedImportIntoAnEmptyAppsWholeQuotaResumes(t *testing.T) {
	t.Parallel()
	db, file := appHolding(t, peertest.Start(t, peertest.Config{Depth: new(uint8(1))}), 133_000, ""), listLine("list", 110, 1000)
	require.ErrorIs(t, replace(t, stoppedAt(db, ringcohort.OpAppend, "", 1), file), errStopped)
	require.NoError(t, replace(t, db, file))
	require.True(t, file == exportRing(t, db), "the app has other keys")
}

// requireExactFootprint compares what an import expects a file to take with what arcs count for an app that holds just that,
// and so many bytes that no import frees.
func requireExactFootprint(t *testing.T, db *ringcohort.Client, file string, lasting int64) {
	m := Import{Client: db, Replace: true, Progress: quiet, app: members.Behind(db), saved: newRecords()}
	m.hasMembers = m.app.File.Members
	f := new(fit)
	for _, s := range []**stage{&m.file, &f.others, &f.grown} {
		var err error
		*s, err = newStage(snapshot.Locator(db))
		require.NoError(t, err)
		defer (*s).close()
	}
	_, _, err := m.validate(t.Context(), strings.NewReader(file))
	require.NoError(t, err)
	m.live = m.saved
	for group := range m.saved.groups {
		_, bytes := m.footprintOf(client.Record{Kind: txn.RecordSecrets, Of: group}.Key(), ringcohort.Result{Kind: ringcohort.KindValue})
		lasting += bytes
	}
	if m.hasMembers { // the roster has invitations too
		roster, err := db.GroupUsage(t.Context(), client.Roster)
		require.NoError(t, err)
		lasting += int64(roster.UsedBytes)
	}
	for name := range m.saved.Entries {
		key := client.Record{Kind: txn.RecordMember, Of: name}.Key()
		_, bytes := m.footprintOf(key, m.saved.all[key])
		lasting -= bytes
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) { // an arc counts a write across arcs once it has applied it
		f.loads = nil
		require.NoError(c, m.weighFile(t.Context(), db, f))
		require.NoError(c, m.weighApp(t.Context(), f))
		require.False(c, f.atStake && len(m.live.Ledgers) == 0)
		var left int64
		for _, l := range f.loads {
			require.Equal(c, l.file.Sum(), l.freed)
			left += int64(l.UsedBytes) - l.freed
		}
		require.Equal(c, lasting, left)
	}, time.Minute, 10*time.Millisecond)
}
