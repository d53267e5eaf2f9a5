package peertest

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARingsPortsAreNeverGivenToOthers(t *testing.T) {
	r := Start(t, Config{Peers: 4})
	for i, p := range r.Peers {
		require.NoError(t, r.Stop(i))
		port := int(netip.MustParseAddrPort(p.Addr).Port())
		require.Less(t, port, firstPort+blocks*blockSize, "the kernel may give it to an outgoing connection")
		_, err := net.Listen("tcp", loopback(port-(port-firstPort)%blockSize))
		require.Error(t, err, "another test may claim its block")
	}
}

func TestAPeerRestartsThoughItsSocketsOutliveItForAMoment(t *testing.T) {
	r := Start(t, Config{Peers: 4})
	require.NoError(t, r.Stop(0))
	listener, err := net.Listen("tcp", r.Peers[0].Addr)
	require.NoError(t, err)
	socket, err := net.ListenPacket("udp", r.Peers[0].Addr)
	require.NoError(t, err)
	time.AfterFunc(300*time.Millisecond, func() { listener.Close() })
	time.AfterFunc(600*time.Millisecond, func() { socket.Close() })
	require.NoError(t, r.Restart(0))
}
