//go:build !(linux && (amd64 || arm64))

package transport

import (
	"net"
	"net/netip"
	"time"
)

func quiet(conn net.Conn, err error) (net.Conn, error) { return conn, err }

func quietPackets(conn *net.UDPConn, _ bool) (PacketConn, error) { return unstamped{conn}, nil }

type unstamped struct{ *net.UDPConn }

func (s unstamped) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	return writeBriefly(s.UDPConn, data, to)
}

func (unstamped) Waited() time.Duration { return 0 }
