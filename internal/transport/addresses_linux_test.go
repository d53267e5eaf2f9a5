package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReplyLeavesFromTheAddressThatWasWrittenTo(t *testing.T) {
	t.Parallel()
	server, err := Internet.ListenPacket("[::]:0")
	require.NoError(t, err)
	defer server.Close()
	client, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetDeadline(time.Now().Add(patience)))
	for _, ip := range []string{"127.0.0.2", "127.0.0.3"} {
		second, packet := netip.AddrPortFrom(netip.MustParseAddr(ip), server.(net.Conn).LocalAddr().(*net.UDPAddr).AddrPort().Port()), []byte{1}
		_, err = client.WriteToUDPAddrPort(packet, second)
		require.NoError(t, err)
		_, from, err := server.ReadFromUDPAddrPort(packet)
		require.NoError(t, err)
		_, err = server.WriteToUDPAddrPort(packet, unmapped(from))
		require.NoError(t, err)
		_, from, err = client.ReadFromUDPAddrPort(packet)
		require.NoError(t, err)
		require.Equal(t, second, from)
	}
}

// setHosts replaces the hosts file of the test's own namespace.
func setHosts(t *testing.T, lines string) {
	file := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(file, []byte(lines), 0o600))
	require.NoError(t, syscall.Mount(file, "/etc/hosts", "", syscall.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount("/etc/hosts", syscall.MNT_DETACH)) })
}

func TestAMachineWithoutIPv4TakesANamesIPv6Address(t *testing.T) {
	if inOwnNetwork(t, "ip addr add 2001:db8::1/128 dev lo") {
		setHosts(t, "192.0.2.1 far.test\n2001:db8::1 far.test\n::1 near.test\n127.0.0.1 near.test\n")
		require.Equal(t, "[2001:db8::1]:7400", lookUp(context.Background(), "far.test:7400").String())
		require.Equal(t, "127.0.0.1:7400", lookUp(context.Background(), "near.test:7400").String())
	}
}

func TestANameThatIsDialledAgainIsLookedUpAgain(t *testing.T) {
	if !inOwnNetwork(t, "true") {
		return
	}
	e := newWorld(t).peer()
	known := newNames(e.Loop)
	for _, ip := range []string{"127.0.0.2", "127.0.0.30"} {
		setHosts(t, ip+" peer.test\n")
		require.Eventually(t, func() (found bool) {
			e.Call(func() { found = known.resolve("peer.test:7400").Addr().String() == ip })
			return found
		}, patience, 50*time.Millisecond)
	}
}
