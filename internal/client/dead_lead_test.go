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

func TestACoordinatorThatFellSilentBetweenCallsIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(32), Settings: wire.DefaultSettings})
	require.NoError(t, err)
	r.Run(20 * time.Second)
	app, other := r.NewApp("shop"), r.NewApp("shop")
	require.NoError(t, app.Put("k", "v"))
	dead := r.Coordinator(app.Position("k"))
	dead.PowerOff()
	app.Process().Send(dead.Addr(), &wire.Read{}) // as a watch's lease or a cancelled read does
	require.NoError(t, other.Put("k", "v"))
	r.Run(10 * time.Second)
	call := app.Go(client.Txn{Ops: []client.Op{addOne("n")}})
	_, err = call.Wait()
	require.NoError(t, err)
	require.Less(t, call.Took, 5*roundTrip)
}
