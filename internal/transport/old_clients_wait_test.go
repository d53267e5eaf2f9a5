package transport_test

import (
	"encoding/hex"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/transport"
)

func TestAnOldClientWaitsForItsTurn(t *testing.T) {
	app := peertest.Start(t, peertest.Config{Peers: 1, Voters: 1, Depth: new(uint8(0))}).App
	saved, err := os.ReadFile("testdata/old_requests.txt")
	require.NoError(t, err)
	request, err := hex.DecodeString(strings.Fields(string(saved))[0])
	require.NoError(t, err)

	var otherEnded atomic.Bool
	otherBegan := make(chan struct{})
	go transport.InOldClientsTurn(t.Context(), func() []byte {
		close(otherBegan)
		time.Sleep(500 * time.Millisecond)
		otherEnded.Store(true)
		return nil
	})
	<-otherBegan
	askAsOldClient(t, app, request)
	require.True(t, otherEnded.Load(), "it was answered during another's turn")
}
