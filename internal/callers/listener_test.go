package callers

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/transport"
)

func TestListenersShareALimitAndAClosedConnectionFreesItsPlace(t *testing.T) {
	limits, admitted := On(transport.Machine{Files: 16, MemoryBytes: 1 << 30}), make(chan net.Conn)
	listen := func() (dial func() net.Conn) {
		all, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { all.Close() })
		listener := limits.Listen(all, func(io.Reader) []byte { return []byte("no") })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				admitted <- conn
			}
		}()
		return func() net.Conn {
			conn, err := net.Dial("tcp", all.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			return conn
		}
	}
	dialOne, dialOther := listen(), listen()
	dialOne()
	dialOne()
	first, second := <-admitted, <-admitted
	defer second.Close()
	for range 3 * mostRefusing {
		refusal, err := io.ReadAll(dialOther())
		require.NoError(t, err)
		require.Equal(t, "no", string(refusal))
	}
	require.NoError(t, first.Close())
	dialOther()
	require.NoError(t, (<-admitted).Close())
}
