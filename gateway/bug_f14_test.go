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
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// bugF14Far is a ring that is 200 ms away.
type bugF14Far struct{ *ringcohort.Client }

func (f bugF14Far) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	time.Sleep(200 * time.Millisecond)
	return f.Client.Do(ctx, txn)
}

func bugF14Raw(t *testing.T, c caller, request string, halfClose bool) (status int) {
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
func TestBugF14AValueOfUnknownLengthIsNotSavedAsEmpty(t *testing.T) {
	if openbug.MayFail(t, "F14") {
		return
	}
	c := serve(t, wholetest.Ring(t))
	for _, rest := range []string{"\r\nnew", "Transfer-Encoding: chunked\r\n\r\n3\r\nnew\r\n0\r\n\r\n"} {
		c.expect(204, "PUT", "/v1/keys/k", "old")
		status := bugF14Raw(t, c, "PUT /v1/keys/k HTTP/1.0\r\nAuthorization: Bearer secret\r\n"+rest, false)
		got, _ := c.expect(200, "GET", "/v1/keys/k", "")
		assert.Contains(t, []string{"old", "new"}, got, "the PUT was answered %d", status)
	}
}

func TestBugF14AClientThatHalfClosesIsServed(t *testing.T) {
	if openbug.MayFail(t, "F14") {
		return
	}
	c := serve(t, bugF14Far{wholetest.Ring(t)})
	assert.Equal(t, 204, bugF14Raw(t, c, "PUT /v1/keys/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer secret\r\nContent-Length: 1\r\n\r\nv", true))
}
