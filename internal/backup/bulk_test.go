package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// watched is a real client, and so gets batches.
type watched struct {
	*ringcohort.Client
	requests, pages atomic.Int64
	// before may fail a request, and lastPage ends the scans.
	before   func(ringcohort.Txn) error
	lastPage int64
}

func (w *watched) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if w.requests.Add(1); w.before != nil {
		if err := w.before(t); err != nil {
			return ringcohort.Reply{}, err
		}
	}
	return w.Client.Do(ctx, t)
}

func (w *watched) Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error) {
	if w.pages.Add(1) > w.lastPage && w.lastPage > 0 {
		return ringcohort.Page{}, errors.New("cut off")
	}
	return w.Client.Scan(ctx, cursor, limit)
}

// mixed has keys of every kind, alone and in groups, from empty to too large for a batch. Seeds share about half of their names.
func mixed(t *testing.T, seed uint64, keys int) string {
	random := rand.New(rand.NewPCG(seed, 0))
	value := func(bits int) []byte {
		return slices.Repeat([]byte{byte(random.Uint32())}, random.IntN(1<<random.IntN(1+random.IntN(bits))))
	}
	all := map[string]ringcohort.Result{}
	for range keys {
		r := ringcohort.Result{Kind: ringcohort.KindValue, Value: value(19)}
		switch random.IntN(4) {
		case 0:
			r = ringcohort.Result{Kind: ringcohort.KindCounter, Number: int64(random.Uint64()) >> random.IntN(64)}
		case 1:
			r = ringcohort.Result{Kind: ringcohort.KindList}
			for range len(value(10)) {
				r.Items = append(r.Items, ringcohort.Item{Value: value(12)})
			}
		}
		i := random.IntN(keys)
		all[fmt.Sprint([]string{"k", "{a}", "\xff", strings.Repeat("long", 250)}[i%4], i)] = r
	}
	var file strings.Builder
	for _, key := range slices.Sorted(maps.Keys(all)) {
		require.NoError(t, txnjson.Write(&file, recordOf(key, all[key])))
	}
	return file.String()
}

func mustImport(t *testing.T, m Import, file string) Imported {
	m.Progress = quiet
	report, err := m.Run(t.Context(), strings.NewReader(file))
	require.NoError(t, err)
	return report
}

func TestBatchesComeToWhatSingleKeysDo(t *testing.T) {
	_, db := ledger(t, 0)
	model := &wholetest.Memory{}
	for i, m := range []Import{{}, {}, {Overwrite: true}, {Replace: true}, {Replace: true}} {
		file := mixed(t, uint64(min(i, 3)), 700)
		m.Client = model
		want := mustImport(t, m, file)
		m.Client = db
		require.Equal(t, want, mustImport(t, m, file))
		got := exportRing(t, db)
		require.True(t, got == exportRing(t, model) && (got == file || i == 1 || i == 2), i)
	}
}

func TestSmallKeysTakeFewRequests(t *testing.T) {
	_, db := ledger(t, 0)
	client := &watched{Client: db}
	mustImport(t, Import{Client: client}, accounts(4000))
	require.Less(t, client.requests.Swap(0), int64(100))
	require.Equal(t, accounts(4000), exportRing(t, client))
	require.Zero(t, client.requests.Load())
	require.Equal(t, 3999, mustImport(t, Import{Client: client, Replace: true}, accounts(1)).Deleted)
	require.Less(t, client.requests.Load(), int64(50))
}

func TestLateBatchesUndoNothing(t *testing.T) {
	for name, before := range map[string]string{"new": "", "overwritten": strings.ReplaceAll(accounts(60), ":100", ":7"), "deleted": accounts(120)} {
		t.Run(name, func(t *testing.T) {
			db := importedRing(t, before)
			held := &heldUp{Client: db}
			client := &watched{Client: db, before: func(sent ringcohort.Txn) error {
				if !sent.Writes() {
					return nil
				}
				_, _ = held.Do(t.Context(), sent)
				return ringcohort.ErrOutcomeUnknown
			}}
			_, err := Import{Client: client, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(accounts(60)))
			require.ErrorIs(t, err, ringcohort.ErrOutcomeUnknown)
			require.Greater(t, len(held.writes[0].Checks), 1)
			mustImport(t, Import{Client: db, Replace: true}, accounts(60))
			mustImport(t, Import{Client: db, Replace: true, Edited: true}, before) // as the app may
			held.letGo(t.Context())
			require.Equal(t, before, exportRing(t, db))
		})
	}
}

func TestABatchOverwritesNoKeyThatWasMadeAfterItsRead(t *testing.T) {
	_, db := ledger(t, 0)
	var first sync.Once
	var made string
	client := &watched{Client: db, before: func(sent ringcohort.Txn) (err error) {
		if sent.Writes() {
			first.Do(func() {
				made = sent.Ops[1].Key
				_, err = db.Add(t.Context(), made, 7)
			})
		}
		return err
	}}
	report := mustImport(t, Import{Client: client}, accounts(200))
	require.Equal(t, Imported{Written: 199, Kept: []string{made}, OthersKnown: true}, report)
	require.EqualValues(t, 19907, money(t, exportRing(t, db)))
}

func TestAResumedExportHasNothingStaleFromItsPages(t *testing.T) {
	_, db := ledger(t, 0)
	spool, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer spool.Close()
	for seed, lastPage := range []int64{12, 0, 0} { // the last finds a sorted spool
		file := mixed(t, uint64(seed), 300)
		mustImport(t, Import{Client: db, Replace: true}, file)
		_, err = spool.Seek(0, 0)
		require.NoError(t, err)
		var out strings.Builder
		_, err = Export{Client: &watched{Client: db, lastPage: lastPage}, App: &ringcohort.App{}, Spool: spool, Progress: quiet}.Run(t.Context(), &out)
		require.Equal(t, lastPage > 0, err != nil, err)
		require.True(t, err != nil || file == plain(out.String()))
	}
}

func TestASpoolIsSortedAsAMapIs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, runBytes := range []int{1, 300, 40_000, 1 << 30} {
		file, err := os.CreateTemp(t.TempDir(), "")
		require.NoError(t, err)
		defer file.Close()
		s, err := openSpool(file, &ringcohort.App{}, snapshot.Locator(nil))
		require.NoError(t, err)
		defer s.held.close()
		lines := map[string]string{}
		for range 100 {
			var rows []byte
			for _, i := range random.Perm(500)[:random.IntN(30)] {
				key := fmt.Sprint(i)
				lines[key] = fmt.Sprint(random.Uint64(), strings.Repeat("x", 1<<random.IntN(16)))
				rows = row{[]byte(key), []byte(lines[key]), 1}.appendTo(rows)
			}
			require.NoError(t, s.put(rows))
			gone := fmt.Sprint(random.IntN(500))
			s.held.drop(gone)
			delete(lines, gone)
		}
		all, err := s.sort(runBytes, 7, func(int) {})
		require.NoError(t, err)
		keys := slices.Sorted(maps.Keys(lines))
		require.NoError(t, all.eachLine(func(line []byte) {
			require.True(t, lines[keys[0]] == string(line), keys[0])
			keys = keys[1:]
		}))
		require.Empty(t, keys)
	}
}

// The lane is sure by then that the arc has none of the file's keys.
func TestABatchThatWasNotReadOverwritesNothing(t *testing.T) {
	_, db := ledger(t, 0)
	var mu sync.Mutex
	var made string
	read := map[string]bool{}
	client := &watched{Client: db, before: func(sent ringcohort.Txn) (err error) {
		mu.Lock()
		defer mu.Unlock()
		if key := sent.Ops[0].Key; !sent.Writes() {
			read[key] = true
		} else if !read[key] && made == "" {
			made = key
			_, err = db.Add(t.Context(), made, 7)
		}
		return err
	}}
	report := mustImport(t, Import{Client: client}, accounts(2000))
	require.Equal(t, Imported{Written: 1999, Kept: []string{made}, OthersKnown: true}, report)
	require.EqualValues(t, 199_907, money(t, exportRing(t, db)))
}

func TestAStageOnDiskGivesEachKeyOnceInTheRingsOrder(t *testing.T) {
	const keys = 60_000
	s, err := newStage(func(key string) ring.Position { return ring.PositionOf([]byte(key[:len(key)-1])) })
	require.NoError(t, err)
	defer s.close()
	for i := range keys {
		require.NoError(t, s.doom(fmt.Sprint("key", i), uint64(i)))
	}
	require.NoError(t, cmp.Or(s.seal(), s.db.Flush()))
	var report Imported
	var last staged
	for _, span := range ring.Divide(2) {
		for from := []byte(nil); ; from = append(last.key(), 0) {
			rows, err := s.next(span, from, 100)
			if require.NoError(t, err); len(rows) == 0 {
				break
			}
			for _, row := range rows {
				key, err := s.text(row)
				require.NoError(t, err)
				require.True(t, string(key) == fmt.Sprint("key", row.number) && span.Contains(row.slot.position()) && bytes.Compare(last.key(), row.key()) < 0)
				report.count(string(key), kept)
				last = row
			}
		}
	}
	require.Equal(t, []int{reportedKeys, keys - reportedKeys}, []int{len(report.Kept), report.MoreKept})
}

func TestAnImportWithNoRoomForItsTableSaysSoAndChangesNothing(t *testing.T) {
	var file strings.Builder
	for i := range 100_000 {
		fmt.Fprintf(&file, `{"key":"%d","number":1}`+"\n", i)
	}
	m, gone := &wholetest.Memory{}, filepath.Join(t.TempDir(), "gone")
	_, err := Import{Client: m, Progress: quiet, Phases: func(string) { t.Setenv("TMPDIR", gone) }}.Run(t.Context(), strings.NewReader(file.String()+strings.ReplaceAll(file.String(), `":"`, `":"b`)+strings.ReplaceAll(file.String(), `":"`, `":"c`)))
	require.ErrorContains(t, err, "nothing was imported: cannot make a working file")
	require.Empty(t, m.Keys())
}
