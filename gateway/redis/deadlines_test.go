package redis

import (
	"bufio"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// distant is a ring on which each trip takes a time.
type distant struct {
	wholetest.Memory
	trip time.Duration
}

func (d *distant) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	select {
	case <-time.After(d.trip):
		return d.Apply(txn)
	case <-ctx.Done():
		return ringcohort.Reply{}, ringcohort.ErrUnavailable
	}
}

// plugIn connects without a network, so that a test's clock can be faked.
func plugIn(t *testing.T, server *Server) caller {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	go server.converse(context.Background(), far)
	c := caller{near, bufio.NewReader(near)}
	require.Equal(t, "+OK\r\n", c.say("AUTH secret"))
	return c
}

const shortTimeout = 2 * time.Second

func TestAPipelineIsAnsweredWithinTheTimeoutUnlessItsLibraryWaits(t *testing.T) {
	for library, patient := range map[string]bool{"go-redis(,go1.26)": false, "unheard-of": false, "redis-py": true} {
		synctest.Test(t, func(t *testing.T) {
			const commands = 20 * batchCommands
			ring := &distant{trip: 300 * time.Millisecond}
			c, began := plugIn(t, New(ring, "secret", shortTimeout)), time.Now()
			c.say("CLIENT SETINFO LIB-NAME " + library)
			_, err := c.Write(pipelineOf(commands, func(int) string { return "INCR n" }))
			require.NoError(t, err)
			applied := 0
			for range commands {
				if !strings.HasPrefix(c.hear(), "-UNAVAILABLE nothing was changed") {
					applied++
				}
			}
			assert.EqualValues(t, applied, ring.Keys()["n"].Number, library)
			assert.Equal(t, patient, time.Since(began) > shortTimeout, library)
			assert.Equal(t, patient, applied == commands, library)
		})
	}
}

func TestAScriptThatWaitsInLineHasOnlyOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := New(&distant{trip: time.Hour}, "secret", shortTimeout)
		var calls sync.WaitGroup
		for range 5 {
			c, began := plugIn(t, server), time.Now()
			calls.Go(func() {
				assert.Contains(t, c.send("EVAL", countHit, "1", "hits"), "-UNAVAILABLE")
				assert.LessOrEqual(t, time.Since(began), shortTimeout)
			})
			time.Sleep(450 * time.Millisecond)
		}
		calls.Wait()
	})
}

func TestOneGatewaysWritesToAHotKeyDoNotDefeatEachOther(t *testing.T) {
	for _, commands := range [][]string{{"MULTI", "INCR hits", "EXPIRE hits 60", "EXEC"}, {"MULTI", "INCR hits", "PTTL hits", "EXEC"}, {"SET hits 1 GET"}} {
		synctest.Test(t, func(t *testing.T) {
			server := New(&distant{trip: 80 * time.Millisecond}, "secret", shortTimeout)
			var hits sync.WaitGroup
			for range 100 {
				c := plugIn(t, server)
				hits.Go(func() {
					for _, command := range commands {
						assert.NotContains(t, c.say(command), "UNAVAILABLE", commands)
					}
				})
				time.Sleep(20 * time.Millisecond)
			}
			hits.Wait()
		})
	}
}
