package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/node"
)

// sealedOff runs a test again in namespaces that have no way out, and reports whether this is that run. Its own network
// then stands for the internet. It needs unshare, ip, nft and miniupnpd.
//
// Addresses there are from 11.0.0.0/8, since neither miniupnpd nor a peer takes those kept for examples to be on the internet.
func sealedOff(t *testing.T) bool {
	const inside = "RINGCOHORT_TEST_SEALED_OFF"
	if os.Getenv(inside) == "" {
		t.Parallel()
		again := exec.Command("unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc",
			os.Args[0], "-test.v", "-test.parallel=16", "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), inside+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin")
		out, err := again.CombinedOutput()
		t.Logf("%s", out)
		require.NoError(t, err)
		return false
	}
	addrs, err := net.InterfaceAddrs()
	require.NoError(t, err)
	require.Empty(t, addrs, "this is not a new network")
	outputOf(t, shell("mount -t tmpfs none /run; ip link set lo up; ip addr add 11.0.0.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward"))
	return true
}

func shell(script string) *exec.Cmd { return exec.Command("bash", "-ec", script) }

func outputOf(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s: %s", cmd, out)
	return string(out)
}

// household is a machine at 192.168.77.2, behind a router that is Linux's own NAT at 11.0.N.2.
type household struct {
	terminal
	n          int
	stopRouter func(os.Signal)
}

const householdNetwork = `
ip netns add router$n; ip netns add home$n
ip link add line$n type veth peer name wan netns router$n
ip addr add 11.0.$n.1/24 dev line$n; ip link set line$n up
router="ip -n router$n" home="ip -n home$n"
$router link add lan type veth peer name eth netns home$n
$router addr add 11.0.$n.2/24 dev wan; $router addr add 192.168.77.1/24 dev lan
$router link set lo up; $router link set wan up; $router link set lan up; $router route add default via 11.0.$n.1
$home addr add 192.168.77.2/24 dev eth
$home link set lo up; $home link set eth up; $home route add default via 192.168.77.1`

const routerRules = `echo 1 >/proc/sys/net/ipv4/ip_forward
nft -f - <<RULES
flush ruleset
table inet filter {
  counter heard {}
  chain miniupnpd {}
  chain prerouting_miniupnpd {}
  chain postrouting_miniupnpd {}
  chain count { type filter hook prerouting priority -300; iifname lan ip saddr != 192.168.77.1 counter name heard; }
  chain input { type filter hook input priority 0; iifname wan meta l4proto tcp reject with tcp reset; iifname wan ct state new drop; }
  chain forward { type filter hook forward priority 0; policy drop; jump miniupnpd; iifname lan accept; ct state established,related accept; }
  chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
  chain postrouting { type nat hook postrouting priority 100; jump postrouting_miniupnpd; oifname wan masquerade; }
}
RULES`

// routerSettings keep PCP's leases short, so that a test sees them renewed.
const routerSettings = `ext_ifname=wan
listening_ip=lan
secure_mode=yes
min_lifetime=1
max_lifetime=8
uuid=11111111-2222-3333-4444-555555555555
%s
allow 1024-65535 192.168.77.0/24 1024-65535
`

const (
	onlyUPnP   = "enable_upnp=yes\nenable_natpmp=no"
	allButUPnP = "enable_upnp=no\nenable_natpmp=yes"
)

func newHousehold(t terminal, n int, settings string) household {
	h := household{terminal: t, n: n}
	outputOf(t.T, shell(fmt.Sprint("n=", n, householdNetwork)))
	h.onRouter(routerRules)
	require.NoError(t, os.WriteFile(h.routerFile(".conf"), fmt.Appendf(nil, routerSettings, settings), 0o600))
	h.startRouter()
	return h
}

func (h household) routerFile(ext string) string {
	return filepath.Join(h.dir, fmt.Sprint("router", h.n, ext))
}

func (h *household) startRouter() {
	h.stopRouter = h.spawn("router", exec.Command("miniupnpd", "-d", "-f", h.routerFile(".conf"), "-P", h.routerFile(".pid")))
	require.Eventually(h, func() bool { return strings.Count(h.onRouter("cat /proc/net/udp"), "\n") > 1 }, time.Minute, 50*time.Millisecond)
}

// restartRouter runs a script while miniupnpd is down. If its rules vanish in the middle of a renewal, it never mends them.
func (h *household) restartRouter(script string) {
	h.stopRouter(os.Interrupt)
	h.onRouter(script)
	h.startRouter()
}

// within moves a command to the "router" or the "home".
func (h household) within(machine string, inner *exec.Cmd) *exec.Cmd {
	cmd := exec.Command("ip", append([]string{"netns", "exec", fmt.Sprint(machine, h.n)}, inner.Args...)...)
	cmd.Dir, cmd.Env = inner.Dir, inner.Env
	return cmd
}

func (h household) onRouter(script string) string {
	return outputOf(h.T, h.within("router", shell(script)))
}

// forwards counts the router's rules that let strangers in.
func (h household) forwards() int {
	return strings.Count(h.onRouter("nft list chain inet filter prerouting_miniupnpd"), "dnat")
}

// spawn runs a command on the router or in the home, until the test ends or it is stopped. A failed test shows its output.
func (h household) spawn(machine string, inner *exec.Cmd) (stop func(os.Signal)) {
	cmd, out := h.within(machine, inner), new(strings.Builder)
	cmd.Stdout, cmd.Stderr = out, out
	require.NoError(h, cmd.Start())
	stop = func(signal os.Signal) {
		if cmd.Process.Signal(signal) == nil {
			_ = cmd.Wait()
		}
	}
	h.Cleanup(func() {
		if stop(os.Interrupt); h.Failed() {
			h.Logf("%s:\n%s", inner.Args, out)
		}
	})
	return stop
}

func (h household) startPeer(flags string) (stop func(os.Signal)) {
	return h.spawn("home", h.command(fmt.Sprintf("peer --home home%d %s", h.n, flags)))
}

func (h household) status() string {
	return outputOf(h.T, h.within("home", h.command(fmt.Sprint("status --home home", h.n))))
}

func (h household) awaitStatus(home string, wanted func(node.Status) bool) (status node.Status) {
	h.Helper()
	require.EventuallyWithT(h, func(c *assert.CollectT) {
		out, _ := h.within("home", h.command("status --json --home "+home)).Output()
		status = node.Status{}
		assert.True(c, json.Unmarshal(out, &status) == nil && wanted(status), "%s", out)
	}, 2*time.Minute, 200*time.Millisecond)
	return status
}

func (h household) await(wanted func(node.Reachable) bool) node.Reachable {
	h.Helper()
	return h.awaitStatus(fmt.Sprint("home", h.n), func(s node.Status) bool { return s.SizeEstimate > 0 && wanted(s.Reachable) }).Reachable
}
