package redis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// Someone else appends to the list once in each trip to the ring: on home links, three times a second.
func TestAListThatOthersAppendToCanBeReadAndEdited(t *testing.T) {
	for command, want := range map[string]string{
		"LRANGE shopping 0 1":  "*2\r\n$4\r\nmilk\r\n$4\r\neggs\r\n",
		"LREM shopping 1 eggs": ":1\r\n",
	} {
		ring := &wholetest.Memory{}
		push := func(item string) error {
			_, err := ring.Apply(ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpAppend, Key: "shopping", Value: []byte(item)}}})
			return err
		}
		for item := range slices.Values([]string{"milk", "eggs", "tea"}) {
			require.NoError(t, push(item))
		}
		ring.Before = func(ringcohort.Txn) error { return push("more") }

		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- New(ring, "secret", 2*time.Second).Serve(ctx, listener) }()
		assert.Equal(t, want, login(t, listener.Addr().String()).say(command), command)
		stop()
		require.NoError(t, <-done)
	}
}

func TestARemovalThatIgnoresAppendsStillNoticesAnEdit(t *testing.T) {
	ring := &wholetest.Memory{}
	c := login(t, serve(t, ring))
	c.say("RPUSH shopping milk eggs tea")
	ring.Before = func(txn ringcohort.Txn) (err error) {
		if op := txn.Ops[0]; op.Kind == ringcohort.OpRemove {
			_, err = ring.Apply(ringcohort.Txn{Ops: []ringcohort.Op{
				{Kind: ringcohort.OpReplace, Key: "shopping", Item: op.Item, Value: []byte("ham")},
			}})
		}
		return err
	}
	require.Equal(t, ":0\r\n", c.say("LREM shopping 1 eggs"), "someone else replaced it first")
	require.Equal(t, ":3\r\n", c.say("LLEN shopping"))
}

func TestLongListsAreReadAndTrimmedAsInRedis(t *testing.T) {
	theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, &wholetest.Memory{}))
	both := func(command string) { require.Equal(t, theirs.say(command), ours.say(command), "%.80s", command) }
	random := rand.New(rand.NewPCG(3, 4))
	push := func(count int) string {
		command := "RPUSH l"
		for range count {
			command += fmt.Sprint(" ", random.IntN(300))
		}
		return command
	}
	index := func() int { return random.IntN(800) - 400 }
	for range 400 {
		both("DEL l")
		both(push(350))
		both("MULTI")
		for range 1 + random.IntN(6) {
			both([]string{
				push(9), fmt.Sprint("LRANGE l ", index(), index()), fmt.Sprint("LINDEX l ", index()), fmt.Sprint("LTRIM l ", index(), -1),
				fmt.Sprint("LTRIM l ", index(), index()), fmt.Sprint("LREM l 0 ", random.IntN(300)), "LTRIM l -5 -1", "LRANGE l 0 -1",
			}[random.IntN(8)])
		}
		both("EXEC")
		both("LRANGE l 0 -1")
	}
	for range 3 {
		both(push(400))
	}
	require.Contains(t, ours.say("LTRIM l 0 600"), "TOO_LARGE")
	both("LTRIM l 5 24")
	both("LRANGE l 0 -1")
}

func TestTheEndOfAListTakesOneRequest(t *testing.T) {
	ring := &wholetest.Memory{}
	_, err := ring.Apply(ringcohort.Txn{Ops: slices.Repeat([]ringcohort.Op{{Kind: ringcohort.OpAppend, Key: "l", Value: []byte("x")}}, 500)})
	require.NoError(t, err)
	requests := make(chan bool, 100)
	ring.Before = func(ringcohort.Txn) error { requests <- true; return nil }
	c := login(t, serve(t, ring))
	require.Contains(t, c.say("LRANGE l -20 -1"), "*20\r\n")
	require.Equal(t, "$1\r\nx\r\n", c.say("LINDEX l -1"))
	require.Equal(t, "+OK\r\n", c.say("LTRIM l -100 -1"))
	require.Contains(t, c.say("LRANGE l 0 -1"), "*100\r\n")
	require.Len(t, requests, 4)
}

func TestACollectionIsOfTheWrongType(t *testing.T) {
	ring := wholetest.Ring(t)
	_, err := ring.Insert(t.Context(), "h", []byte("paid"))
	require.NoError(t, err)
	c := login(t, serve(t, ring))
	for _, command := range []string{"GET h", "GETEX h EX 1", "SET h v GET", "INCR h", "RPUSH h x", "LLEN h", "LRANGE h -1 -1", "LINDEX h 0", "LREM h 0 paid", "LTRIM h -1 -1", "LTRIM h 1 0"} {
		require.Contains(t, c.say(command), "-WRONGTYPE", command)
	}
	require.Equal(t, "+collection\r\n", c.say("TYPE h"))
	require.Equal(t, ":-1\r\n", c.say("TTL h"))
	require.Equal(t, ":1\r\n", c.say("EXPIRE h 1000"))
	require.Equal(t, ":1\r\n", c.say("DEL h"))
}

// cappedMeanwhile has someone push to a capped list twice before each trip to the ring.
type cappedMeanwhile struct{ *ringcohort.Client }

func (c cappedMeanwhile) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	push := []ringcohort.Op{{Kind: ringcohort.OpAppend, Key: "chat"}, {Kind: ringcohort.OpTrim, Key: "chat", Keep: 1500}}
	if reply, err := c.Client.Do(ctx, ringcohort.Txn{Ops: slices.Repeat(push, 2)}); err != nil {
		return reply, err
	}
	return c.Client.Do(ctx, txn)
}

func TestABusyCappedListOfTwoPagesIsReadWhole(t *testing.T) {
	ring := wholetest.Ring(t)
	for range 3 {
		_, err := ring.Do(t.Context(), ringcohort.Txn{Ops: slices.Repeat([]ringcohort.Op{{Kind: ringcohort.OpAppend, Key: "chat"}}, 500)})
		require.NoError(t, err)
	}
	require.Contains(t, login(t, serve(t, cappedMeanwhile{ring})).say("LRANGE chat 0 -1"), "*1500\r\n")
}

func TestAMemberWhoMayNotDeleteAListCanEmptyAndRefillIt(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{Before: func(txn ringcohort.Txn) error {
		if slices.ContainsFunc(txn.Ops, func(op ringcohort.Op) bool { return op.Kind == ringcohort.OpDelete }) {
			return ringcohort.ErrDenied
		}
		return nil
	}}))
	c.say("RPUSH board mine")
	require.Equal(t, ":1\r\n:0\r\n", c.say("LREM board 1 mine")+c.say("EXISTS board"))
	require.Equal(t, ":1\r\n", c.send("EVAL", "return redis.call('rpush', KEYS[1], 'again')", "1", "board"))
}
