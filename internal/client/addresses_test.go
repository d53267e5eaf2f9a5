package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAClientOfManyArcsAsksFewOfThemForAddresses(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(16), Arcs: 32, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	app, asked := r.NewApp("shop"), 0
	readAll := func() {
		for i := range 200 {
			_, err := app.Get(fmt.Sprint("k", i))
			require.NoError(t, err)
		}
	}
	readAll()
	r.Run(time.Minute)
	app.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if _, lookup := m.(*wire.Locate); lookup {
			asked++
		}
		return m
	})
	readAll()
	require.InDelta(t, 12, asked, 4)
}
