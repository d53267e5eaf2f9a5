package liars_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The bounds on a captured arc hold for an honest one too. Four peers hold both arcs, and one arc is filled
// while a voter is down. That voter and a wiped one must get all of it, since a third then dies.
func TestAnHonestArcThatFillsItsRoomGoesOnServing(t *testing.T) {
	t.Parallel()
	const value = smallBudget / 200
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 2, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	require.NoError(t, err)
	app := r.NewApp("shop")
	var keys [2][]string
	for i := range 600 {
		key := fmt.Sprint("key", i)
		keys[app.Position(key)>>63] = append(keys[app.Position(key)>>63], key)
	}
	for _, p := range r.Peers {
		p.SetCapacity(smallBudget)
	}
	r.Run(10 * time.Second)
	r.Peers[0].Kill()
	saved := 0
	for ; err == nil; r.Run(time.Second) {
		if err = app.Put(keys[0][saved], string(make([]byte, value))); err == nil {
			saved++
		}
	}
	require.ErrorContains(t, err, "full")
	require.InDelta(t, 0.72, float64(saved*value)/smallBudget, 0.05)

	r.Peers[0].Restart()
	r.Run(time.Minute)
	r.Peers[1].Wipe()
	r.Peers[1].Restart()
	r.Run(2 * time.Minute)
	r.Peers[2].Kill()
	for _, key := range keys[1][:20] {
		require.NoError(t, app.Put(key, string(make([]byte, value))), "the other arc has room")
	}
	for _, key := range keys[0][:saved/2] {
		_, err = app.Do(client.Op{Kind: client.OpDelete, Key: key})
		require.NoError(t, err)
	}
	r.Run(2 * time.Minute)
	require.NoError(t, app.Put(keys[0][0], string(make([]byte, value))))
}
