package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// tunnel is a path of 10 ms each way, which silently drops datagrams of over so many bytes. TCP works on it.
type tunnel struct {
	PacketNetwork
	fits int
}

func (n tunnel) ListenPacket(addr string) (PacketConn, error) {
	conn, err := n.PacketNetwork.ListenPacket(addr)
	return tunnelSocket{conn, n.fits}, err
}

type tunnelSocket struct {
	PacketConn
	fits int
}

func (s tunnelSocket) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	if len(data) <= s.fits {
		data := bytes.Clone(data)
		time.AfterFunc(10*time.Millisecond, func() { _, _ = s.PacketConn.WriteToUDPAddrPort(data, to) })
	}
	return len(data), nil
}

// Peers that share an arc send each other small messages all the time. A proposal of 2 kB among them must arrive too, if need be over TCP.
func TestAPathThatLosesOnlyFullPacketsCarriesPeersMessages(t *testing.T) {
	for _, fits := range []int{1500, 972} { // the second is what an MTU of 1,000 leaves
		t.Run(fmt.Sprint(fits), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			start := func() *end {
				for {
					config := w.peerConfig()
					config.Network = tunnel{Internet, fits}
					if e := w.start(config); e.socket != nil {
						return e
					}
				}
			}
			a, b := start(), start()
			noise := make([]byte, 1000)
			_, _ = rand.Read(noise)
			large, small := &wire.Refusal{Detail: hex.EncodeToString(noise)}, &wire.Refusal{}
			arrived := map[bool]int{}
			for i := range 1500 {
				a.Post(func() { a.Send(b.at(), small) })
				b.Post(func() { b.Send(a.at(), small) })
				if i%100 == 50 {
					a.Post(func() { a.Send(b.at(), large) })
				}
				for time.Sleep(20 * time.Millisecond); len(b.got) > 0; {
					arrived[(<-b.got).message.(*wire.Refusal).Detail != ""]++
				}
			}
			require.GreaterOrEqual(t, arrived[true], 10, "of 15 messages of 2 kB in 30 s; %d of 1,500 small ones arrived", arrived[false])
		})
	}
}
