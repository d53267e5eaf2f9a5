package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A holder comes back too late for blocks, and its copy gets only one piece.
func TestAHolderKeepsItsDataUntilAVerifiedCopyIsOnItsDisk(t *testing.T) {
	t.Parallel()
	for name, epochEnds := range map[string]bool{"within its epoch": false, "for a later epoch": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 3}, Peers: simring.Servers(20), Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000}})
			putAll := func(letter string) {
				for i := range 8 {
					w.put(fmt.Sprint("large", i), strings.Repeat(letter, 300<<10))
				}
			}
			putAll("a")
			w.Run(5 * time.Second)
			late := w.Standbys(0)[0]
			before, epoch := headsOf(late), w.Arc(0).Epoch
			pieces, open := 0, false
			w.pass = func(_, to *sim.Host, m wire.Message) bool {
				if to != late.Host {
					return true
				}
				switch m := m.(type) {
				case *wire.Abridged:
					return pieces > 100
				case *wire.Chain:
					return open && len(m.Blocks) == 0 || pieces > 100
				case *wire.CopyPiece:
					pieces++
					return pieces == 1 || pieces > 100
				case *wire.CopyReport:
					return open
				}
				return true
			}
			putAll("b")
			if epochEnds {
				w.voters("k")[5].Leave()
			}
			w.Run(25 * time.Minute)
			require.Equal(t, epochEnds, w.Arc(0).Epoch > epoch)

			open = true
			w.put("k", "v")
			require.True(t, w.RunUntil(5*time.Minute, func() bool { return pieces > 4 }))
			require.Equal(t, before, headsOf(late))
			late.Restart()
			require.False(t, late.Holding(0).Copying)
			require.Equal(t, epoch, late.Holding(0).Epoch)

			pieces = 101
			w.Run(2 * time.Minute)
			require.Equal(t, headsOf(w.coordinator("k")), headsOf(late))
			require.True(t, late.Holding(0).Current)
		})
	}
}
