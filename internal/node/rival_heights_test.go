package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Rivals start far apart, so the winner may never reach the loser's heights, or never have had them.
func TestTheLosersClientsAndHoldersFollowWhicheverRecoveryStartsHigher(t *testing.T) {
	t.Parallel()
	for _, swapped := range []bool{false, true} {
		w, loser, winner, heal := cutInHalves(t)
		if swapped {
			loser, winner = winner, loser
		}
		for _, s := range []*side{loser, winner} {
			s.steward.publish(s.steward.plan().Revived)
			w.Run(10 * time.Second)
			require.NoError(t, s.app.Put("k", "v"))
		}
		winner.grow(t, w)
		winner.anchor(t)
		winner.amend(t, func(c *wire.Charter) { c.Serial = 10 })
		heal()
		require.True(t, w.Await(10*time.Minute, func() bool {
			return !slices.ContainsFunc(loser.peers, func(p *simring.Peer) bool { return !warns(p, "two histories") })
		}))
		for range 3 {
			require.NoError(t, loser.app.Put("k", "late"))
			w.Run(time.Hour)
		}
	}
}
