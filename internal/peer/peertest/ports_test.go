package peertest

import (
	"net"
	"net/netip"
	"testing"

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
