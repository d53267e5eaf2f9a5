package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestHoldersCountWhatAnImportReservesAndGrantNoMoreThanTheyHave(t *testing.T) {
	t.Parallel()
	const capacity = 20 << 20
	peers := simring.Servers(19)
	for i := range peers {
		peers[i].Capacity = capacity
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 19, Standbys: 13, ArcPeers: 64}})
	importer := w.NewApp("importer")
	step := func(step wire.ReserveStep, levels *wire.Levels) (got client.Reservation) {
		answered := false
		importer.Client.Reserve(txn.Reserve(wire.Name{}, step, 1, 0, levels), time.Minute, func(r client.Reservation, err error) {
			require.NoError(t, err)
			got, answered = r, true
		})
		w.RunUntil(2*time.Minute, func() bool { return answered })
		return got
	}
	ask := func(bytes int64) client.Reservation {
		require.True(t, step(wire.ReserveKeep, &wire.Levels{bytes}).Asking)
		w.Run(txn.Ripening)
		return step(wire.ReserveKeep, nil)
	}
	fill := func(app *simring.App) (saved int) {
		for ; saved < 40 && app.Put(fmt.Sprint(saved), string(make([]byte, 1<<20))) == nil; saved++ {
			w.Run(txn.Ripening)
		}
		return saved
	}
	step(wire.ReserveTake, nil)
	for wait := range 5 { // wherever the holders are in their sleep
		w.Run(2*time.Minute + time.Duration(wait)*4*time.Second)
		require.Equal(t, client.Reservation{Found: 1}, ask(capacity))
	}
	w.Run(2 * time.Minute)
	require.EqualValues(t, capacity*3/4, ask(capacity*3/4).Level)
	require.Equal(t, 4, fill(w.app), "what another app could store")
	require.Equal(t, 14, fill(importer), "what the import could")
}
