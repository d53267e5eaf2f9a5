package link_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

// slowReaders has a peer on 30 Mbit/s propose 5 Mbit/s of blocks for 20 s. Each app beside it is
// sent 1.6 Mbit/s of answers of 20 kB, over UDP alone. It gives the Mbit/s that the peer sent, and how
// long each block took to be answered by all 12 voters.
func slowReaders(t *testing.T, apps int, downMbit float64) (sent float64, waits []time.Duration) {
	w := sim.New(sim.Config{Seed: 1})
	server := peer(w, "server", home(30))
	var voters []*station
	for i := range 12 {
		voters = append(voters, peer(w, fmt.Sprint("voter", i), home(30)))
	}
	var readers []host.Addr
	for range apps {
		answered(t, w, app(w, sim.Link{RTT: 80 * ms, DownBytesPerSecond: downMbit * mbit}), server)
		readers = append(readers, server.from.Addr)
	}
	repeat(w, 50, 100*ms, func() { server.propose(voters, 5000) })
	from, before := uint64(len(server.asked)), server.Traffic().BytesOut
	repeat(w, 200, 100*ms, func() {
		server.propose(voters, 5000)
		for _, reader := range readers {
			server.Process().Send(reader, note(20_000))
		}
	})
	sent = float64(server.Traffic().BytesOut-before) / 20 / mbit
	w.Run(5 * time.Second)
	waits = server.nth(12, from)
	t.Logf("%d apps on %v Mbit/s: the peer sent %.1f Mbit/s, and half of its blocks took %v", apps, downMbit, sent, quantile(waits, 0.5))
	return sent, waits
}

func TestASlowReceiverIsNotSentManyTimesWhatItsLineTakes(t *testing.T) {
	control, _ := slowReaders(t, 1, 50)
	sent, _ := slowReaders(t, 1, 0.5)
	require.Less(t, sent, control+2)
}

func TestSlowReceiversDoNotHoldUpOtherCards(t *testing.T) {
	for _, apps := range []int{2, 6} {
		_, control := slowReaders(t, apps, 50)
		require.Less(t, quantile(control, 0.5), 500*ms, "the control")
		_, waits := slowReaders(t, apps, 0.5)
		require.Less(t, quantile(waits, 0.5), 500*ms)
	}
}
