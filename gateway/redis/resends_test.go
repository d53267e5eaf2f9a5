package redis

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// patience is the timeout of the libraries that these tests play. It is far below any stock one.
const patience = 3 * glance

func (c caller) post(t *testing.T, commands ...string) caller {
	_, err := c.Write(pipelineOf(len(commands), func(i int) string { return commands[i] }))
	require.NoError(t, err)
	return c
}

// giveUp closes as a library does at its timeout, and lets the gateway see that.
func (c caller) giveUp(t *testing.T) {
	time.Sleep(patience)
	require.NoError(t, c.Close())
	time.Sleep(arrival / 4)
}

func (c caller) hears(t *testing.T, replies ...string) {
	for _, want := range replies {
		require.Contains(t, c.hear(), want)
	}
}

const inDoubtReply = "-OUTCOME_UNKNOWN"

func TestAResendAfterTheLibrarysTimeoutIsNotApplied(t *testing.T) {
	t.Parallel()
	for name, sent := range map[string]struct{ commands, replies []string }{
		"a command":     {[]string{"INCR n"}, []string{inDoubtReply}},
		"a transaction": {[]string{"MULTI", "INCR n", "GET n", "EXEC"}, []string{"+OK", "+QUEUED", "+QUEUED", inDoubtReply}},
		"a pipeline":    {[]string{"INCR m", "INCR n", "INCR m"}, []string{inDoubtReply, inDoubtReply, inDoubtReply}},
		"a script":      {[]string{"EVAL return(redis.call('INCR',KEYS[1])) 1 n"}, []string{inDoubtReply}},
	} {
		for when, firstEnds := range map[string]int{"before the resend": 0, "during it": 1, "after a second timeout": 2} {
			t.Run(name+" that ends "+when, func(t *testing.T) {
				t.Parallel()
				ring, begun, outcomes := gated()
				addr := serve(t, ring)
				c := login(t, addr).post(t, "GET n") // it holds the commands back until all have arrived
				<-begun
				c.post(t, sent.commands...)
				time.Sleep(arrival / 4)
				outcomes <- nil
				<-begun
				c.giveUp(t)
				if firstEnds == 0 {
					close(outcomes)
					require.Eventually(t, func() bool { return ring.Keys()["n"].Found }, time.Minute, time.Millisecond)
				}
				if firstEnds == 2 {
					login(t, addr).post(t, sent.commands...).giveUp(t)
				}
				if c = login(t, addr).post(t, sent.commands...); firstEnds > 0 {
					time.Sleep(patience)
					close(outcomes)
				}
				c.hears(t, sent.replies...)
				require.Equal(t, "$1\r\n1\r\n", c.say("GET n"))
				require.Equal(t, ":2\r\n", c.say("INCR n"), "one that is meant again")
			})
		}
	}
}

func TestAResentPipelinesAnsweredWritesAreNotAppliedEither(t *testing.T) {
	t.Parallel()
	ring, _, outcomes := gated()
	addr, pipeline := serve(t, ring), []string{"INCR n", "PING", "GET other"}
	c := login(t, addr).post(t, pipeline...)
	outcomes <- nil
	c.hears(t, ":1", "+PONG")
	c.giveUp(t)
	close(outcomes)
	login(t, addr).post(t, pipeline...).hears(t, inDoubtReply, "+PONG", "$-1")
	require.EqualValues(t, 1, ring.Keys()["n"].Number)
}

func TestAResendIsNotAppliedIfTheReplyCameJustAsItsLibraryGaveUp(t *testing.T) {
	t.Parallel()
	ring, begun, outcomes := gated()
	addr := serve(t, ring)
	for _, timeout := range []time.Duration{patience, slowReply + arrival/4} { // the second comes from a host that has reset before
		c := login(t, addr).post(t, "INCR n")
		<-begun
		time.Sleep(timeout)
		outcomes <- nil
		_, err := c.Read(make([]byte, 1)) // the rest is still unread at the close
		require.NoError(t, err)
		c.giveUp(t)
		again := login(t, addr)
		require.NoError(t, again.SetDeadline(time.Now().Add(10*time.Second)))
		require.Contains(t, again.say("INCR n"), inDoubtReply)
	}
}

func TestALibraryThatEndsEveryConnectionWithAResetIsDoubtedOnlyOnce(t *testing.T) {
	t.Parallel()
	ring := &distant{trip: 2 * patience}
	addr := serve(t, ring)
	for _, reply := range []string{":1", inDoubtReply, ":2", ":3", ":4"} {
		c := login(t, addr)
		require.NoError(t, c.Conn.(*net.TCPConn).SetLinger(0))
		c.post(t, "INCR n").hears(t, reply)
		c.giveUp(t)
	}
}

func TestAResendRunsIfTheFirstChangedNothing(t *testing.T) {
	t.Parallel()
	ring, begun, outcomes := gated()
	addr := serve(t, ring)
	c := login(t, addr).post(t, "INCR n")
	<-begun
	c.giveUp(t)
	c = login(t, addr).post(t, "INCR n")
	outcomes <- txnjson.Errorf("unavailable", "no room")
	close(outcomes)
	c.hears(t, ":1")
}

func TestWritesThatAreMeantAgainAllApply(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*testing.T, caller){
		"a connection for each": func(t *testing.T, c caller) { c.post(t, "INCR n").hears(t, ":") },
		"given up in a later call": func(t *testing.T, c caller) {
			c.post(t, "INCR n").hears(t, ":")
			c.post(t, "INCR other").giveUp(t)
		},
		"only its sending side closed, and late": func(t *testing.T, c caller) {
			c.post(t, strings.Split("INCR n,PING,GET a,PING,GET b", ",")...)
			time.Sleep(patience)
			require.NoError(t, c.Conn.(*net.TCPConn).CloseWrite())
			c.hears(t, ":", "+PONG", "$-1", "+PONG", "$-1", "EOF")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ring := &distant{trip: 2 * patience}
			addr := serve(t, ring)
			for range 3 {
				c := login(t, addr)
				call(t, c)
				c.Close()
			}
			require.EqualValues(t, 3, ring.Keys()["n"].Number)
		})
	}
}

// The gateway that has the first sending is the only one that knows of it.
func TestAResendThroughAnotherGatewayIsNotApplied(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "TW1", "actual  : int64(2)") {
		return
	}
	ring, begun, outcomes := gated()
	c := login(t, serve(t, ring)).post(t, "INCR n")
	<-begun
	c.giveUp(t)
	close(outcomes)
	require.Eventually(t, func() bool { return ring.Keys()["n"].Found }, time.Minute, time.Millisecond)
	login(t, serve(t, ring)).say("INCR n")
	require.EqualValues(t, 1, ring.Keys()["n"].Number)
}
