package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app sends an entry with another arc's receipt, and at once the lineages of 512 further arcs. It does
// that five times. The ring has few peers for its arcs, and small cohorts, only to keep the test small.
func TestLineagesThatCrowdTheDirectoryDoNotGetABlockRefused(t *testing.T) {
	t.Parallel()
	for name, crowd := range map[string]int{"control": 100, "512 lineages": 512} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(128), Arcs: 1024, Settings: wire.Settings{Voters: 4, ArcPeers: 1}})
			require.NoError(t, err)
			shop, rogue, cohorts := r.NewApp("shop"), r.NewApp("rogue"), r.Genesis.Founding.Cohorts
			shop.Timeout = time.Minute
			r.Run(5 * time.Second)
			require.NoError(t, shop.Put("k", "v"))
			at := shop.Position("k")
			home, far := ring.ArcAt(at, 10), cohorts[(at+1<<63)>>54]

			var receipt *wire.Receipt
			r.Filter(func(_, to *sim.Host, m wire.Message) bool {
				if m, ok := m.(*wire.Receipt); ok && to == rogue.Host && m.Cert.Vote.Cohort == far.Hash() {
					receipt = m
				}
				return true
			})
			nameIn := func(arc ring.Arc) (name wire.Name) {
				for i := 0; !arc.Contains(name.Position(wire.ID{})); i++ {
					name.Group = wire.ID{byte(i), byte(i >> 8), byte(i >> 16)}
				}
				return name
			}
			others := &wire.Submit{Position: at}
			for _, cohort := range cohorts {
				if len(others.Lineages) < crowd && cohort.Arc != far.Arc {
					others.Lineages = append(others.Lineages, wire.Lineage{Cohort: cohort})
				}
			}
			term := r.Arc(at).Term
			var took []time.Duration
			for i := range byte(5) {
				probe := wire.Txn{ID: wire.ID{1, i}, Ops: []wire.Op{{Kind: wire.OpGet, Name: nameIn(home)}, {Kind: wire.OpGet, Name: nameIn(far.Arc.Arc)}}}
				receipt = nil
				rogue.Process().Send(r.Coordinator(far.Arc.Start).Addr(), &wire.Submit{Position: far.Arc.Start, Entries: []wire.Entry{txn.Unsigned(wire.StepProbe, probe)}})
				require.True(t, r.RunUntil(5*time.Second, func() bool { return receipt != nil }))
				// Both arrive before the coordinator builds its next block.
				coordinator, from := r.Coordinator(at), host.Sender{Addr: host.Addr{Link: 1}, Grant: &rogue.File.Grant}
				coordinator.Process().After(0, func() {
					coordinator.Node.Receive(from, &wire.Submit{
						Position: at, Entries: []wire.Entry{txn.Unsigned(wire.StepProbe, probe, txn.Evidence(receipt))}, Lineages: []wire.Lineage{{Cohort: far}},
					})
					coordinator.Node.Receive(from, others)
				})
				r.Run(100 * time.Millisecond)
				call := shop.Go(putAll("", "w", "k"))
				_, err = call.Wait()
				require.NoError(t, err)
				took = append(took, call.Took.Round(time.Millisecond))
			}
			t.Logf("%d kB of lineages each time; another app's writes took %v, and the term went from %d to %d",
				len(wire.Bytes(others))>>10, took, term, r.Arc(at).Term)
			require.Equal(t, term, r.Arc(at).Term)
		})
	}
}
