package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// abreast keeps an import level with another. Both have measured the app before either removes a key, and each removes one.
type abreast struct {
	*crowdedHolders
	measured, removed func()
}

func (a abreast) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if !slices.ContainsFunc(t.Ops, func(op ringcohort.Op) bool {
		return op.Kind == ringcohort.OpDelete && !strings.HasPrefix(op.Key, paddingPrefix)
	}) {
		return a.crowdedHolders.Do(ctx, t)
	}
	a.measured()
	reply, err := a.crowdedHolders.Do(ctx, t)
	if err == nil {
		a.removed()
	} else if holdersRefused(err) && len(t.Checks) > 0 { // crowdedHolders look at no check, and an arc does
		_, failed := a.Client.Do(ctx, ringcohort.Txn{Checks: t.Checks, Ops: []ringcohort.Op{{Kind: ringcohort.OpGet, Key: "b", Limit: 1}}})
		err = cmp.Or(failed, err)
	}
	return reply, err
}

// The file's long list needs the room of both of the app's lists.
func TestOfTwoRestoresAmongFullHoldersOneFinishesOrNothingIsRemoved(t *testing.T) {
	t.Parallel()
	present, file := listLine("a", 6, 100_000)+listLine("b", 6, 100_000), listLine("a", batchItems+1, 7000)+listLine("b", 1, 10)
	db := appHolding(t, peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), 1e8, present)
	holders, errs := withRoom(t, db, 0), make([]error, 2)
	var measured, removed, imports sync.WaitGroup
	measured.Add(len(errs))
	removed.Add(len(errs))
	for i := range errs {
		hasMeasured, hasRemoved := sync.OnceFunc(measured.Done), sync.OnceFunc(removed.Done)
		level := abreast{holders, func() { hasMeasured(); measured.Wait() }, func() { hasRemoved(); removed.Wait() }}
		imports.Go(func() {
			defer hasMeasured()
			defer hasRemoved()
			_, errs[i] = Import{Client: level, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
		})
	}
	imports.Wait()
	left := exportRing(t, db)
	require.True(t, left == file || left == present, "the app has neither state; has the long list: %t\n%v", strings.Contains(left, `"key":"a"`), errors.Join(errs...))
}

// overtaken lets something else happen just before an import's first write.
type overtaken struct {
	*crowdedHolders
	by func()
}

func (o overtaken) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if t.Writes() {
		o.by()
	}
	return o.crowdedHolders.Do(ctx, t)
}

type stoppedAtATrade struct{ *crowdedHolders }

func (s stoppedAtATrade) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if touches(t, ringcohort.OpPut, "") && touches(t, ringcohort.OpDelete, "") {
		return ringcohort.Reply{}, errStopped
	}
	return s.crowdedHolders.Do(ctx, t)
}

func replace(t *testing.T, c Client, file string) error {
	_, err := Import{Client: c, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
	return err
}

func TestARestoreThatAnotherOvertakesLosesNoRoom(t *testing.T) {
	t.Parallel()
	ring, file := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), listLine("list", 2, 1000)+valueLine("new", 20_000)
	for name, c := range map[string]struct {
		present string
		other   error
	}{
		"the other stops, among keys of one size": {valueLines("junk", 40, 4000) + listLine("list", 2, 1000), errStopped},
		"the other restores a long list":          {listLine("list", 11, 100_000), nil},
	} {
		db := appHolding(t, ring, 1e8, c.present)
		holders := withRoom(t, db, 0)
		var other Client = holders
		if c.other != nil {
			other = stoppedAtATrade{holders}
		}
		ended := errors.New("it never ran")
		require.NoError(t, replace(t, overtaken{holders, sync.OnceFunc(func() { ended = replace(t, other, file) })}, file), name)
		require.ErrorIs(t, ended, c.other, name)
		require.True(t, file == exportRing(t, db), "%s: the app has other keys", name)
	}
}

// measuredEarly lets something else happen once an import has read the quota, and then scanned the key "large".
type measuredEarly struct {
	*crowdedHolders
	then      func()
	measuring atomic.Bool
}

func (s *measuredEarly) Usage(ctx context.Context) (ringcohort.Usage, error) {
	s.measuring.Store(true)
	return s.crowdedHolders.Usage(ctx)
}

func (s *measuredEarly) Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error) {
	page, err := s.crowdedHolders.Scan(ctx, cursor, limit)
	if s.measuring.Load() && slices.ContainsFunc(page.Entries, func(e ringcohort.Entry) bool { return e.Key == "large" }) {
		s.then()
	}
	return page, err
}

func TestARestoreGivesUpNoRoomForAKeyThatHasGone(t *testing.T) {
	t.Parallel()
	db := appHolding(t, peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), 1e8, valueLine("large", 20_000)+valueLines("small", 10, 1000))
	var err error
	gone := sync.OnceFunc(func() {
		_, err = db.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: "large"}}})
	})
	require.NoError(t, replace(t, &measuredEarly{crowdedHolders: withRoom(t, db, 0), then: gone}, valueLine("new", 5000)))
	require.NoError(t, err)
	require.Equal(t, valueLine("new", 5000), exportRing(t, db))
}

func TestARestoreThatAnotherOvertakesKeepsTheAccounts(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FP4", "the second undid it") {
		return
	}
	b := newTimeBank(t, 2)
	b.pay(t, 0, 1, 5)
	saved := b.text(t)
	_, err := Import{Client: b.backups, Progress: quiet}.Run(t.Context(), strings.NewReader(valueLines("junk", 40, 20_000)))
	require.NoError(t, err)
	holders := withRoom(t, b.backups, 0)
	late := replace(t, overtaken{holders, sync.OnceFunc(func() { err = replace(t, holders, saved) })}, saved)
	require.NoError(t, err)
	require.NotContains(t, b.text(t), "junk", "neither ran")
	require.True(t, saved == b.text(t), "the first restore finished, and the second undid it: %v", late)
}

// besideAnApp has the app write a key, and delete it, after each pad of an import. Writes take turns.
type besideAnApp struct {
	*ringcohort.Client
	mu       sync.Mutex
	refusals []error
}

func (b *besideAnApp) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	reply, err := b.Client.Do(ctx, t)
	if touches(t, ringcohort.OpPut, paddingPrefix) {
		b.refusals = append(b.refusals, b.write(ctx))
	}
	return reply, err
}

func (b *besideAnApp) write(ctx context.Context) error {
	_, err := b.Put(ctx, "own", make([]byte, 20_000))
	if err == nil {
		_, err = b.Client.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: "own"}}})
	}
	return err
}

// Before the import and after it, the app uses under three quarters of its quota.
func TestAnImportsPaddingLeavesARunningAppItsQuota(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FP5", "the app's writes beside the padding") {
		return
	}
	db := appHolding(t, peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), 2e5, listLine("list", 110, 999))
	app := &besideAnApp{Client: db}
	require.NoError(t, app.write(t.Context()))
	_, err := Import{Client: app, Overwrite: true, Progress: quiet}.Run(t.Context(), strings.NewReader(listLine("list", 110, 1000)))
	require.NoError(t, err)
	require.NoError(t, app.write(t.Context()))
	require.NoError(t, errors.Join(app.refusals...), "the app's writes beside the padding")
}

func TestAStoppedRestoreResumesAfterAnImportOfAnotherFile(t *testing.T) {
	t.Parallel()
	ring, other := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), valueLine("other", 10)
	file := listLine("list", 110, 1000) + other
	for _, between := range []bool{false, true} {
		db := appHolding(t, ring, 1e8, listLine("list", 150, 999)+other)
		holders := withRoom(t, db, 0)
		_, err := Import{Client: &stopping{crowdedHolders: holders}, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
		require.ErrorIs(t, err, errStopped)
		if between {
			_, err = Import{Client: holders, Progress: quiet}.Run(t.Context(), strings.NewReader(other))
			require.NoError(t, err)
		}
		_, err = Import{Client: holders, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
		require.NoError(t, err, "with an import in between: %t", between)
		require.True(t, file == exportRing(t, db), "the app has other keys")
	}
}

func TestOnlyAFinishedImportOfItsFileOrAReplaceDeletesPadding(t *testing.T) {
	t.Parallel()
	ring, file := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), valueLine("key", 1000)
	for name, c := range map[string]struct {
		mode      Import
		key, file string
		stays     bool
	}{
		"another file, overwriting":       {Import{Overwrite: true}, "old", valueLine("key", 1), true},
		"another file, replacing":         {Import{Replace: true}, "old", valueLine("key", 1), false},
		"its file, with a key that stays": {Import{}, "old", file, true},
		"its file, with other line ends":  {Import{}, strings.Repeat("x", 1000), strings.ReplaceAll(file, "\n", "\r\n"), false},
	} {
		db := appHolding(t, ring, 1e8, valueLine("junk", 1)+valueLine("key", 1))
		stopped := refusing{db, func(write ringcohort.Txn) error {
			if touches(write, ringcohort.OpDelete, "junk") {
				return errStopped
			}
			return nil
		}}
		require.ErrorIs(t, replace(t, stopped, file), errStopped, name)
		_, err := db.Put(t.Context(), "key", []byte(c.key))
		require.NoError(t, err, name)
		c.mode.Client, c.mode.Progress = db, quiet
		_, err = c.mode.Run(t.Context(), strings.NewReader(c.file))
		require.NoError(t, err, name)
		require.Equal(t, c.stays, strings.Contains(exportRing(t, db), paddingPrefix), name)
	}
}

// The list takes ten writes, and the import keeps only as much junk as those need.
func TestARestoreThatStopsLateInANewListResumes(t *testing.T) {
	t.Parallel()
	ring, file := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), listLine("list", 10*batchItems, 10)
	for _, stops := range []bool{false, true} {
		db := appHolding(t, ring, 1e8, valueLines("junk", 900, 200))
		holders := withRoom(t, db, 0)
		if stops {
			late := &stopping{crowdedHolders: holders}
			late.batches.Store(-8)
			_, err := Import{Client: late, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
			require.ErrorIs(t, err, errStopped)
		}
		_, err := Import{Client: holders, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
		require.NoError(t, err, "after a stop: %t", stops)
		require.True(t, file == exportRing(t, db), "the app has other keys")
	}
}
