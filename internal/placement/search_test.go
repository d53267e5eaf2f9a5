package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
)

// The overlay runs 256 searches at most, and calls any further region known. Here each peer votes in all 32 arcs.
func TestStarvedArcsShareTheirSearches(t *testing.T) {
	r := newRing(t, 1, 12, 5)
	p := r.peers[0]
	p.explored = map[ring.Position]bool{}
	for r.estimate = 500; r.estimate < 505; r.estimate++ {
		r.Run(idleTick + time.Second)
	}
	require.Greater(t, len(p.explored), len(r.arcs), "set-up: it searches")
	require.Less(t, len(p.explored), 128)
}
