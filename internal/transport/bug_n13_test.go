//go:build linux

package transport

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The test runs itself again in a network namespace of its own, on a subnet where no other host answers.
// It needs unshare and ip.
func TestN13HostsThatAreOffDoNotStopTheLoop(t *testing.T) {
	if openbug.MayFail(t, "N13") {
		return
	}
	if os.Getenv("N13_INSIDE") == "" {
		const subnet = `ip link set lo up && ip link add name near type veth peer name far && ip addr add 10.0.0.250/24 dev near &&
			ip link set near up && ip link set far up && exec "$0" -test.run TestN13`
		again := exec.Command("unshare", "--map-root-user", "--net", "sh", "-c", subnet, os.Args[0])
		again.Env = append(os.Environ(), "N13_INSIDE=1")
		out, err := again.CombinedOutput()
		require.NoError(t, err, "%s", out)
		return
	}
	w := newWorld(t)
	peer := w.online(w.config(wire.RolePeer, ":7400"))
	for i := range 30 {
		peer.tell(host.Addr{ID: identity.Ed25519.Signer(identity.NewSeed()).Key(), Dial: fmt.Sprintf("10.0.0.%d:7400", 1+i)}, 1)
	}
	var longest time.Duration
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		began := time.Now()
		peer.Call(func() {})
		longest = max(longest, time.Since(began))
	}
	require.Less(t, longest, time.Second, "the loop's longest stop")
}
