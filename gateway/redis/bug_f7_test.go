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
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// Someone else appends to the list once in each trip to the ring: on home links, three times a second.
func TestBugF7AListThatOthersAppendToCanBeReadAndEdited(t *testing.T) {
	if openbug.MayFail(t, "F7") {
		return
	}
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
