package gateway

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// far is a ring that is 200 ms away.
type far struct{ *ringcohort.Client }

func (f far) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	time.Sleep(200 * time.Millisecond)
	return f.Client.Do(ctx, txn)
}

func raw(t *testing.T, c caller, request string, halfClose bool) (status int) {
	conn, err := net.Dial("tcp", c.server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, request)
	require.NoError(t, err)
	if halfClose {
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// An HTTP/1.0 body has no length unless Content-Length gives one. The server sees none of it.
func TestAValueOfUnknownLengthIsNotSavedAsEmpty(t *testing.T) {
	c := serve(t, wholetest.Ring(t))
	for _, rest := range []string{"\r\nnew", "Transfer-Encoding: chunked\r\n\r\n3\r\nnew\r\n0\r\n\r\n"} {
		c.expect(204, "PUT", "/v1/keys/k", "old")
		status := raw(t, c, "PUT /v1/keys/k HTTP/1.0\r\nAuthorization: Bearer secret\r\n"+rest, false)
		got, _ := c.expect(200, "GET", "/v1/keys/k", "")
		assert.Contains(t, []string{"old", "new"}, got, "the PUT was answered %d", status)
	}
}

func TestAClientThatHalfClosesIsServed(t *testing.T) {
	c := serve(t, far{wholetest.Ring(t)})
	assert.Equal(t, 204, raw(t, c, "PUT /v1/keys/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer secret\r\nContent-Length: 1\r\n\r\nv", true))
}
