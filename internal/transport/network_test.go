package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connected(t *testing.T) (near, far net.Conn) {
	listener, err := Internet.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err = Internet.Dial(context.Background(), listener.Addr().String())
	require.NoError(t, err)
	far, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestAConnectionKeepsTheRulesOfNetConn(t *testing.T) {
	near, far := connected(t)
	require.NoError(t, far.SetReadDeadline(time.Now()))
	_, err := far.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, far.SetReadDeadline(time.Time{}))

	sent := bytes.Repeat([]byte("more than a socket holds"), 1<<20)
	go func() {
		_, _ = near.Write(sent)
		near.Close()
	}()
	got, err := io.ReadAll(far)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got))
	_, err = near.Write(sent)
	require.ErrorIs(t, err, net.ErrClosed)
}

func listening(t *testing.T, addr string) (PacketConn, netip.AddrPort) {
	conn, err := Internet.ListenPacket(addr)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	port := conn.(net.Conn).LocalAddr().(*net.UDPAddr).AddrPort().Port()
	return conn, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
}

func TestADatagramCanBeAnsweredWhereItCameFrom(t *testing.T) {
	server, serverAddr := listening(t, "127.0.0.1:0")
	client, _ := listening(t, "")
	buffer := make([]byte, 16)
	_, err := client.WriteToUDPAddrPort([]byte("ask"), serverAddr)
	require.NoError(t, err)
	n, from, err := server.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	require.Less(t, server.Waited(), patience)
	_, err = server.WriteToUDPAddrPort(buffer[:n], from)
	require.NoError(t, err)
	n, from, err = client.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	require.Equal(t, "ask", string(buffer[:n]))
	require.Equal(t, serverAddr, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))

	for _, unusable := range []netip.AddrPort{{}, netip.MustParseAddrPort("[::1]:9")} {
		_, err = server.WriteToUDPAddrPort(buffer, unusable)
		require.Error(t, err)
	}
}
