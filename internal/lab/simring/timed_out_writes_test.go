package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// An app on a home line saves 30 photos at once. They time out after 5 s, and it never sends them again.
func TestAClientStopsSendingWritesThatHaveTimedOut(t *testing.T) {
	t.Parallel()
	l := newLoadRig(t, simring.Config{World: sim.Config{Seed: 1}, Peers: loadHomePeers(26), Arcs: 1}, 0, 0)
	home := l.Connect(l.Genesis.App("app0"), sim.HostConfig{Link: loadHomeLink(10)})
	l.apps = append(l.apps, home)
	notes := l.puts(1, 50_000)
	before := l.offer(20*time.Second, notes)[0]
	l.Run(6 * time.Second)
	require.Equal(t, len(before), before.answered(), "the notes are saved at first")

	for i := range 30 {
		home.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint("photo", i), Value: make([]byte, 1_000_000)}}})
	}
	l.Run(35 * time.Second)
	sent := home.Traffic().BytesOut
	l.Run(10 * time.Second)
	assert.Less(t, int(home.Traffic().BytesOut-sent), 1_000_000, "bytes sent from 30 to 40 s after the timeouts, with no request under way")
	after := l.offer(30*time.Second, notes)[0]
	l.Run(6 * time.Second)
	assert.Equal(t, len(after), after.answered(), "notes saved from 40 to 70 s after the timeouts")
}
