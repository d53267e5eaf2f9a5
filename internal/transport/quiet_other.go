//go:build !(linux && (amd64 || arm64))

package transport

import (
	"net"
	"time"
)

func quiet(conn net.Conn, err error) (net.Conn, error) { return conn, err }

func quietPackets(conn *net.UDPConn) (PacketConn, error) { return unstamped{conn}, nil }

type unstamped struct{ *net.UDPConn }

func (unstamped) Waited() time.Duration { return 0 }
