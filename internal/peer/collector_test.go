package peer

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPeerThatCollectsOftenGathersMoreGarbage(t *testing.T) {
	const mib = 1 << 20
	require.Equal(t, 100, gcPercent(20*mib, 20*mib, math.MaxInt64, 5*time.Second), "a usual peer")
	require.Equal(t, 200, gcPercent(32*mib, 32*mib, math.MaxInt64, time.Second/2), "a second's garbage")
	require.Equal(t, 400, gcPercent(32*mib, 32*mib, math.MaxInt64, 0), "never over 128 MiB")
	require.Equal(t, 100, gcPercent(32*mib, 32*mib, 200*mib, 0), "a small machine")
}
