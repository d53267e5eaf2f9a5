package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/overlay"
)

func TestStatusSaysIfBrowsersRefuseThePort(t *testing.T) {
	advice := func(addr string) string {
		return reachable(overlay.Reachability{Public: true, Claimed: addr}, &mappingState{}, true).Advice
	}
	require.Contains(t, advice("192.0.2.1:6667"), "Browsers refuse")
	require.Empty(t, advice("192.0.2.1:7400"))
}
