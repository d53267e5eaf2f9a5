package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldClientsTogetherGetATwentiethOfAPeersTime(t *testing.T) {
	const clients, work = 11, time.Millisecond
	var asking sync.WaitGroup
	began := time.Now()
	for range clients {
		asking.Go(func() { inOldClientsTurn(t.Context(), func() []byte { time.Sleep(work); return nil }) })
	}
	asking.Wait()
	require.GreaterOrEqual(t, time.Since(began), 20*(clients-1)*work)
}
