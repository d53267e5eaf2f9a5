package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
)

func TestHomesWhoseRoutersOpenAPortOutliveTheOnlyPublicFounder(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: []simring.PeerConfig{{}, {NAT: true}, {NAT: true}, {NAT: true}}, Settings: unsplit})
	require.NoError(t, w.app.Put("k", "saved"))
	for range 3 {
		w.Join(simring.PeerConfig{NAT: true, Router: netmodel.Mapping})
	}
	require.True(t, w.Await(10*time.Minute, func() bool { return len(w.Voters(0)) == 7 }))
	require.NoError(t, w.serves("k", time.Minute))
	w.Peers[0].PowerOff()
	require.NoError(t, w.serves("k", time.Minute))
}

func TestACoordinatorThatLosesItsAddressWhileRunningIsReplaced(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(7), Settings: unsplit})
	require.NoError(t, w.app.Put("k", "saved"))
	w.Run(2 * time.Minute)
	coordinates := func(p *simring.Peer) bool { return p.Node.Status().Arcs[0].Role == node.RoleCoordinator }
	p, began := w.Peers[slices.IndexFunc(w.Peers, coordinates)], w.Elapsed()
	p.Node.Claim("")
	require.True(t, w.Await(time.Minute, func() bool { return !coordinates(p) }))
	t.Logf("after %v", w.Elapsed()-began)
	require.NoError(t, w.serves("k", time.Minute))
}
