package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// commands runs each write in a client of its own, on one machine.
type commands struct {
	ring  *simring.Ring
	app   *simring.App
	saved client.Sightings
	// noUptime is for a system that does not tell it.
	noUptime bool
}

func (c *commands) uptime() time.Duration {
	if c.noUptime {
		return 0
	}
	return c.ring.Elapsed()
}

func (c *commands) add(id string) error {
	var exit func()
	c.app.Client, exit = c.app.Cold()
	defer exit()
	c.app.Client.Recall(c.saved, c.uptime())
	_, err := c.app.Go(client.Txn{RequestID: id, Ops: []client.Op{addOp("n", 1)}}).Wait()
	c.saved = c.app.Client.Sighted(c.saved, c.uptime())
	return err
}

func TestCommandsThatNameTheirIDsAreServedThoughTheClockIsSlow(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(8), Arcs: 1})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	c := &commands{ring: r, app: r.Connect(r.Genesis.App("shop"), sim.HostConfig{ClockOffset: -3 * time.Hour})}
	require.NoError(t, c.add("a"))
	require.NoError(t, c.add("a"))
	r.Run(25 * time.Minute)
	require.NoError(t, c.add("b"))

	c.noUptime = true
	r.Run(25 * time.Minute)
	require.NoError(t, c.add("c"))

	c.app.StepClock(3 * time.Hour)
	require.NoError(t, c.add("d"))
	require.Empty(t, c.saved.Arcs, "nothing is kept for a true clock")
	reply, err := r.NewApp("shop").Do(getOp("n"))
	require.NoError(t, err)
	require.EqualValues(t, 4, reply.Results[0].Number)
}

func TestCommandsThatNameTheirIDsAreServedByAnArcWhoseTimeIsFarAhead(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	app := r.NewApp("shop")
	step(r, year)
	for range 14 {
		_, err := app.Do(addOp("other", 1))
		require.NoError(t, err)
		r.Run(10 * time.Minute)
	}
	step(r, -year)
	r.Run(time.Minute)
	c := &commands{ring: r, app: app, noUptime: true}
	require.NoError(t, c.add("a"))
	require.NoError(t, c.add("a"))
	r.Run(25 * time.Minute)
	require.NoError(t, c.add("b"))
}
