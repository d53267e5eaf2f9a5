package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/snapshot"
)

// liveApp is an app in use, on a ring whose pages count as taking as long as on home links.
type liveApp struct {
	*ringcohort.Client
	// work is done once in each gap.
	work      func()
	gap, owed time.Duration
	mu        sync.Mutex
}

const pageTime = 160 * time.Millisecond // two round trips of 80 ms

func (a *liveApp) pass() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.owed += pageTime; a.owed >= a.gap; a.owed -= a.gap {
		a.work()
	}
}

func (a *liveApp) Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error) {
	a.pass()
	return a.Client.Scan(ctx, cursor, limit)
}

func (a *liveApp) View(ctx context.Context, read func(snapshot.Reader) error) error {
	return snapshot.View(ctx, a, func(s snapshot.Reader) error { return read(liveSnapshot{s, a}) })
}

type liveSnapshot struct {
	snapshot.Reader
	app *liveApp
}

func (s liveSnapshot) Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error) {
	s.app.pass()
	return s.Reader.Scan(ctx, cursor, limit)
}

func account(i int) string { return fmt.Sprint("account/", i) }

func ledger(t *testing.T, rows int) (*ringcohort.App, *ringcohort.Client) {
	ring := peertest.Start(t, peertest.Config{Peers: 4, Voters: 4, Depth: new(uint8(2))})
	db, err := ringcohort.Connect(ring.App, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	var group errgroup.Group
	group.SetLimit(128)
	for i := range rows {
		group.Go(func() error {
			_, err := db.Add(t.Context(), account(i), 100)
			return err
		})
	}
	require.NoError(t, group.Wait())
	return ring.App, db
}

func TestALiveLedgerCanBeExported(t *testing.T) {
	const rows = 50_000
	_, db := ledger(t, rows)
	random, payments := rand.New(rand.NewPCG(1, 2)), 0
	// Each payment goes through a key that it makes, and that the next one deletes.
	app := &liveApp{Client: db, gap: time.Second / 3, work: func() {
		ops := []ringcohort.Op{add(account(random.IntN(rows)), -1), add(fmt.Sprint("escrow/", payments+1), 1)}
		if payments > 0 {
			ops = append(ops, ringcohort.Op{Kind: ringcohort.OpDelete, Key: fmt.Sprint("escrow/", payments)}, add(account(random.IntN(rows)), 1))
		}
		payments++
		_, err := db.Do(t.Context(), ringcohort.Txn{Ops: ops})
		require.NoError(t, err)
	}}
	export := exportRing(t, app)
	require.EqualValues(t, 100*rows, money(t, export))
	require.Equal(t, 1, strings.Count(export, "escrow/"))
	require.Equal(t, rows, strings.Count(export, "account/"))
}

// One writer counts up through keys of several arcs, each in a write of its own, while others transfer.
func TestASnapshotIsOfOneInstantWhileWritersRace(t *testing.T) {
	const rows, steps = 24, 8
	_, db := ledger(t, rows)
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	keepOn := func(write func(i int) error) {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				assert.NoError(t, write(i), "a hold only delays a write")
			}
		})
	}
	for range 4 {
		keepOn(func(int) error {
			_, err := db.Do(context.Background(), ringcohort.Txn{Ops: []ringcohort.Op{add(account(rand.N(rows)), -1), add(account(rand.N(rows)), 1)}})
			return err
		})
	}
	keepOn(func(i int) error {
		_, err := db.Add(context.Background(), fmt.Sprint("step/", i%steps), 1)
		return err
	})
	for range 12 {
		var sum int64
		var counts [steps]int64
		require.NoError(t, snapshot.View(ctx, db, func(s snapshot.Reader) error {
			sum = 0
			for i := range rows + steps {
				key := account(i)
				if i >= rows {
					key = fmt.Sprint("step/", i-rows)
				}
				got, err := s.Get(ctx, key)
				if err != nil {
					return err
				} else if i < rows {
					sum += got.Number
				} else {
					counts[i-rows] = got.Number
				}
			}
			return nil
		}))
		require.EqualValues(t, 100*rows, sum)
		slices.Reverse(counts[:])
		require.True(t, slices.IsSorted(counts[:]) && counts[steps-1]-counts[0] <= 1, counts)
	}
}

func TestADeviceThatMayOnlyReadExportsWithoutHoldingWriters(t *testing.T) {
	file, db := ledger(t, 3)
	device, err := file.Device(nil, nil, true, time.Time{})
	require.NoError(t, err)
	reader, err := ringcohort.Connect(&device, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer reader.Close()
	require.ErrorIs(t, snapshot.View(t.Context(), reader, nil), ringcohort.ErrDenied)
	app := &liveApp{Client: reader, gap: pageTime, work: func() {
		_, err := db.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{add(account(0), -1), add(account(1), 1)}})
		require.NoError(t, err)
	}}
	require.EqualValues(t, 300, money(t, exportRing(t, app)))
}

func TestASnapshotLastsThroughAHandoff(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{Peers: 5, Depth: new(uint8(0))})
	db, err := ringcohort.Connect(ring.App, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	ctx, calls := t.Context(), 0
	put := func(value string) {
		_, err := db.Put(ctx, "key", []byte(value))
		require.NoError(t, err)
	}
	index := func(voter string) int {
		return slices.IndexFunc(ring.Running, func(p *peer.Peer) bool { return p != nil && p.Status().ID.String() == voter })
	}
	put("old")
	require.NoError(t, snapshot.View(ctx, db, func(s snapshot.Reader) error {
		calls++
		require.Equal(t, 1, calls)
		put("new")
		before, err := db.Locate(ctx, "key")
		require.NoError(t, err)
		ring.Running[index(before.Cohort[0])].Leave()
		require.Eventually(t, func() bool {
			now, err := db.Locate(ctx, "key")
			return err == nil && len(now.Cohort) == 4 && !slices.Contains(now.Cohort, before.Cohort[0])
		}, 2*time.Minute, 100*time.Millisecond)
		put("newer")
		require.NoError(t, ring.Stop(index(before.Cohort[1]))) // so the newcomer must sign, from its copy
		got, err := s.Get(ctx, "key")
		require.Equal(t, "old", string(got.Value))
		return err
	}))
}
