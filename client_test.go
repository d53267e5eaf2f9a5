package ringcohort_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

var appFile string

func TestMain(m *testing.M) {
	ring, err := peertest.New(peertest.Config{})
	if err != nil {
		log.Fatal(err)
	}
	defer ring.Close()
	appFile = ring.AppFile
	m.Run()
}

func open(t testing.TB, file string, options ...ringcohort.Option) *ringcohort.Client {
	db, err := ringcohort.Open(file, append([]ringcohort.Option{ringcohort.Timeout(30 * time.Second)}, options...)...)
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func TestConcurrentUpdatesLoseNothing(t *testing.T) {
	db, key := open(t, appFile), rand.Text()
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			_, err := db.Update(t.Context(), key, func(old ringcohort.Result) ([]byte, error) { return append(old.Value, '|'), nil })
			assert.NoError(t, err)
		})
	}
	writers.Wait()
	got, err := db.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, "||||||||", string(got.Value))
}

func TestAFailureNamesItsKey(t *testing.T) {
	db, payer, payee := open(t, appFile), rand.Text(), rand.Text()
	_, err := db.Add(t.Context(), payer, 5)
	require.NoError(t, err)
	_, err = db.Transfer(t.Context(), payer, payee, 1)
	require.ErrorIs(t, err, ringcohort.ErrCheckFailed)
	require.ErrorContains(t, err, `does not exist (key "`+payee+`")`)
	_, err = db.Add(t.Context(), payer, 1, ringcohort.Max(5))
	require.ErrorContains(t, err, `bound or overflow (key "`+payer+`")`)
}

func TestGetReadsAListOfManyPages(t *testing.T) {
	db, key := open(t, appFile), rand.Text()
	const items = 2100
	var txn ringcohort.Txn
	for i := range items {
		txn.Ops = append(txn.Ops, ringcohort.Op{Kind: ringcohort.OpAppend, Key: key, Value: fmt.Append(nil, i)})
		if len(txn.Ops) == 300 {
			_, err := db.Do(t.Context(), txn)
			require.NoError(t, err)
			txn.Ops = nil
		}
	}
	got, err := db.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, items, len(got.Items))
	require.False(t, got.More)
	for i, item := range got.Items {
		require.Equal(t, fmt.Sprint(i), string(item.Value))
	}
}

func TestCancellingAndClosing(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{})
	db := open(t, ring.AppFile)
	_, err := db.Put(t.Context(), "k", nil)
	require.NoError(t, err)
	require.NoError(t, errors.Join(ring.Stop(0), ring.Stop(1)))

	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(500*time.Millisecond, cancel)
	_, err = db.Put(ctx, "k", nil, ringcohort.RequestID("mine"))
	require.ErrorIs(t, err, ringcohort.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "mine")
	_, err = db.Put(ctx, "k", nil)
	require.ErrorIs(t, err, ringcohort.ErrUnavailable, "it never began")

	time.AfterFunc(100*time.Millisecond, func() { db.Close() })
	for _, err = range db.Watch(t.Context(), "k") {
		require.ErrorContains(t, err, "closed")
	}
	require.ErrorContains(t, err, "closed")
}

func TestEveryIDThatIsDrawnCarriesItsDate(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{})
	db := open(t, ring.AppFile)
	drawn, err := db.NewRequestID(t.Context())
	require.NoError(t, err)
	written, err := db.Put(t.Context(), "k", nil)
	require.NoError(t, err)
	ids := []string{drawn, written.RequestID}
	require.NoError(t, errors.Join(ring.Stop(0), ring.Stop(1)))

	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(500*time.Millisecond, cancel)
	for range 2 { // one is cancelled on its way, and one before it begins
		_, err = db.Put(ctx, "k", nil)
		require.ErrorIs(t, err, context.Canceled)
		failure, _ := errors.AsType[*ringcohort.Error](err)
		ids = append(ids, failure.RequestID)
	}
	for _, id := range ids {
		var ms int64
		_, err := fmt.Sscanf(id, "rc%d~", &ms)
		require.NoError(t, err, id)
		require.WithinDuration(t, time.Now(), time.UnixMilli(ms), 10*time.Minute)
	}
}

func TestAWatchOutlivesItsCoordinator(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{})
	db := open(t, ring.AppFile)
	at, err := db.Locate(t.Context(), "k")
	require.NoError(t, err)
	var seen []string
	for got, err := range db.Watch(t.Context(), "k") {
		require.NoError(t, err)
		if seen = append(seen, string(got.Value)); got.Found {
			break
		}
		for i, p := range ring.Peers {
			if p.ID.String() == at.Coordinator {
				require.NoError(t, ring.Stop(i))
			}
		}
		require.Contains(t, ring.Running, (*peer.Peer)(nil))
		_, err = db.Put(t.Context(), "k", []byte("after"))
		require.NoError(t, err)
	}
	require.Equal(t, []string{"", "after"}, seen)
}

func TestBadOptionsAreNamed(t *testing.T) {
	_, err := ringcohort.Open(appFile, ringcohort.Via("no port"))
	require.ErrorContains(t, err, "HOST:PORT")
	_, err = ringcohort.Open(appFile, ringcohort.Timeout(0))
	require.ErrorIs(t, err, ringcohort.ErrInvalid)
}

func BenchmarkGet(b *testing.B) {
	db := open(b, appFile)
	_, err := db.Put(b.Context(), "bench", make([]byte, 100))
	require.NoError(b, err)
	b.SetParallelism(64)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := db.Get(context.Background(), "bench"); err != nil {
				b.Error(err)
			}
		}
	})
}
