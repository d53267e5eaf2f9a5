package liars_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Only one of two arcs is written to while the clocks are wrong, so their times are a year apart.
func TestClocksThatWereAYearAheadLeaveNothingBroken(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for name, upset := range map[string]func(w *world){
		"running": func(*world) {},
		"restarted": func(w *world) {
			for _, p := range w.Peers {
				p.Restart()
			}
		},
		"through a handoff": func(w *world) {
			leaver := w.Voters(0)[1]
			leaver.Leave()
			require.True(w.t, w.Await(2*time.Minute, func() bool { return !leaver.Up() }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(28), Arcs: 2})
			var keys [2]string
			for i := 0; keys[0] == "" || keys[1] == ""; i++ {
				key := fmt.Sprint("account", i)
				keys[w.writer.Position(key)>>63] = key
			}
			add := func(key string) client.Op { return client.Op{Kind: client.OpAdd, Key: key, Amount: 1} }
			pay := func(app *simring.App, id string, ops ...client.Op) {
				_, err := app.Go(client.Txn{RequestID: id, Ops: ops}).Wait()
				require.NoError(t, err, id)
			}
			step := func(by time.Duration) {
				for _, h := range append(simring.Hosts(w.Peers...), w.writer.Host) {
					h.StepClock(by)
				}
			}
			file, err := w.Genesis.App("shop").Device(sim.Scheme, nil, false, w.writer.Process().Now().Add(24*time.Hour))
			require.NoError(t, err)
			pay(w.writer, "before", add(keys[0]))

			step(year)
			upset(w)
			for i := range 3 {
				pay(w.writer, fmt.Sprint("during", i), add(keys[0]))
			}
			step(-year)
			w.Run(time.Second)

			device := w.Connect(&file, sim.HostConfig{})
			pay(device, "after", add(keys[0]), add(keys[1]))
			pay(w.writer, "later", add(keys[0]), add(keys[1]))
			pay(device, "before", add(keys[0]))
			pay(device, "during0", add(keys[0]))
			got, err := device.Get(keys[0])
			require.NoError(t, err)
			require.EqualValues(t, 6, got.Number)
		})
	}
}
