package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter misses a split, and cannot get its last blocks. The same peers have other seats in each half.
func TestEachHalfOfASplitCountsItsOwnHolders(t *testing.T) {
	t.Parallel()
	for holders, givesUp := range map[int]bool{7: false, 13: true} {
		w := newWorld(t, simring.Config{
			World: sim.Config{Seed: 1}, Peers: simring.Servers(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 11}, // it splits once
		})
		behind := w.voters("k")[18]
		w.pass = func(_, to *sim.Host, m wire.Message) bool {
			_, isPing := m.(*wire.Ping)
			return to != behind.Host || isPing
		}
		halves := ring.Arc{}.Halves()
		require.True(t, w.Await(10*time.Minute, func() bool { return w.Arc(halves[0].Start).Arc == "0*" }))
		w.Run(2 * time.Second)
		others := slices.DeleteFunc(w.Voters(halves[0].Start), func(p *simring.Peer) bool { return p == behind })
		tellers := others[:holders]
		copying := false
		w.pass = func(from, to *sim.Host, m wire.Message) bool {
			_, asks := m.(*wire.CopyAsk)
			copying = copying || asks && from == behind.Host
			_, isLocated := m.(*wire.Located)
			_, isAncestry := m.(*wire.AncestryAnswer)
			return to != behind.Host || (isLocated || isAncestry) && slices.ContainsFunc(tellers, func(p *simring.Peer) bool { return p.Host == from })
		}
		for _, p := range tellers {
			for _, half := range halves {
				behind.Process().Send(p.Addr(), &wire.Locate{Position: half.Start})
			}
		}
		w.Run(5 * time.Second)
		require.Equal(t, givesUp, copying, "%d holders", holders)
	}
}
