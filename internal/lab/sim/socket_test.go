package sim_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// plug is a host with a socket, which notes who its packets come from.
type plug struct {
	*probe
	socket  *sim.Socket
	senders []netip.AddrPort
	last    time.Duration
}

func newPlug(w *sim.World, config sim.HostConfig) *plug {
	p := &plug{probe: add(w, wire.RolePeer, config)}
	p.socket = p.Process().ListenPacket(sim.ListenPort, func(from netip.AddrPort, _ []byte) {
		p.senders, p.last = append(p.senders, from), p.Elapsed()
	})
	return p
}

// reaches sends a packet, and reports whether it came.
func (p *plug) reaches(w *sim.World, addr netip.AddrPort, other *plug) bool {
	before := len(other.senders)
	p.socket.Send(addr, []byte("hello"))
	w.Run(time.Second)
	return len(other.senders) > before
}

func TestAHoleIsPunchedOnlyThroughRoutersThatKeepTheirPort(t *testing.T) {
	for nat, punched := range map[netmodel.NAT]bool{netmodel.Punchable: true, netmodel.Symmetric: false} {
		w := sim.New(sim.Config{})
		public := newPlug(w, sim.HostConfig{Addr: "public"})
		a, b := newPlug(w, sim.HostConfig{NAT: netmodel.Punchable}), newPlug(w, sim.HostConfig{NAT: nat})
		addr, _ := a.Process().Resolve("public")
		require.Equal(t, public.socket.LocalAddr(), addr)
		require.True(t, a.reaches(w, addr, public) && b.reaches(w, addr, public))
		seenA, seenB := public.senders[0], public.senders[1]
		require.NotEqual(t, a.socket.LocalAddr(), seenA)

		require.False(t, a.reaches(w, seenB, b))
		require.Equal(t, punched, b.reaches(w, seenA, a))
		require.Equal(t, punched, a.reaches(w, seenB, b))
		require.True(t, public.reaches(w, seenB, b))
		w.Run(netmodel.FlowLife)
		require.False(t, public.reaches(w, seenB, b))
	}
}

func TestAMappingOpensAPortToPacketsAndConnections(t *testing.T) {
	w := sim.New(sim.Config{})
	stranger := newPlug(w, sim.HostConfig{NAT: netmodel.Symmetric})
	home := newPlug(w, sim.HostConfig{NAT: netmodel.Mapping})
	var granted netip.AddrPort
	stranger.socket.RequestMapping(time.Minute, func(netip.AddrPort) { t.Error("a router that grants nothing answered") })
	home.socket.RequestMapping(time.Minute, func(public netip.AddrPort) { granted = public })
	w.Run(time.Second)
	require.True(t, stranger.reaches(w, granted, home))
	stranger.send(host.Addr{ID: home.ID(), Dial: granted.String()}, 2)
	w.Run(time.Minute)
	require.Equal(t, []uint64{2}, home.heard)
	require.False(t, stranger.reaches(w, granted, home))
}

func TestPacketsQueueAndOverflowAtBothEnds(t *testing.T) {
	for _, link := range []sim.Link{{RTT: 80 * ms, UpBytesPerSecond: 1.5e6}, {RTT: 80 * ms, DownBytesPerSecond: 1.5e6}} {
		w := sim.New(sim.Config{Link: link})
		a, b := newPlug(w, sim.HostConfig{}), newPlug(w, sim.HostConfig{})
		for range 500 {
			a.socket.Send(b.socket.LocalAddr(), make([]byte, sim.MaxPacketBytes))
		}
		w.Run(time.Second)
		require.InDelta(t, 101, len(b.senders), 1)
		require.InDelta(t, 141*ms, b.last, float64(ms))
		require.EqualValues(t, len(b.senders)*netmodel.MTU, b.Traffic().BytesIn)
	}
}

func TestSomeNetworksCarryNoPackets(t *testing.T) {
	w := sim.New(sim.Config{})
	a, b := newPlug(w, sim.HostConfig{}), newPlug(w, sim.HostConfig{BlocksUDP: true})
	require.False(t, a.reaches(w, b.socket.LocalAddr(), b) || b.reaches(w, a.socket.LocalAddr(), a))
}
