package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/gateway"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// Only their connections tell the two apart. The original's has been silent since before the refusal, and the retry's is new.
func TestARequestThatIsHeldUpOnItsConnectionDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, "R640", "the original has applied") {
		return
	}
	app, err := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}).Steward.InviteApp(rand.Reader, "small", 100_000)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	value := strings.Repeat("x", 60_000)
	_, err = db.Put(t.Context(), "filler", []byte(value))
	require.NoError(t, err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { _ = serveHTTP(ctx, listener, gateway.New(db, "token"), time.Second) })
	defer server.Wait()
	defer stop()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	ask := func(conn net.Conn, method, rest string) int {
		_, err := fmt.Fprintf(conn, "%s /v1/keys/order HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer token\r\n%s", method, rest)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	order := fmt.Sprintf("Idempotency-Key: order 17\r\nContent-Length: %d\r\n\r\n%s", len(value), value)

	original := dial()
	require.Equal(t, http.StatusNotFound, ask(original, "HEAD", "\r\n"), "set-up")
	require.Equal(t, http.StatusInsufficientStorage, ask(dial(), "PUT", order), "set-up: the resend")
	_, err = db.Delete(t.Context(), "filler")
	require.NoError(t, err)
	ask(original, "PUT", order)
	require.Equal(t, http.StatusNotFound, ask(dial(), "HEAD", "\r\n"), "the original has applied")
	require.Equal(t, http.StatusNoContent, ask(dial(), "PUT", order), "the retry")
}
