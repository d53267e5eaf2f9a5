package transport

import (
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// reclaiming gives sockets as iOS leaves them after a suspension.
type reclaiming struct{ PacketNetwork }

type reclaimed struct{ PacketConn }

func (n reclaiming) ListenPacket(addr string) (PacketConn, error) {
	conn, err := n.PacketNetwork.ListenPacket(addr)
	return reclaimed{conn}, err
}

func (reclaimed) ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error) {
	return 0, netip.AddrPort{}, syscall.ENOTCONN
}

func TestAClientWhoseSocketIsTakenBackNeitherSpinsNorStops(t *testing.T) {
	w := newWorld(t)
	config := w.config(wire.RoleApp, "")
	config.Network = reclaiming{Internet}
	began := time.Now()
	app, peer := w.start(config), w.peer()
	app.insist(peer.at(), peer)
	require.Less(t, float64(app.Stats().Dropped), 1000*(1+time.Since(began).Seconds()))
}
