package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Each new client's probe needs a reading of the coordinator's clock, which two of the seven voters find wrong.
func TestAStandingArcServesThoughSomeVotersClocksAreOff(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(7), 1)
	app := r.NewApp("shop")
	step(r, year)
	for range 14 {
		_, err := app.Do(addOp("n", 1))
		require.NoError(t, err)
		r.Run(10 * time.Minute)
	}
	step(r, -year)
	for i := range r.Peers {
		offsets := map[int]time.Duration{i: -20 * time.Minute, (i + 1) % len(r.Peers): 20 * time.Minute}
		for j, by := range offsets {
			r.Peers[j].StepClock(by)
		}
		fresh := r.NewApp("shop")
		fresh.Timeout = 10 * time.Second
		call := fresh.Go(client.Txn{RequestID: fmt.Sprint(i), Ops: []client.Op{addOp("n", 1)}})
		reply, err := call.Wait()
		require.NoError(t, err, "peer %d", i)
		require.EqualValues(t, 15+i, reply.Results[0].Number)
		for j, by := range offsets {
			r.Peers[j].StepClock(-by)
		}
	}
}
