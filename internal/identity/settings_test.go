package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestNoLaterCheckpointLowersTheSettings(t *testing.T) {
	want := newTrust(t).Charter().Settings
	want.Standbys, want.ArcPeers = want.Standbys+6, want.ArcPeers*4
	standbys := charter(1, func(c *wire.Charter) { c.Settings.Standbys = want.Standbys }, 1, 2)
	width := charter(1, func(c *wire.Charter) { c.Settings.ArcPeers = want.ArcPeers }, 2, 3)
	stale := charter(2, func(c *wire.Charter) { c.Settings.Voters = 1 }, 1, 2)
	for _, order := range [][]*wire.SignedCharter{{standbys, width, stale}, {stale, width, standbys}, {width, stale, standbys}} {
		require.Equal(t, want, adopting(t, order...).Charter().Settings)
	}
}

func TestArcsOfAnyWidthAreNeverBounded(t *testing.T) {
	require.Zero(t, Raise(wire.Settings{}, wire.Settings{ArcPeers: 64}).ArcPeers)
}
