package gateway

import (
	"bufio"
	"context"
	"io"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
)

// fixed has one huge value, and a watch that gives it at version 8. Its arc is out for everything else.
type fixed struct{ store }

func (fixed) Get(context.Context, string) (ringcohort.Result, error) {
	return ringcohort.Result{Found: true, Kind: ringcohort.KindValue, Value: make([]byte, 64<<20)}, nil
}

func (fixed) Do(context.Context, ringcohort.Txn) (ringcohort.Reply, error) {
	return ringcohort.Reply{}, ringcohort.ErrUnavailable
}

func (fixed) Watch(context.Context, string) iter.Seq2[ringcohort.Result, error] {
	return func(yield func(ringcohort.Result, error) bool) {
		time.Sleep(300 * time.Millisecond) // longer than a caller may stall
		yield(ringcohort.Result{Found: true, Kind: ringcohort.KindValue, Version: 8}, nil)
	}
}

func TestAStalledCallerIsLetGo(t *testing.T) {
	const token = "Authorization: Bearer secret\r\n"
	for name, request := range map[string]string{
		"in sending a value": "PUT /v1/keys/k HTTP/1.1\r\nHost: h\r\n" + token + "Content-Length: 10\r\n\r\n",
		"with no token":      "PUT /v1/keys/k HTTP/1.1\r\nHost: h\r\nContent-Length: 10\r\n\r\n",
		"on the status page": "GET /status HTTP/1.1\r\nHost: h\r\nContent-Length: 10\r\n\r\n",
		"in reading a value": "GET /v1/keys/k HTTP/1.1\r\nHost: h\r\n" + token + "\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			g, closed := newGateway(fixed{}, "secret"), make(chan struct{})
			g.stallWait = 100 * time.Millisecond
			server := httptest.NewUnstartedServer(g)
			server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
				if state == http.StateClosed {
					close(closed)
				}
			}
			server.Start()
			defer server.Close()
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			defer conn.Close()
			_, err = io.WriteString(conn, request)
			require.NoError(t, err)
			select {
			case <-closed:
			case <-time.After(30 * time.Second):
				t.Fatal("the connection is still held")
			}
		})
	}
}

func TestAResumedWatchWaitsOutAnOutageAndPassesAProxy(t *testing.T) {
	g := newGateway(fixed{}, "secret")
	g.stallWait = 200 * time.Millisecond
	c := caller{t, httptest.NewServer(g)}
	defer c.server.Close()
	c.expect(503, "GET", "/v1/watch/rate", "")
	stream := c.open("GET", "/v1/watch/rate", "", "Last-Event-ID", "7")
	defer stream.Body.Close()
	require.Equal(t, 200, stream.StatusCode)
	require.Equal(t, "no", stream.Header.Get("X-Accel-Buffering"))
	for lines := bufio.NewScanner(stream.Body); lines.Text() != "id: 8"; {
		require.True(t, lines.Scan(), "the stream ended without the change")
	}
}
