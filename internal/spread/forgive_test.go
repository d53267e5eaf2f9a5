package spread_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLiarsGainNoLastingPardonFromASpellInWhichAllHelpersFailed(t *testing.T) {
	a := newArc(t)
	for voter := 1; voter < 7; voter++ {
		a.tree.OnSpare(voter, 1e9)
	}
	a.backlog, a.swallows = rtt, 0b1111110
	a.propose(1000)
	a.swallows = 0b110
	a.propose(500)
	lying, honest := 0, 0
	for range 2000 {
		children := a.propose(1)
		lying += min(children[1]+children[2], 1)
		honest += min(children[3]+children[4]+children[5]+children[6], 1)
	}
	t.Logf("of 2,000 proposals, %d went through a liar and %d through an honest helper", lying, honest)
	require.Less(t, lying, 40)
	require.Greater(t, honest, 1900)
	a.expectAllReached()
}
