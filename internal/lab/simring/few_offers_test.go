package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One peer in eight has room for the arc, and half of those only dial out. The rest are phones with no room for it.
// Holders die slowly, and there are always more than 19 live peers that offer the arc.
func TestWillingPeersAreFoundAmongManyThatAreNot(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(300)
	for i := range peers {
		if peers[i].NAT = i%16 != 0; i%8 != 0 {
			peers[i].Metered, peers[i].Reach = true, 1e-12
		}
	}
	w := newHonestRing(t, simring.Config{Peers: peers, Settings: unsplit})
	w.Run(time.Minute)
	for _, p := range w.Standbys(0) {
		p.Kill()
	}
	w.Run(4 * time.Minute)
	for range 9 {
		live := slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return !p.Up() })
		live[len(live)-1].Kill()
		w.Run(4 * time.Minute)
	}
	up, _ := w.census(0)
	idle := slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return !p.Up() || p.Index()%8 != 0 || p.Holding(0) != nil })
	t.Logf("%d voters are running, there are %d standbys, and %d willing peers have no place", up, len(w.Standbys(0)), len(idle))
	require.Equal(t, 19, up, "a dead voter is replaced while a peer offers its arc")
}

// Besides the voters, only a newcomer at the far side of the ring offers the arc.
func TestAWillingPeerIsFoundThoughItIsNoVotersNeighbour(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(200), Settings: unsplit})
	voters := w.Voters(0)
	for _, p := range w.Peers {
		if !slices.Contains(voters, p) {
			p.Process().After(0, func() { p.Node.SetMetered(true) })
		}
	}
	far := w.admit(simring.PeerConfig{}, func(at ring.Position) bool { return at < 1<<58 })
	far.Restart()
	w.Run(3 * time.Minute)
	require.EqualValues(t, 1, far.Node.Status().Reach, "set-up: it offers the arc")
	voters[5].Kill()
	w.Run(4 * time.Minute)
	require.True(t, slices.Contains(w.Voters(0), far), "a dead voter is replaced while a peer offers its arc")
}

// The same, but no voter dies, and the coordinator tells the others of nobody.
func TestEachVoterFindsAFarWillingPeerToStandBy(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(200), Settings: unsplit})
	voters := w.Voters(0)
	for _, p := range w.Peers {
		if !slices.Contains(voters, p) {
			p.Process().After(0, func() { p.Node.SetMetered(true) })
		}
	}
	coordinator := w.Coordinator(0)
	w.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		_, hint := m.(*wire.Doubts)
		return !hint || from.ID() != coordinator.ID()
	})
	far := w.admit(simring.PeerConfig{}, func(at ring.Position) bool { return at < 1<<58 })
	far.Restart()
	require.True(t, w.Await(4*time.Minute, func() bool { return slices.Contains(w.Standbys(0), far) }))
}

// Fewer than f + 1 voters accept connections. A peer that does joins at the far side of the ring, between two searches.
func TestASearchThatFindsAPeerLateIsNoChurn(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(200)
	for i := range peers {
		peers[i].NAT = i%4 != 0
	}
	w := newHonestRing(t, simring.Config{Peers: peers, Settings: unsplit})
	voters := w.Voters(0)
	leaver := voters[slices.IndexFunc(voters, func(p *simring.Peer) bool { return !peers[p.Index()].NAT })]
	for _, p := range w.Peers {
		if !peers[p.Index()].NAT && !slices.Contains(voters, p) {
			p.Process().After(0, func() { p.Node.SetMetered(true) })
		}
	}
	w.Run(time.Minute)
	leaver.Kill()
	w.Run(5 * time.Minute)
	far := w.admit(simring.PeerConfig{}, func(at ring.Position) bool { return at < 1<<58 })
	far.Restart()
	w.Run(time.Minute)
	settled := w.Voters(0)
	require.NotContains(t, indices(settled), far.Index(), "set-up: no voter knows of it yet")
	w.Run(12 * time.Minute)
	require.Equal(t, indices(settled), indices(w.Voters(0)))
	require.Contains(t, indices(w.Standbys(0)), far.Index())
}

func indices(peers []*simring.Peer) (list []int) {
	for _, p := range peers {
		list = append(list, p.Index())
	}
	return list
}
