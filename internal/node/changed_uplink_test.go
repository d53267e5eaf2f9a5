package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestTheRoleLeavesAnUplinkThatHasSlowedWithinTwoMinutes(t *testing.T) {
	t.Parallel()
	w := bySeat(t, func(_ int, peer *simring.PeerConfig) { peer.Link = lineOf(100) })
	w.putEvery(60*time.Millisecond, 5*time.Second)
	slowed := w.coordinator("k")
	slowed.SetLink(lineOf(20))
	for range 2 {
		w.Run(time.Minute)
		w.putEvery(60*time.Millisecond, 5*time.Second)
	}
	require.NotEqual(t, slowed.ID(), w.coordinator("k").ID(), "the slowed voter still coordinates")
}
