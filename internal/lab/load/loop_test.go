package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTimeInWhichTheLoopCouldNotRunCountsAsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, stall := range []time.Duration{0, 3 * time.Second} {
			loop := &Loop{Zero: time.Now()}
			var stop func() time.Duration
			loop.Run(func() { stop = loop.watchStalls(time.Second) })
			time.Sleep(2 * time.Second)
			loop.Run(func() { loop.Zero = loop.Zero.Add(-stall) })
			time.Sleep(2 * time.Second)
			loop.Run(func() { require.Equal(t, stall, stop()) })
		}
	})
}
