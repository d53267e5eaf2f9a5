package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (e *end) dialBack(helper *end, claimed string) host.DialBack {
	answers := make(chan host.DialBack, 1)
	e.Post(func() { e.DialBack(helper.at(), claimed, func(answer host.DialBack) { answers <- answer }) })
	return next(e.tb, answers)
}

func (w *world) countingHelper() (*end, *cuttable) {
	config, network := w.peerConfig(), &cuttable{Network: TCP}
	config.Network = network
	return w.start(config), network
}

func TestADialBackReachesOnlyAnAddressWhereTheAskerListens(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	asker, helper, other := w.peer(), w.peer(), w.peer()
	require.Equal(t, host.DialBack{Outcome: host.Reached, Helper: helper.at(), Seen: "127.0.0.1"}, asker.dialBack(helper, asker.Addr()))
	require.Equal(t, host.Blocked, asker.dialBack(helper, other.Addr()).Outcome)
	other.Close()
	require.Equal(t, host.Unanswered, asker.dialBack(other, asker.Addr()).Outcome)
	for _, e := range []*end{asker, helper} {
		require.Zero(t, e.Stats().Links)
		require.Empty(t, e.down, "a dial-back is no link, so its end is no news")
	}
}

func TestAHelperDialsNoOtherHostThanTheAskers(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	helper, network := w.countingHelper()
	bystander := w.start(w.config(wire.RolePeer, "127.0.0.2:0"))
	for _, claimed := range []string{bystander.Addr(), "", "127.0.0.1", "127.0.0.1:99999"} {
		require.Equal(t, host.Elsewhere, w.peer().dialBack(helper, claimed).Outcome, claimed)
	}
	require.Zero(t, network.dials.Load())
}

func TestAPeersSecondAddressIsNotHeldAgainstIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	asker := w.start(w.config(wire.RolePeer, ":0"))
	_, port, _ := net.SplitHostPort(asker.Addr())
	require.Equal(t, host.Untestable, asker.dialBack(w.peer(), "127.0.0.2:"+port).Outcome)
	outside := netip.MustParseAddr("192.0.2.1")
	require.False(t, asker.hasOtherAddress("127.0.0.2:"+port, outside, outside), "no other machine can dial loopback")
}

func TestOnlyPeersAreHelpedAndNotWithoutEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	helper, network := w.countingHelper()
	asker, app := w.peer(), w.start(w.config(wire.RoleApp, ""))
	require.Equal(t, host.Unanswered, app.dialBack(helper, asker.Addr()).Outcome)
	require.Zero(t, network.dials.Load())
	for range 10 * dialBackBurst {
		require.Contains(t, []host.DialOutcome{host.Reached, host.Unanswered}, asker.dialBack(helper, asker.Addr()).Outcome)
	}
	require.LessOrEqual(t, network.dials.Load(), dialBackBurst+int64(helper.Elapsed()/handshakeTimeout))
	another := w.peer()
	require.Equal(t, host.Reached, another.dialBack(helper, another.Addr()).Outcome)
}

func TestNoAddressOfAMachineOrAPrivateNetworkIsOnTheInternet(t *testing.T) {
	t.Parallel()
	for _, ip := range []string{"127.0.0.1", "10.1.2.3", "172.17.0.1", "192.168.1.2", "100.64.0.1", "169.254.1.1", "192.0.2.1", "240.0.0.1", "0.0.0.0", "[::1]", "[2001:db8::1]"} {
		require.True(t, Private(context.Background(), ip+":7400"), ip)
	}
	require.False(t, Private(context.Background(), "11.0.0.1:7400"), "this only reads the address")
}
