package redis

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// callThrough logs in to a server that sees the connection through wrap. ended waits until it has done with it.
func callThrough(t *testing.T, server *Server, wrap func(*net.TCPConn) net.Conn) (c caller, ended func()) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	var conversation sync.WaitGroup
	conversation.Go(func() {
		if conn, err := listener.AcceptTCP(); err == nil {
			server.converse(context.Background(), wrap(conn))
		}
	})
	return login(t, listener.Addr().String()), conversation.Wait
}

func directly(conn *net.TCPConn) net.Conn { return conn }

// stalledOnce is a ring whose first call lasts until resume is closed.
func stalledOnce() (ring *wholetest.Memory, begun, resume chan struct{}) {
	begun, resume = make(chan struct{}), make(chan struct{})
	var stalled atomic.Bool
	return &wholetest.Memory{Line: func(ringcohort.Txn) error {
		if !stalled.Swap(true) {
			close(begun)
			<-resume
		}
		return nil
	}}, begun, resume
}

// farAway is a connection whose caller's reset has not come back yet. It drops the replies that are sent once closed is set.
type farAway struct {
	*net.TCPConn
	closed *atomic.Bool
}

func (f farAway) Write(replies []byte) (int, error) {
	if f.closed.Load() {
		return len(replies), nil
	}
	return f.TCPConn.Write(replies)
}

func TestAWriteThatHadNotBegunAtItsHangUpIsAppliedOnce(t *testing.T) {
	t.Parallel()
	ring, begun, resume := stalledOnce()
	server, closed := New(ring, "secret", time.Minute), new(atomic.Bool)
	first, firstEnded := callThrough(t, server, func(conn *net.TCPConn) net.Conn { return farAway{conn, closed} })
	first.post(t, "GET other")
	<-begun
	closed.Store(true)
	first.post(t, "INCR n").giveUp(t)

	again, _ := callThrough(t, server, directly)
	again.post(t, "GET other", "INCR n")
	time.Sleep(arrival)
	close(resume)
	again.hears(t, "$-1")
	reply := again.hear()
	firstEnded()
	require.Contains(t, []string{":1\r\n", inDoubtReply}, reply[:min(len(reply), len(inDoubtReply))])
	require.EqualValues(t, 1, ring.Keys()["n"].Number)
}

// slowToEnd is a connection whose goroutine is not run at its close, until told is closed. The kernel has that close all along.
type slowToEnd struct {
	*net.TCPConn
	told chan struct{}
}

func (s slowToEnd) Read(into []byte) (int, error) {
	n, err := s.TCPConn.Read(into)
	if err != nil {
		<-s.told
	}
	return n, err
}

func TestAResendThatIsReadBeforeTheCloseIsNotApplied(t *testing.T) {
	t.Parallel()
	ring, begun, resume := stalledOnce()
	server, told := New(ring, "secret", time.Minute), make(chan struct{})
	first, firstEnded := callThrough(t, server, func(conn *net.TCPConn) net.Conn { return slowToEnd{conn, told} })
	pooled, _ := callThrough(t, server, directly)
	first.post(t, "INCR n")
	<-begun
	first.giveUp(t)
	pooled.post(t, "INCR n")
	time.Sleep(arrival)
	close(told)
	close(resume)
	pooled.hears(t, inDoubtReply)
	firstEnded()
	require.EqualValues(t, 1, ring.Keys()["n"].Number)
}

func TestAScriptThatHeardItsOnlyReplyCanBeRunAgain(t *testing.T) {
	t.Parallel()
	ring, begun, resume := stalledOnce()
	addr := serve(t, ring)
	script := login(t, addr).post(t, "INCR n")
	<-begun
	time.Sleep(patience)
	require.NoError(t, script.Conn.(*net.TCPConn).CloseWrite())
	time.Sleep(arrival / 4)
	close(resume)
	script.hears(t, ":1", "EOF")
	require.Equal(t, ":2\r\n", login(t, addr).say("INCR n"))
}

func TestAResendThatIsReadBeforeACloseWhichCrossedTheReplyIsNotApplied(t *testing.T) {
	t.Parallel()
	ring, begun, resume := stalledOnce()
	server, told := New(ring, "secret", time.Minute), make(chan struct{})
	first, firstEnded := callThrough(t, server, func(conn *net.TCPConn) net.Conn { return slowToEnd{conn, told} })
	pooled, _ := callThrough(t, server, directly)
	first.post(t, "INCR n")
	<-begun
	first.giveUp(t)
	close(resume)
	require.Eventually(t, func() bool { return ring.Keys()["n"].Found }, time.Minute, time.Millisecond)
	time.Sleep(glance)
	reply := pooled.say("INCR n")
	close(told)
	firstEnded()
	require.Contains(t, reply, inDoubtReply)
}

func TestAResentPipelineThatIsReadBeforeTheCloseRepeatsNoAnsweredWrite(t *testing.T) {
	t.Parallel()
	ring, _, outcomes := gated()
	server, told, pipeline := New(ring, "secret", time.Minute), make(chan struct{}), []string{"INCR n", "PING", "GET other"}
	first, firstEnded := callThrough(t, server, func(conn *net.TCPConn) net.Conn { return slowToEnd{conn, told} })
	pooled, _ := callThrough(t, server, directly)
	first.post(t, pipeline...)
	outcomes <- nil
	first.hears(t, ":1", "+PONG")
	first.giveUp(t)
	pooled.post(t, pipeline...)
	time.Sleep(arrival)
	close(told)
	close(outcomes)
	pooled.hears(t, inDoubtReply, "+PONG", "$-1")
	firstEnded()
	require.EqualValues(t, 1, ring.Keys()["n"].Number)
}
