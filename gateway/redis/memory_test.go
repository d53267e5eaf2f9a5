package redis

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestCallersPastTheGatewaysMemoryAreRefusedUntilOthersHaveRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const part = 100_000
		server, value := New(&wholetest.Memory{}, "secret", shortTimeout), strings.Repeat("v", part)
		server.limits = callers.On(transport.Machine{Files: 1024, MemoryBytes: 8 * 5 * part})
		slow, c := plugIn(t, server), plugIn(t, server)
		require.Equal(t, "+OK\r\n", c.send("SET", "k", value))
		require.Contains(t, c.say("MGET k k k k k k"), "-TOO_LARGE")

		slow.post(t, "MGET k k k k")
		synctest.Wait()
		require.Contains(t, c.say("MGET k k k k"), "-UNAVAILABLE")
		require.Equal(t, ":1\r\n", c.say("INCR small"))
		greedy := plugIn(t, server)
		go greedy.Write(redcon.AppendAny(nil, []string{"SET", "k", strings.Repeat(value, 4)})) //nolint:errcheck // it is cut off
		greedy.hears(t, "-UNAVAILABLE", "EOF")

		slow.hears(t, value)
		synctest.Wait()
		require.Contains(t, c.say("MGET k k k k"), value)
	})
}

func TestAPipelineThatIsLargerThanTheGatewaysMemoryIsOnlySlowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commands, part = 50, 100_000
		server := New(&distant{trip: time.Millisecond}, "secret", shortTimeout)
		server.limits = callers.On(transport.Machine{Files: 1024, MemoryBytes: 8 * 5 * part})
		c := plugIn(t, server)
		go c.Write(pipelineOf(commands, func(int) string { return "SET k " + strings.Repeat("v", part) })) //nolint:errcheck // its replies tell
		for range commands {
			c.hears(t, "+OK")
		}
	})
}

// weighed adds up what is read.
type weighed struct {
	Client
	bytes atomic.Int64
}

func (w *weighed) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	reply, err := w.Client.Do(ctx, txn)
	w.bytes.Add(int64(callers.SizeOf(reply)))
	return reply, err
}

func TestACommandThatNeedsNoContentsFetchesNone(t *testing.T) {
	t.Parallel()
	ring, value := &weighed{Client: wholetest.Ring(t)}, strings.Repeat("v", 100_000)
	c := login(t, serve(t, ring))
	for _, write := range []string{"SET photo ", "SET other ", "RPUSH minutes "} {
		require.NotContains(t, c.say(write+value), "-")
	}
	for _, step := range []string{
		"EXISTS photo minutes absent=:2", "TYPE photo=+string", "TTL photo=:-1", "EXPIRE photo 900 NX=:1", "PERSIST photo=:1", "LLEN minutes=:1", "SETNX photo x=:0",
		"WATCH photo minutes absent=+OK", "MULTI=+OK", "SET other x=+QUEUED", "EXEC=*1", "DEL photo minutes=:2",
	} {
		command, reply, _ := strings.Cut(step, "=")
		require.Contains(t, c.say(command), reply, command)
		require.Less(t, ring.bytes.Load(), int64(len(value)), command)
	}
}

func TestScriptsThatShareOnlyAHotKeyDoNotDefeatEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const buyers, sale = 200, "if tonumber(redis.call('GET', KEYS[2])) < 1 then return 0 end redis.call('DECR', KEYS[2]) redis.call('SET', KEYS[1], 'paid') return 1"
		ring := &distant{trip: 80 * time.Millisecond}
		server := New(ring, "secret", shortTimeout)
		require.Equal(t, "+OK\r\n", plugIn(t, server).say(fmt.Sprint("SET seats ", buyers)))
		var sales sync.WaitGroup
		for i := range buyers {
			c := plugIn(t, server)
			sales.Go(func() { assert.Equal(t, ":1\r\n", c.send("EVAL", sale, "2", fmt.Sprint("buyer/", i), "seats")) })
			time.Sleep(10 * time.Millisecond)
		}
		sales.Wait()
		synctest.Wait()
		require.Len(t, ring.Keys(), buyers+1)
		require.Zero(t, ring.Keys()["seats"].Number)
		require.Empty(t, server.lines.byKey)
	})
}
