package redis

import (
	"context"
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
