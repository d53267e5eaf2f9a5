package node_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// splitAt has some peers go by narrower arcs, until one has split. No checkpoint can lower that setting, so this edits what
// each has merged from its checkpoints. It must have one, since the charter itself is shared. The next one undoes the edit.
func (w *world) splitAt(arcPeers uint16, peers []*simring.Peer, within time.Duration, hasSplit func() bool) {
	w.t.Helper()
	require.True(w.t, w.Await(within, func() bool {
		for _, p := range peers {
			if charter := p.Trust.Charter(); charter.Serial > 0 {
				charter.Settings.ArcPeers = arcPeers
			}
		}
		return hasSplit()
	}), "set-up: the arc splits")
}
