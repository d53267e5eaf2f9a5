package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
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
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Nothing tells a request that was held up from a retry, so its resend must not be told that the write has failed.
func TestAResendThatFindsNoRoomIsToldThatItsOriginalMayYetApply(t *testing.T) {
	t.Parallel()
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
	ask := func(conn net.Conn, method, rest string) (status int, problem txnjson.Problem) {
		_, err := fmt.Fprintf(conn, "%s /v1/keys/order HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer token\r\n%s", method, rest)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method})
		require.NoError(t, err)
		if response.StatusCode >= http.StatusInternalServerError {
			require.NoError(t, json.NewDecoder(response.Body).Decode(&problem))
		}
		require.NoError(t, response.Body.Close())
		return response.StatusCode, problem
	}
	anonymous := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(value), value)
	order, original := "Idempotency-Key: order 17\r\n"+anonymous, dial()

	status, problem := ask(dial(), "PUT", order)
	require.Equal(t, http.StatusGatewayTimeout, status)
	require.EqualValues(t, "outcome_unknown", problem.Code)
	require.EqualValues(t, "full", problem.Reason)
	status, problem = ask(dial(), "PUT", anonymous)
	require.Equal(t, http.StatusInsufficientStorage, status, "a write with no id has no other sending")
	require.Empty(t, problem.Reason)

	_, err = db.Put(t.Context(), "order", []byte(value), ringcohort.RequestID("order 17"))
	require.ErrorIs(t, err, ringcohort.ErrOutcomeUnknown)
	require.NotErrorIs(t, err, ringcohort.ErrFull)
	failure, _ := errors.AsType[*ringcohort.Error](err)
	require.False(t, failure.Retryable(), "a loop of retries would spin")
	_, err = db.Put(t.Context(), "order", []byte(value), ringcohort.RequestID("order 18"), ringcohort.FirstSending())
	require.ErrorIs(t, err, ringcohort.ErrFull)

	_, err = db.Delete(t.Context(), "filler")
	require.NoError(t, err)
	status, _ = ask(original, "PUT", order)
	require.Equal(t, http.StatusNoContent, status, "the original")
	saved, err := db.Get(t.Context(), "order")
	require.NoError(t, err)
	status, _ = ask(dial(), "PUT", order)
	require.Equal(t, http.StatusNoContent, status, "the retry")
	again, err := db.Get(t.Context(), "order")
	require.NoError(t, err)
	require.Equal(t, saved.Version, again.Version, "it applied twice")
}
