package steward_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/transport"
)

// x1Network loses what each peer sends in the 300 ms after its first packet, as a busy peer or a blip on Wi-Fi would.
type x1Network struct{ transport.PacketNetwork }

func (n x1Network) ListenPacket(addr string) (transport.PacketConn, error) {
	conn, err := n.PacketNetwork.ListenPacket(addr)
	return &x1Conn{PacketConn: conn, first: map[netip.AddrPort]time.Time{}}, err
}

type x1Conn struct {
	transport.PacketConn
	first map[netip.AddrPort]time.Time
}

func (c *x1Conn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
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

func TestX1AStewardWaitsOutABriefSilence(t *testing.T) {
	if openbug.MayFail(t, "X1") {
		return
	}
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
	err := s.Refresh(t.Context(), steward.Access{Patience: 30 * time.Second, Network: x1Network{transport.Internet}})
	require.NoError(t, err, "gave up after %v of its 30 s", time.Since(began))
}
