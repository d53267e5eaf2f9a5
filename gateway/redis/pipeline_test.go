package redis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// The client does what go-redis 9 does by default: it gives a whole pipeline 5 s to be answered, and
// then sends all of it again on a new connection, up to three times. Nothing here is faulty: each trip
// to the ring takes 300 ms, which is within the goal for a write.
func TestAShortPipelineFromAStockClientIsAppliedOnce(t *testing.T) {
	const members, patience, resends = 30, 5 * time.Second, 3
	ring := &wholetest.Memory{Line: func(ringcohort.Txn) error { time.Sleep(300 * time.Millisecond); return nil }}
	addr := serve(t, ring)
	var pipeline []byte
	for i := range members {
		pipeline = redcon.AppendAny(pipeline, []string{"INCRBY", fmt.Sprint("account/", i), "10"})
	}
	send := func() (answered bool) {
		c := login(t, addr)
		defer c.Close()
		_ = c.SetDeadline(time.Now().Add(patience))
		if _, err := c.Write(pipeline); err != nil {
			return false
		}
		for range members {
			if _, err := c.replies.ReadString('\n'); err != nil {
				_ = c.Conn.(*net.TCPConn).SetLinger(0)
				return false
			}
		}
		return true
	}
	answered := false
	for try := 0; try <= resends && !answered; try++ {
		answered = send()
	}
	assert.True(t, answered, "the pipeline was never answered in time")
	assert.EqualValues(t, 10, ring.Keys()["account/0"].Number, "the first member was paid more than once")
	assert.EqualValues(t, 10, ring.Keys()[fmt.Sprint("account/", members-1)].Number, "the last member")
}

func pipelineOf(count int, command func(i int) string) (pipeline []byte) {
	for i := range count {
		pipeline = redcon.AppendAny(pipeline, strings.Fields(command(i)))
	}
	return pipeline
}

func TestPipelinedRepliesMatchRedis(t *testing.T) {
	for name, client := range map[string]Client{"map": &wholetest.Memory{}, "ring": wholetest.Ring(t)} {
		theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, client))
		random := rand.New(rand.NewPCG(3, 4))
		for round := range map[string]int{"map": 1000, "ring": 20}[name] {
			var commands []string
			for len(commands) < 30 {
				// A key that comes and goes within one transaction trips no watch.
				if command := randomCommand(random); !strings.HasPrefix(command, "WATCH") {
					commands = append(commands, command)
				}
			}
			for _, c := range []caller{theirs, ours} {
				_, err := c.Write(pipelineOf(len(commands), func(i int) string { return commands[i] }))
				require.NoError(t, err)
			}
			for i := range commands {
				require.Equal(t, roughly(theirs.hear()), roughly(ours.hear()), "%s, round %d, command %d of %q", name, round, i, commands)
			}
		}
	}
}

func TestAPipelineThatIsSentWholeBeforeAnyReplyIsReadIsAnswered(t *testing.T) {
	const pairs = 1000
	c, value := login(t, serve(t, &wholetest.Memory{})), strings.Repeat("v", 20_000)
	require.NoError(t, c.SetDeadline(time.Now().Add(time.Minute)))
	_, err := c.Write(pipelineOf(2*pairs, func(i int) string { return []string{"SET k " + value, "GET k"}[i%2] }))
	require.NoError(t, err)
	for range pairs {
		require.Equal(t, "+OK\r\n$20000\r\n"+value+"\r\n", c.hear()+c.hear())
	}
}

func TestAPipelineOnAHotKeyIsAnswered(t *testing.T) {
	ring := &wholetest.Memory{}
	ring.Before = func(ringcohort.Txn) error {
		_, err := ring.Apply(ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpAdd, Key: "hot", Amount: 1}}})
		return err
	}
	c := login(t, serve(t, ring))
	_, err := c.Write(pipelineOf(100, func(i int) string { return []string{"INCR hot", "EXISTS hot"}[i%2] }))
	require.NoError(t, err)
	for range 100 {
		require.Regexp(t, `^:\d+`, c.hear())
	}
}

// gated is a ring on which each transaction waits to be given its outcome.
func gated() (ring *wholetest.Memory, begun chan struct{}, outcomes chan error) {
	begun, outcomes = make(chan struct{}, 1000), make(chan error)
	return &wholetest.Memory{Line: func(ringcohort.Txn) error { begun <- struct{}{}; return <-outcomes }}, begun, outcomes
}

// arrival is long enough for what has been sent on loopback to have been read, on a busy machine too.
const arrival = time.Second

// separately keeps each write out of its neighbours' transaction.
func separately(i int) string { return []string{"INCR n", "PING"}[i%2] }

func TestAClientThatHasClosedGetsNoMoreBegun(t *testing.T) {
	ring, begun, outcomes := gated()
	c := login(t, serve(t, ring))
	_, err := c.Write(pipelineOf(100, separately))
	require.NoError(t, err)
	<-begun
	require.NoError(t, c.Close())
	time.Sleep(arrival)
	close(outcomes)
	time.Sleep(arrival)
	require.Empty(t, begun)
}

func TestAClientThatHasOnlyFinishedSendingIsServed(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	_, err := c.Write(pipelineOf(100, separately))
	require.NoError(t, err)
	require.NoError(t, c.Conn.(*net.TCPConn).CloseWrite())
	for i := range 50 {
		require.Equal(t, fmt.Sprintf(":%d\r\n+PONG\r\n", i+1), c.hear()+c.hear())
	}
}

func TestNoPipelinedWriteOvertakesOneInDoubt(t *testing.T) {
	ring, begun, outcomes := gated()
	c, commands := login(t, serve(t, ring)), []string{"SET k first", "PING", "SET k second", "MULTI", "SET k third", "EXEC"}
	_, err := c.Write(pipelineOf(len(commands), func(i int) string { return commands[i] }))
	require.NoError(t, err)
	<-begun
	time.Sleep(arrival)
	outcomes <- txnjson.Errorf("outcome_unknown", "no answer")
	close(outcomes)
	for _, want := range []string{"-OUTCOME_UNKNOWN", "+PONG", "-UNAVAILABLE", "+OK", "+QUEUED", "-UNAVAILABLE"} {
		require.Contains(t, c.hear(), want)
	}
	require.Empty(t, ring.Keys())
	require.Equal(t, "+OK\r\n", c.say("SET k knowingly"))
}

func TestAGatewayThatStopsAnswersWhatItHasBegun(t *testing.T) {
	ring, begun, outcomes := gated()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- New(ring, "secret", time.Minute).Serve(ctx, listener) }()
	c, idle := login(t, listener.Addr().String()), login(t, listener.Addr().String())
	_, err = c.Write(pipelineOf(3, separately))
	require.NoError(t, err)
	<-begun
	time.Sleep(arrival)
	stop()
	require.Equal(t, "EOF", idle.hear())
	close(outcomes)
	for _, want := range []string{":1\r\n", "+PONG", "-UNAVAILABLE", "EOF"} {
		require.Contains(t, c.hear(), want)
	}
	require.NoError(t, <-done)
	require.EqualValues(t, 1, ring.Keys()["n"].Number)
}
