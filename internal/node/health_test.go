package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnInspectionNamesAPeerForAsLongAsItCopies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1})
	w.fill(50)
	newcomer := w.Join(simring.PeerConfig{})
	// Nothing of a copy gets through at first.
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		_, piece := m.(*wire.CopyPiece)
		return to != newcomer.Host || !piece
	}
	becomes := func(wanted func(client.Inspection) bool) bool {
		for range 60 {
			var found client.Inspection
			w.app.Client.Inspect(0, time.Second, func(i client.Inspection, _ error) { found = i })
			if w.Run(2 * time.Second); wanted(found) {
				return true
			}
		}
		return false
	}
	require.True(t, becomes(func(i client.Inspection) bool { return slices.Equal(i.Copying, []string{newcomer.ID().String()}) }))
	w.pass = nil
	require.True(t, becomes(func(i client.Inspection) bool { return len(i.Voters) == 5 && len(i.Copying) == 0 }))
}
