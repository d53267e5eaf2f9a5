package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestACopyAt80KbitIsNeverGivenUpAndEnds(t *testing.T) {
	const values, valueBytes = 30, 100_000
	home := sim.Link{RTT: 80 * time.Millisecond, Loss: 0.01, UpBytesPerSecond: 10e6 / 8}
	slow := home
	slow.UpBytesPerSecond, slow.DownBytesPerSecond = 80e3/8, 80e3/8
	for name, links := range map[string]struct{ holders, newcomer sim.Link }{"newcomer": {home, slow}, "holders": {slow, home}} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, 1, slices.Repeat([]simring.PeerConfig{{Link: home}}, voters))
			for i := range values {
				require.NoError(t, s.app.Put(fmt.Sprint("large", i), string(make([]byte, valueBytes))))
			}
			s.Run(10 * time.Second)
			for _, p := range s.Peers {
				p.SetLink(links.holders)
			}
			p, began := s.Join(simring.PeerConfig{Link: links.newcomer}), s.Elapsed()
			require.True(t, s.Await(5*time.Minute, func() bool { return p.Holding(0) != nil }))
			for !slices.Contains(slices.Concat(s.Voters(0), s.Standbys(0)), p) {
				s.Run(10 * time.Second)
				require.NotNil(t, p.Holding(0), "given up after %v", s.Elapsed()-began)
				require.Less(t, s.Elapsed()-began, 30*time.Minute)
			}
			t.Logf("it took %v and %d bytes", s.Elapsed()-began, p.Node.Status().HandoffBytesIn)
			require.Less(t, p.Node.Status().HandoffBytesIn, uint64(values*valueBytes+10e6))
		})
	}
}
