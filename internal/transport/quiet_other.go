//go:build !(linux && (amd64 || arm64))

package transport

import "net"

func quiet(conn net.Conn, err error) (net.Conn, error) { return conn, err }

func quietPackets(conn *net.UDPConn) (PacketConn, error) { return conn, nil }
