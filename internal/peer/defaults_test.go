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
	settings := wire.DefaultSettings
	require.Positive(t, placement.FirstReach(settings, phoneCapacityBytes, uniqueBytes, peers), "a phone has room for an arc")
	offers := servers * placement.FirstReach(settings, maxDefaultCapacityBytes, uniqueBytes, peers)
	require.Greater(t, offers, 2*float64(settings.Voters+settings.Standbys), "servers alone offer each arc twice the places that it has")
}
