package redis

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// The client does what go-redis 9 does by default: it gives a whole pipeline 5 s to be answered, and
// then sends all of it again on a new connection, up to three times. Nothing here is faulty: each trip
// to the ring takes 300 ms, which is within the goal for a write.
func TestBugF1AShortPipelineFromAStockClientIsAppliedOnce(t *testing.T) {
	if openbug.MayFail(t, "F1") {
		return
	}
	const members, patience, resends = 30, 5 * time.Second, 3
	ring := &wholetest.Memory{Before: func(ringcohort.Txn) error { time.Sleep(300 * time.Millisecond); return nil }}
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
