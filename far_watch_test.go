package ringcohort_test

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/transport"
)

// far puts a client 80 ms from the ring.
type far struct{ transport.Network }

type farConn struct{ net.Conn }

func (n far) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return farConn{conn}, nil
}

func (c farConn) Write(data []byte) (int, error) {
	time.Sleep(80 * time.Millisecond)
	return c.Conn.Write(data)
}

// A list of 5,000 items gets up to 50 appends a second. Nothing fails.
func TestAWatchOfABusyLongListGivesItsState(t *testing.T) {
	writer, watcher, key := open(t, appFile), open(t, appFile, ringcohort.Network(far{transport.TCP})), rand.Text()
	var batch ringcohort.Txn
	for range 500 {
		batch.Ops = append(batch.Ops, ringcohort.Op{Kind: ringcohort.OpAppend, Key: key, Value: make([]byte, 100)})
	}
	for range 10 {
		_, err := writer.Do(t.Context(), batch)
		require.NoError(t, err)
	}

	got, err := watcher.Get(t.Context(), key)
	require.NoError(t, err)
	require.Len(t, got.Items, 5000)

	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	var appends sync.WaitGroup
	defer appends.Wait()
	defer stop()
	appends.Go(func() {
		for tick := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-tick {
			appends.Go(func() { _, _ = writer.Append(ctx, key, []byte("item")) })
		}
	})
	time.Sleep(time.Second)
	for got, err := range watcher.Watch(ctx, key) {
		require.NoError(t, err)
		require.Greater(t, got.Number, int64(5000))
		return
	}
	t.Fatal("in 29 s the watch gave neither a state nor an error")
}
