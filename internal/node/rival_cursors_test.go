package node_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// Both recoveries have one generation.
func TestAFollowerOfTheLosingRecoveryStartsAgainWithTheWinner(t *testing.T) {
	t.Parallel()
	w, loser, winner, heal := cutInHalves(t)
	for _, s := range []*side{loser, winner} {
		s.steward.publish(s.steward.plan().Revived)
		w.Run(10 * time.Second)
	}
	require.NoError(t, winner.app.Put("{g}saved", "v"))
	for i := range 20 {
		require.NoError(t, loser.app.Put("{g}lost", fmt.Sprint(i)))
	}
	keys, page := map[string]bool{}, client.Changes{}
	follow := func() []string {
		done := false
		loser.app.Client.Changes("g", page.Cursor, 0, true, time.Minute, func(next client.Changes, err error) {
			require.NoError(t, err)
			page, done = next, true
		})
		require.True(t, w.Await(2*time.Minute, func() bool { return done }))
		require.False(t, page.More)
		if page.Reset {
			clear(keys)
		}
		for _, entry := range page.Entries {
			keys[entry.Key] = true
		}
		return slices.Sorted(maps.Keys(keys))
	}
	require.Equal(t, []string{"{g}lost"}, follow())

	heal()
	require.True(t, w.Await(10*time.Minute, func() bool {
		return !slices.ContainsFunc(loser.peers, func(p *simring.Peer) bool { return p.Trust.Charter().Serial < 2 })
	}), "set-up: the sides meet")
	w.Run(2 * time.Minute)
	require.Equal(t, []string{"{g}saved"}, follow())
	follow()
	require.False(t, page.Reset)
}
