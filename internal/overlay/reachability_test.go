package overlay_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// newHome makes a peer that claims an address, behind a router that has not opened it.
func (w *world) newHome() *peer {
	p := w.newPeer(false)
	p.Host = w.Add(sim.HostConfig{Grant: &wire.Grant{Card: p.card}, Addr: fmt.Sprintf("home%d.test:7400", len(w.peers)), NAT: netmodel.Mapping})
	w.sort()
	return p
}

func (w *world) joinHome() *peer {
	door := w.any(true).addr()
	p := w.newHome()
	p.join = []string{door}
	p.start()
	return p
}

func (p *peer) openPort(lease time.Duration) {
	p.Process().RequestMapping(lease, func(netip.AddrPort) {})
}

func (w *world) publicPeers() []*peer {
	return slices.DeleteFunc(w.running(), func(p *peer) bool { return !p.Public() })
}

// steadily runs the world, and fails if any peer becomes public or ceases to be.
func (w *world) steadily(d time.Duration) {
	w.t.Helper()
	before := w.publicPeers()
	for end := w.Elapsed() + d; w.Elapsed() < end; {
		w.Run(250 * time.Millisecond)
		require.True(w.t, slices.Equal(before, w.publicPeers()), "%d public peers became %d at %v", len(before), len(w.publicPeers()), w.Elapsed())
	}
}

func (w *world) requireKnownAt(p *peer, addr string) {
	w.t.Helper()
	for _, other := range w.running() {
		require.Equal(w.t, addr, other.Overlay.Addr(p.ID()).Direct().Dial, "as %v knows it", other.Host)
		require.False(w.t, other.Down(p.ID()), "as %v knows it", other.Host)
	}
}

func TestAnAddressIsPublishedOnlyWhileOthersCanDialIt(t *testing.T) {
	t.Parallel()
	w := found(t, 16)
	home := w.joinHome()
	w.steadily(time.Minute)
	w.requireKnownAt(home, "")
	require.Equal(t, host.Blocked, home.Reachability().Last.Outcome)

	home.openPort(5 * time.Minute)
	w.Run(2 * time.Minute)
	w.requireKnownAt(home, home.addr())

	w.Run(15 * time.Minute)
	w.requireKnownAt(home, "")
	home.start()
	require.False(t, home.Public(), "the verdict outlasts a restart")
	w.Run(3 * time.Minute)
	w.requireKnownAt(home, "")
}

func TestANewcomerIsPublicWithinASecondOrTwo(t *testing.T) {
	t.Parallel()
	w := found(t, 16)
	p := w.join(true, w.any(true).addr())
	require.False(t, p.Public())
	w.Run(2 * time.Second)
	require.True(t, p.Public())
}

func TestAFounderWhoseAddressIsDeadGivesItUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Seed: 1 + *seedOffset, Link: homeLink}, 0)
	for range 3 {
		w.newPeer(true)
	}
	home, founding := w.newHome(), &wire.Founding{}
	for _, p := range w.peers {
		founding.Founders = append(founding.Founders, wire.Founder{Card: p.card, Addr: p.addr()})
	}
	for _, p := range w.peers {
		overlay.Seed(p.Disk(), p.ID(), founding)
		p.start()
	}
	require.Len(t, w.publicPeers(), 4)
	w.Run(2 * time.Minute)
	w.requireKnownAt(home, "")
	require.Len(t, w.publicPeers(), 3)
}

func TestAClaimToAnothersAddressIsTakenBack(t *testing.T) {
	t.Parallel()
	w := found(t, 16)
	public := w.publicPeers()
	p := public[0]
	p.Claim(public[1].addr())
	w.Run(15 * time.Second)
	require.Equal(t, host.Elsewhere, p.Reachability().Last.Outcome)
	w.requireKnownAt(p, "")
	p.Claim(p.addr())
	w.Run(15 * time.Second)
	w.requireKnownAt(p, p.addr())
}

func TestAWholeRingsRestartCostsNoPublicPeer(t *testing.T) {
	t.Parallel()
	w := found(t, 8)
	first := w.join(true, w.any(true).addr())
	w.Run(time.Minute)
	public := len(w.publicPeers())
	for _, p := range w.peers {
		p.PowerOff()
	}
	first.start()
	require.True(t, first.Public())
	w.steadily(20 * time.Minute)
	for _, p := range w.peers {
		p.start()
	}
	require.Len(t, w.publicPeers(), public)
	w.steadily(2 * time.Minute)
}

func TestTheOnlyPublicPeerIsPublicAgainAfterLosingItsDisk(t *testing.T) {
	t.Parallel()
	w := found(t, 8)
	public := w.publicPeers()
	for _, p := range public {
		p.Kill()
	}
	public[0].Disk().Wipe()
	public[0].start()
	w.Run(30 * time.Second)
	w.requireKnownAt(public[0], public[0].addr())
}

func TestLyingHelpersMoveNobody(t *testing.T) {
	t.Parallel()
	for _, lie := range []host.DialOutcome{host.Blocked, host.Untestable} {
		w := found(t, 16)
		for _, liar := range w.publicPeers()[:3] {
			liar.LieToAskers(&lie)
		}
		w.Run(time.Minute)
		home := w.newHome()
		home.join = []string{w.publicPeers()[3].addr()}
		home.start()
		w.steadily(time.Hour)
		require.False(t, home.Public())
	}
}

func TestAPeerThatIsCutOffWithLiarsStaysPublic(t *testing.T) {
	t.Parallel()
	w := found(t, 16)
	public := w.publicPeers()
	side := []*sim.Host{public[0].Host}
	for _, liar := range public[1:4] {
		liar.LieToAskers(new(host.Blocked))
		side = append(side, liar.Host)
	}
	heal := w.Partition(side...)
	w.steadily(45 * time.Minute)
	heal()
	w.steadily(11 * time.Minute)
	require.Equal(t, host.Reached, public[0].Reachability().Last.Outcome)
}

func TestARingOfMappedHomesOutlastsRoutersThatStartLate(t *testing.T) {
	t.Parallel()
	w := found(t, 8)
	public := w.publicPeers()
	heal := w.Cut(func(_, _ *sim.Host) bool { return true })
	for _, p := range public {
		p.start()
		p.Claim("")
	}
	w.Run(3 * time.Minute)
	heal()
	for _, p := range public {
		p.Claim(p.addr())
	}
	w.Run(time.Minute)
	require.Len(t, w.publicPeers(), len(public))
}
