package peer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestAVoterThatNobodyRelievesKeepsToItsMonthlyTraffic(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "CK1", "the month is spent") {
		return
	}
	const limit = 1_000_000
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		if i == 3 {
			options.MonthlyTraffic = new(uint64(limit))
		}
	}})
	client := connect(t, ring, time.Minute)
	write := func(megabytes int) {
		for i := range 2 * megabytes {
			require.NoError(t, put(t, client, fmt.Sprint("k", i), make([]byte, 500_000)))
		}
	}
	used := func() uint64 { return ring.Running[3].Status().MonthBytes }
	write(2)
	require.Eventually(t, func() bool { return used() >= limit*0.9 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, ring.Stop(3)) // so that it has looked at its count
	require.NoError(t, ring.Restart(3))
	before := used()
	write(4)
	require.Never(t, func() bool { return used() > before+limit }, time.Minute, 10*time.Millisecond, "the month is spent, and the other three can serve")
}
