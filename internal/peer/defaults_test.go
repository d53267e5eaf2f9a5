package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The target is 4 TB on 40,000 peers, of which 55% are home servers. Keys and seals add about a tenth.
func TestDefaultCapacitiesHoldTheTarget(t *testing.T) {
	const peers, servers, uniqueBytes = 40_000, 22_000, 4.4e12
	require.Positive(t, placement.FirstReach(wire.NarrowSettings, placement.Depth(peers, wire.NarrowSettings), phoneCapacityBytes, uniqueBytes, peers), "a phone has room for a narrow arc")
	for _, settings := range []wire.Settings{wire.NarrowSettings, wire.DefaultSettings} {
		offers := servers * placement.FirstReach(settings, placement.Depth(peers, settings), maxDefaultCapacityBytes, uniqueBytes, peers)
		require.Greater(t, offers, 2*float64(settings.Voters+settings.Standbys), "servers alone offer each arc twice the places that it has")
	}
}
