package redis

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// pausable reads nothing more once it is paused, as a stopped process does, until resumed is closed.
type pausable struct {
	*net.TCPConn
	resumed chan struct{}
	reads   atomic.Int32
}

func (p *pausable) Read(into []byte) (int, error) {
	if p.reads.Add(1) > 1 { // the first is of AUTH
		<-p.resumed
	}
	return p.TCPConn.Read(into)
}

func TestAPausedGatewayAppliesOnlyTheSendingThatIsStillAwaited(t *testing.T) {
	t.Parallel()
	ring, resumed := &wholetest.Memory{}, make(chan struct{})
	server := New(ring, "secret", time.Minute)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	var conversations sync.WaitGroup
	conversations.Go(func() {
		for conn, err := listener.AcceptTCP(); err == nil; conn, err = listener.AcceptTCP() {
			conversations.Go(func() { server.converse(context.Background(), &pausable{TCPConn: conn, resumed: resumed}) })
		}
	})
	addr := listener.Addr().String()
	pool := []caller{login(t, addr), login(t, addr), login(t, addr)}
	require.NoError(t, listener.Close())
	pool[0].post(t, "INCR n").giveUp(t)
	pool[1].post(t, "INCR n").giveUp(t)
	pool[2].post(t, "INCR n")
	time.Sleep(patience)
	close(resumed)
	pool[2].hears(t, ":1")
	require.NoError(t, pool[2].Close())
	conversations.Wait()
	require.EqualValues(t, 1, ring.Keys()["n"].Number)
}
