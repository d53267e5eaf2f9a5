package entry_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAPagesWriteNeedsOnlyOneOfItsRelays(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	coordinator := w.Coordinator(w.at)
	w.trips(page, put)
	for _, seed := range w.seeds {
		heal := w.Cut(func(from, to *sim.Host) bool {
			return to == coordinator.Host && from != seed.Host && slices.ContainsFunc(w.seeds, func(p *simring.Peer) bool { return p.Host == from })
		})
		require.Less(t, w.trips(page, put), 6.6)
		heal()
		w.Run(3 * time.Second)
	}
}

func TestEachArcOfAFirstTransferHasEntriesOfItsOwn(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(192), Arcs: 64, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	require.NoError(t, err)
	r.Run(15 * time.Second)
	office := r.Connect(r.Genesis.AppWithEntries("shop"), sim.HostConfig{})
	payee := ""
	for i := 0; payee == "" || (office.Position(payee)-office.Position("payer"))>>61 != 3; i++ {
		payee = fmt.Sprint(i)
	}
	for entries, machine := range map[int]sim.HostConfig{2: page, 3: {}} {
		device := r.Connect(office.File, machine)
		var arcs []ring.Position
		device.Intercept(func(to host.Addr, m wire.Message) wire.Message {
			if lookup, is := m.(*wire.Locate); is && lookup.Lot != 0 {
				at := identity.Position(&r.Peers[slices.IndexFunc(r.Peers, func(p *simring.Peer) bool { return p.ID() == to.ID })].Card)
				require.Less(t, min(at-lookup.Position, lookup.Position-at), ring.Position(1)<<61)
				arcs = append(arcs, lookup.Position)
			}
			return m
		})
		_, err := device.Do(client.Op{Kind: client.OpAdd, Key: "payer", Amount: -1}, client.Op{Kind: client.OpAdd, Key: payee, Amount: 1})
		require.NoError(t, err)
		require.Equal(t, slices.Repeat(arcs[:2], entries), arcs, "they take turns")
		require.NotEqual(t, arcs[0], arcs[1])
	}
}
