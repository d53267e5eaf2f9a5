package transport

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The kernel numbers a peer's socket for UDP and its connections from one range, so ListenBesideSocket can want a connection's port.
func TestAPeerCanListenAtThePortOfItsOwnConnection(t *testing.T) {
	t.Parallel()
	server, err := Internet.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	listenBesideAConnection := func() error {
		conn, err := Internet.Dial(t.Context(), server.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		listener, err := Internet.Listen(fmt.Sprint(":", conn.LocalAddr().(*net.TCPAddr).Port))
		if err != nil {
			return err
		}
		return listener.Close()
	}
	for range 50 { // another program's connection may have the same port
		if err = listenBesideAConnection(); err == nil {
			break
		}
	}
	require.NoError(t, err)
}

func TestAPeerCanListenThoughItsControlListenerHasItsSocketsPort(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FU1", "address already in use") {
		return
	}
	w := newWorld(t)
	home := w.online(w.config(wire.RolePeer, ""))
	control, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", home.socket.conn.(net.Conn).LocalAddr().(*net.UDPAddr).Port))
	require.NoError(t, err)
	defer control.Close()
	_, err = home.ListenBesideSocket()
	require.NoError(t, err)
}
