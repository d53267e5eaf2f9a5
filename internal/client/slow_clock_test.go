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

// command adds 1 in a client of its own, as each run of a command does.
func command(app *simring.App, id string) error {
	var exit func()
	app.Client, exit = app.Cold()
	defer exit()
	_, err := app.Go(client.Txn{RequestID: id, Ops: []client.Op{addOp("n", 1)}}).Wait()
	return err
}

func TestCommandsThatNameTheirIDsAreServedThoughTheClockIsSlow(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(8), Arcs: 1})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	app := r.Connect(r.Genesis.App("shop"), sim.HostConfig{ClockOffset: -3 * time.Hour})
	require.NoError(t, command(app, "a"))
	require.NoError(t, command(app, "a"))
	r.Run(25 * time.Minute)
	require.NoError(t, command(app, "b"))

	r.Run(25 * time.Minute)
	require.NoError(t, command(app, "c"))

	app.StepClock(3 * time.Hour)
	require.NoError(t, command(app, "d"))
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
	require.NoError(t, command(app, "a"))
	require.NoError(t, command(app, "a"))
	r.Run(25 * time.Minute)
	require.NoError(t, command(app, "b"))
}
