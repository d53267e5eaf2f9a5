package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestCaptureOddsMatchTheModelOfSeats(t *testing.T) {
	for voters, modelled := range map[uint8]float64{7: 1, 13: 0.913, 19: 0.139, 25: 0.0094, 31: 0.00053} {
		settings := wire.Settings{Voters: voters, ArcPeers: 16}
		require.InEpsilon(t, modelled, CaptureOdds(settings, 40_000, 0.02), 0.2, "%d voters", voters)
		require.Zero(t, CaptureOdds(settings, 40_000, 0))
		require.Equal(t, 1.0, CaptureOdds(settings, 40_000, 1))
	}
}
