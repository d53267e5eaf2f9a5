package main

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStoppingGatewayKeepsItsPortAndAnswersALongRequest(t *testing.T) {
	t.Parallel()
	var ports heldPorts
	defer ports.release()
	listener, err := ports.listen(":0")
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	slow, done := func(http.ResponseWriter, *http.Request) { stop(); time.Sleep(1500 * time.Millisecond) }, make(chan error, 1)
	go func() { done <- serveHTTP(ctx, listener, http.HandlerFunc(slow), time.Millisecond) }()

	response, err := http.Post("http://"+listener.Addr().String()+"/?timeout=5m", "", nil)
	require.NoError(t, err)
	response.Body.Close()
	require.NoError(t, <-done)
	_, err = listenOn(listener.Addr().String())
	require.Error(t, err, "a successor could start before the client has closed")
}

func TestRedisClientsAreAnsweredBeforeTheyResendUnlessATimeoutIsGiven(t *testing.T) {
	for line, want := range map[string]time.Duration{"gateway": 2500 * time.Millisecond, "gateway --timeout 5s": 5 * time.Second} {
		commands, parsed, err := parseKeyCommand(line)
		require.NoError(t, err)
		require.Equal(t, want, commands.Gateway.redisTimeout(parsed), line)
	}
}
