package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestNoNumberOfConnectionsOutrunsADownlink(t *testing.T) {
	const rate, bytes, messages = 62_500, 5000, 720
	for _, count := range []int{1, 4, 18, 144} {
		w := sim.New(sim.Config{TCPOnly: true})
		slow := add(w, wire.RolePeer, sim.HostConfig{Addr: "slow", Link: sim.Link{RTT: 80 * ms, DownBytesPerSecond: rate}})
		var senders []*probe
		for range count {
			senders = append(senders, peer(w, ""))
		}
		for i := range messages {
			senders[i%count].Process().Send(slow.Addr(), &wire.Refusal{Detail: string(make([]byte, bytes))})
		}
		w.Run(2 * time.Minute)
		require.Len(t, slow.heard, messages)
		assert.Greater(t, slow.at[messages-1].Seconds(), float64(messages*bytes)/rate, "%d senders", count)
	}
}
