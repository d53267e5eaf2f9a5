package steward_test

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// blipNetwork loses what each peer sends in the 300 ms after its first packet, as a busy peer or a blip on Wi-Fi would.
type blipNetwork struct{ transport.PacketNetwork }

func (n blipNetwork) ListenPacket(addr string) (transport.PacketConn, error) {
	conn, err := n.PacketNetwork.ListenPacket(addr)
	return &blipConn{PacketConn: conn, first: map[netip.AddrPort]time.Time{}}, err
}

type blipConn struct {
	transport.PacketConn
	first map[netip.AddrPort]time.Time
}

func (c *blipConn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := c.PacketConn.ReadFromUDPAddrPort(into)
		first, known := c.first[from]
		if err == nil && !known {
			c.first[from] = time.Now()
		}
		if err != nil || !known || time.Since(first) > 300*time.Millisecond {
			return n, from, err
		}
	}
}

func TestAStewardWaitsOutABriefSilence(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{})
	s := ring.Steward
	for range 8 { // so that the chain takes more than one packet
		draft, _, err := s.DraftCheckpoint(t.Context(), steward.Access{}, steward.Changes{})
		require.NoError(t, err)
		_, err = s.SignCheckpoint(draft)
		require.NoError(t, err)
		_, err = s.Publish(t.Context(), steward.Access{})
		require.NoError(t, err)
	}
	began := time.Now()
	err := s.Refresh(t.Context(), steward.Access{Patience: 30 * time.Second, Network: blipNetwork{transport.Internet}})
	require.NoError(t, err, "gave up after %v of its 30 s", time.Since(began))
}

func TestAStewardDoesNotWaitForPeersThatRefuseHer(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{})
	for i := range ring.Peers {
		require.NoError(t, ring.Stop(i))
	}
	require.ErrorIs(t, ring.Steward.Refresh(t.Context(), steward.Access{Patience: time.Hour}), steward.ErrNoRing)
}

// lateNetwork connects to some addresses only once it is opened.
type lateNetwork struct {
	transport.Network
	late   []string
	opened context.Context
}

func slowToReach(t *testing.T, peers ...steward.Member) lateNetwork {
	opened, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	t.Cleanup(cancel)
	n := lateNetwork{Network: transport.TCP, opened: opened}
	for _, p := range peers {
		n.late = append(n.late, p.Addr)
	}
	return n
}

func (n lateNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if slices.Contains(n.late, addr) {
		select {
		case <-n.opened.Done():
		case <-ctx.Done():
		}
	}
	return n.Network.Dial(ctx, addr)
}

func TestAStewardDoesNotGoByOnePeerWhileMostAreSilent(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{})
	network := slowToReach(t, ring.Peers[1:]...)
	require.NoError(t, ring.Steward.Refresh(t.Context(), steward.Access{Patience: time.Minute, Network: network}))
	require.Error(t, network.opened.Err(), "it did not wait for them")
}

func TestAVoterThatIsSlowToAnswerIsNotCountedAsDown(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	access := steward.Access{Patience: time.Minute, Network: slowToReach(t, ring.Peers[3])}
	_, _, err := ring.Steward.DraftCheckpoint(t.Context(), access, steward.Changes{Revoke: []wire.Key{ring.Peers[0].ID}})
	require.NoError(t, err)
}
