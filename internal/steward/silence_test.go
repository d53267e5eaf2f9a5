package steward_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/transport"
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
