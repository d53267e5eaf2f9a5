package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

// Each write is short enough to leave in one burst, but together they are a second of the line.
func TestManyMiddlingWritesKeepTheHomesQueueShort(t *testing.T) {
	t.Parallel()
	assertShortQueue(t, 2, 8, 30_000)
	assertShortQueue(t, 2, 16, 30_000)
	assertShortQueue(t, 2, 4, 60_000)
	assertShortQueue(t, 10, 32, 30_000)
}

func TestManySmallWritesKeepTheHomesQueueShort(t *testing.T) {
	if openbug.Fails(t, "CP1", `is not less than "100ms"`) {
		return
	}
	assertShortQueue(t, 1, 16, 10_000)
}

// assertShortQueue has some callers write without a pause, over an uplink with a deep buffer.
func assertShortQueue(t *testing.T, mbits float64, callers, bytes int) {
	w := sim.New(sim.Config{Seed: 1})
	line := sim.Link{RTT: 80 * ms, UpBytesPerSecond: mbits * mbit, Queue: 3 * time.Second}
	client, server, other := clientOn(w, line), peer(w, "server", home(100)), peer(w, "other", home(100))
	client.read(other, 10, 10)
	client.read(server, 10, 10)
	w.Run(5 * time.Second)
	sent := 0
	var write func()
	write = func() {
		for ; sent < server.notes+callers; sent++ {
			client.Process().Send(server.Addr(), note(bytes))
		}
		client.Process().After(10*ms, write)
	}
	write()
	w.Run(10 * time.Second)
	used := share(w, 10*time.Second, mbits, server)[0]
	p50, _ := queueing(w, client, other, 5*time.Second)
	assert.Less(t, p50, 100*ms, "%d callers write %d bytes", callers, bytes)
	assert.Greater(t, used, 0.65, "%d callers write %d bytes", callers, bytes)
}
