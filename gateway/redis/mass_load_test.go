package redis

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// redis-cli --pipe gives no name, and never sends anything again.
func TestAMassLoadFromAnUnnamedClientIsStored(t *testing.T) {
	if openbug.Fails(t, "FB3") {
		return
	}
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
