package peer_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// Scripts loop over the warnings of `status --json`.
func TestAStatusWithNoWarningsHasAnEmptyListOfThem(t *testing.T) {
	r := peertest.Start(t, peertest.Config{Peers: 4})
	var text []byte
	require.Eventually(t, func() bool {
		status := r.Running[0].Status()
		text, _ = json.Marshal(status)
		return len(status.Warnings) == 0
	}, time.Minute, 100*time.Millisecond)
	require.Contains(t, string(text), `"warnings":[]`)
}
