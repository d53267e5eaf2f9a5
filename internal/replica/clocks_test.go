package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestClocksSpreadFurtherOnlyWhileNoneAreCertified(t *testing.T) {
	lateAfterTenTerms := func(certified uint64, rest time.Duration) time.Duration {
		var w clockwatch
		for term := range uint64(10) {
			for step := range uint64(2) {
				w.saw(&wire.Block{Round: wire.Round{Term: term, Step: 1 + step}, Fast: 1})
			}
			w.endTerm(wire.Round{Term: term, Step: certified}, 0)
		}
		return time.Duration(suitClocks(0, nil, 3, w.recentFailures(rest)).Fast) * time.Millisecond
	}
	require.Equal(t, time.Second, lateAfterTenTerms(1, 0), "coordinators keep dying")
	require.Equal(t, 256*time.Second, lateAfterTenTerms(0, 0), "proposals keep coming too late")
	require.Zero(t, lateAfterTenTerms(0, time.Hour))
}
