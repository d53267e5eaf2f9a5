package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyLocalNetworkHoldsSmallBlocksBack(t *testing.T) {
	after := func(least, usual time.Duration) *window {
		w := new(window)
		w.certified(least * time.Millisecond)
		for range 100 {
			w.certified(usual * time.Millisecond)
		}
		return w
	}
	require.Equal(t, 1, after(2, 14).blocks(4, true, false))
	require.Equal(t, 4, after(2, 14).blocks(4, true, true), "a large block")
	require.Equal(t, 4, after(2, 5).blocks(4, true, false), "an idle network")
	require.Equal(t, 4, after(100, 112).blocks(4, false, false), "homes")
}
