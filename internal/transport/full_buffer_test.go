//go:build linux

package transport

import (
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/link"
)

// inOwnNetwork runs a test again in namespaces of its own, after a script, and reports whether this is that run.
// It needs unshare and ip.
func inOwnNetwork(t *testing.T, script string) bool {
	if os.Getenv("RINGCOHORT_TEST_INSIDE") != "" {
		return true
	}
	again := exec.Command("unshare", "--map-root-user", "--net", "--mount", "sh", "-c", "ip link set lo up && "+script+` && exec "$0" -test.run `+t.Name(), os.Args[0])
	again.Env = append(os.Environ(), "RINGCOHORT_TEST_INSIDE=1")
	out, err := again.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return false
}

// No other host answers on its subnet.
func TestHostsThatAreOffDoNotStopTheLoop(t *testing.T) {
	if !inOwnNetwork(t, "ip link add name near type veth peer name far && ip addr add 10.0.0.250/24 dev near && ip link set near up && ip link set far up") {
		return
	}
	conn, err := Internet.ListenPacket(":7400")
	require.NoError(t, err)
	defer conn.Close()
	// A write that waited for the buffer would succeed once the kernel gave up on those hosts.
	for i, end := 0, time.Now().Add(patience); err == nil && time.Now().Before(end); i++ {
		_, err = conn.WriteToUDPAddrPort(make([]byte, link.MaxBytes), netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + i%200)}), 7400))
	}
	require.True(t, errors.Is(err, syscall.ENOBUFS) || errors.Is(err, os.ErrDeadlineExceeded), "a full buffer must lose the packet: %v", err)
}
