package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Each get that is given up has the same query as the next, whose answer takes about a second.
func TestTakingAnAnswerBackSparesTheNextGetOfThatKey(t *testing.T) {
	t.Parallel()
	for _, tcp := range []bool{false, true} {
		t.Run(fmt.Sprint("TCP ", tcp), func(t *testing.T) {
			peers := slices.Repeat([]simring.PeerConfig{{Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 10e6 / 8}}}, 4)
			l := newLoadRig(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1}, 1, 1)
			require.NoError(t, l.apps[0].Put("photo", string(make([]byte, 1_000_000))))
			l.Run(10 * time.Second)
			reader := l.Connect(l.apps[0].File, sim.HostConfig{TCPOnly: tcp})
			for pause := time.Duration(0); pause < 5*time.Second; pause += 250 * time.Millisecond {
				reader.Timeout = 400 * time.Millisecond
				_, err := reader.Get("photo")
				require.Error(t, err)
				l.Run(pause)
				reader.Timeout = 5 * time.Second
				found, err := reader.Get("photo")
				require.NoError(t, err, "after %v", pause)
				require.Len(t, found.Value, 1_000_000)
			}
		})
	}
}
