package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// A holder sends a piece every 13 s.
func TestNewcomersTakeTurnsAtThrottledHolders(t *testing.T) {
	t.Parallel()
	throttled, settings := simring.PeerConfig{UploadBytesPerSecond: 20_000}, unsplit
	settings.Voters, settings.Standbys = 7, 0
	for seed := range uint64(4) {
		w := newHonestRing(t, simring.Config{
			World: sim.Config{Seed: 5400 + seed, Link: sim.Link{RTT: 20 * time.Millisecond}},
			Peers: slices.Repeat([]simring.PeerConfig{throttled}, 7), Settings: settings, DeclaredBytes: 7.5e6,
		})
		require.NoError(t, w.app.Put("k", "saved"))
		w.Run(time.Minute)
		var newcomers []*simring.Peer
		for _, p := range w.Peers[5:] {
			p.Kill()
		}
		for range 2 {
			w.Run(time.Second)
			newcomers = append(newcomers, w.Join(throttled))
		}
		require.True(t, w.Await(time.Minute, func() bool {
			return !slices.ContainsFunc(newcomers, func(p *simring.Peer) bool { return p.Holding(0) == nil || p.Holding(0).CopiedBytes == 0 })
		}), "seed %d", seed)
	}
}
