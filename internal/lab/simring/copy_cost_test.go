package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestCopiesRaiseTheWriteP99ByATenthAtMost(t *testing.T) {
	t.Parallel()
	requireCheapCopies(t, wire.Settings{Voters: 7, Standbys: 7, ArcPeers: 1000})
}

func TestCopiesForEmptySeatsRaiseTheWriteP99ByATenthAtMost(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "RV2", "with no copy it was") {
		return
	}
	requireCheapCopies(t, unsplit)
}

// requireCheapCopies has seven founders serve two newcomers.
func requireCheapCopies(t *testing.T, settings wire.Settings) {
	home := simring.PeerConfig{Link: homeLink(50)}
	w := newHonestRing(t, simring.Config{Peers: slices.Repeat([]simring.PeerConfig{home}, 7), Settings: settings, DeclaredBytes: 1e9})
	p99 := func() time.Duration {
		w.Run(10 * time.Second)
		waits := make([]time.Duration, 100)
		for i := range waits {
			began := w.Elapsed()
			require.NoError(t, w.app.Put("k", "v"), "set-up")
			waits[i] = w.Elapsed() - began
		}
		slices.Sort(waits)
		return waits[98]
	}
	calm := p99()
	newcomer := w.Join(home)
	w.Join(home)
	copying := p99()
	require.True(t, newcomer.Holding(0).Copying, "set-up")
	require.LessOrEqual(t, copying, calm*11/10, "with no copy it was %v", calm)
}

func TestAnArcThatHasLostEveryStandbySoonHasOneAgain(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{
		Peers:    slices.Repeat([]simring.PeerConfig{{Link: homeLink(50)}}, 24),
		Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 1000}, DeclaredBytes: 300e6,
	})
	require.NoError(t, w.app.Put("k", "v"), "set-up")
	lost := w.Standbys(0)
	for _, p := range lost {
		p.PowerOff()
	}
	// They are waited for for three minutes, and the lines then need one.
	for end := w.Elapsed() + 6*time.Minute; !slices.ContainsFunc(w.Standbys(0), (*simring.Peer).Up); w.Run(10 * time.Second) {
		require.NoError(t, w.app.Put("k", "v"), "set-up")
		require.Less(t, w.Elapsed(), end, "it has no standby")
	}
}
