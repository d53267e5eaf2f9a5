package liars_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The liar votes in one arc and coordinates the next. It offers the first arc's parcels as its own,
// names no helpers, and sends no pieces.
func TestAnotherArcsCoordinatorCannotStopLargeWrites(t *testing.T) {
	t.Parallel()
	for name, repeats := range map[string]bool{"control": false, "it repeats the offers": true} {
		t.Run(name, func(t *testing.T) {
			peers := simring.Servers(voters)
			for i := range peers {
				peers[i].Link = sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 50e6 / 8}
			}
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 2})
			honest, own := w.Genesis.Founding.Cohorts[0], w.Genesis.Founding.Cohorts[1]
			liar := w.Coordinator(own.Arc.Start)
			require.NotEqual(t, liar, w.Coordinator(honest.Arc.Start))
			var stolen *wire.ParcelOffer
			w.Filter(func(_, to *sim.Host, m wire.Message) bool {
				if offer, ok := m.(*wire.ParcelOffer); ok && to == liar.Host && repeats {
					stolen = &wire.ParcelOffer{Cohort: own.Hash(), Packing: offer.Packing}
				}
				_, wants := m.(*wire.ParcelWant)
				return to != liar.Host || !wants
			})
			repeatEvery(liar, 50*time.Millisecond, func() {
				for _, p := range w.Peers {
					if stolen != nil && p != liar {
						liar.Process().Send(p.Addr(), stolen)
					}
				}
			})
			key := "key"
			for !honest.Arc.Contains(w.writer.Position(key)) {
				key += "x"
			}
			call := w.writer.Go(putAll("", strings.Repeat("v", 1<<20), key))
			_, err := call.Wait()
			t.Logf("a write of 1 MB took %v: %v", call.Took, err)
			require.NoError(t, err)
			require.Less(t, call.Took, 5*time.Second, "the default timeout")
		})
	}
}
