package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every peer's clock is ahead for a while, and is then put right. Two arcs take a write in turn
// meanwhile, one every five minutes. Afterwards nothing may stay broken.
func TestClocksThatWereAheadForHoursLeaveNothingBroken(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ ahead, lasts time.Duration }{
		"control":                        {0, 150 * time.Minute},
		"a year ahead for 150 minutes":   {365 * 24 * time.Hour, 150 * time.Minute},
		"two hours ahead for 45 minutes": {2 * time.Hour, 45 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 2, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
			var keys [2]string
			for i := 0; keys[0] == "" || keys[1] == ""; i++ {
				key := fmt.Sprint("account", i)
				keys[w.app.Position(key)>>63] = key
			}
			add := func(key string) client.Op { return client.Op{Kind: client.OpAdd, Key: key, Amount: 1} }
			write := func(key string) {
				_, err := w.app.Do(add(key))
				require.NoError(t, err)
			}
			step := func(by time.Duration) {
				for _, p := range w.Peers {
					p.StepClock(by)
				}
			}
			step(c.ahead)
			for end := w.Elapsed() + c.lasts; w.Elapsed() < end; {
				for _, key := range keys {
					write(key)
					w.Run(5 * time.Minute)
				}
			}
			step(-c.ahead)

			w.Run(10 * time.Minute)
			app := w.NewApp("shop")
			app.Timeout = time.Minute
			both := []client.Op{{Kind: client.OpGet, Key: keys[0]}, {Kind: client.OpGet, Key: keys[1]}}
			_, err := app.Do(both...)
			assert.NoError(t, err, "a read of a key in each arc")

			w.Run(20 * time.Hour)
			_, err = app.Do(both...)
			assert.NoError(t, err, "the same read, 20 hours later")
		})
	}
}
