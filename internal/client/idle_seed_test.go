package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestASeedThatHoldsNothingNamesEveryCoordinator(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{Peers: simring.Servers(48), Arcs: 4, Settings: wire.Settings{Voters: 4, ArcPeers: 24}})
	require.NoError(t, err)
	r.Run(40 * time.Second)
	arcs := ring.Divide(2)
	idle := slices.IndexFunc(r.Peers, func(p *simring.Peer) bool {
		return !slices.ContainsFunc(arcs, func(arc ring.Arc) bool { return p.Holding(arc.Start) != nil })
	})
	require.GreaterOrEqual(t, idle, 0)
	seed, app, named := r.Peers[idle], r.NewApp("shop"), map[ring.Position]wire.Key{}
	seed.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		if located, is := m.(*wire.Located); is && to.ID == app.ID() && located.Named > 0 {
			named[located.Position] = located.Hints[0].ID
		}
		return m
	})
	for _, arc := range arcs {
		app.Process().Send(seed.Addr(), &wire.Locate{Position: arc.Start, Known: lineage.Brief, Wants: wire.WantsShort})
		r.Run(time.Second)
		require.Equal(t, r.Coordinator(arc.Start).ID(), named[arc.Start])
	}
}
