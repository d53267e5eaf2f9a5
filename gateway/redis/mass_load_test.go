package redis

import (
	"bufio"
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// redis-cli --pipe gives no name, and never sends anything again.
func TestAMassLoadFromAnUnnamedClientIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commands = 20 * batchCommands
		ring := &distant{trip: 300 * time.Millisecond}
		c := plugIn(t, New(ring, "secret", shortTimeout))
		_, err := c.Write(pipelineOf(commands, func(int) string { return "INCR n" }))
		require.NoError(t, err)
		for range commands {
			c.hear()
		}
		require.EqualValues(t, commands, ring.Keys()["n"].Number)
	})
}

func TestAGoRedisThatGivesNoNameIsAnsweredWithinTheTimeout(t *testing.T) {
	for _, greeting := range [][]string{{"auth secret"}, {"hello 3", "AUTH secret"}} {
		synctest.Test(t, func(t *testing.T) {
			const commands = 20 * batchCommands
			near, far := net.Pipe()
			defer near.Close()
			go New(&distant{trip: 300 * time.Millisecond}, "secret", shortTimeout).converse(context.Background(), far)
			c, began := caller{near, bufio.NewReader(near)}, time.Now()
			for _, command := range greeting {
				c.say(command)
			}
			_, err := c.Write(pipelineOf(commands, func(int) string { return "INCR n" }))
			require.NoError(t, err)
			require.Equal(t, ":1\r\n", c.hear())
			for range commands - 1 {
				c.hear()
			}
			require.LessOrEqual(t, time.Since(began), shortTimeout, greeting)
		})
	}
}
