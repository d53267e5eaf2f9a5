package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every voter is lost, and so is every peer in the app's file. The client was told of the standbys when it looked the arc up.
func TestARunningClientFindsAnArcThatWasRecoveredFromItsStandbys(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(26), Arcs: 1, Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000},
	})
	file, voters := w.Genesis.App("shop"), w.voters("k")
	file.Peers = []wire.Hint{{ID: voters[0].ID(), Addr: voters[0].Addr().Dial}}
	app := w.Connect(file, sim.HostConfig{})
	require.NoError(t, app.Put("k", "saved"))
	w.Run(10 * time.Second)
	killAll(voters)
	s := w.newSteward("k")
	s.publish(s.plan().Revived)
	w.Run(time.Minute)
	var err error
	for range 12 {
		_, err = app.Get("k")
	}
	require.NoError(t, err)
}
