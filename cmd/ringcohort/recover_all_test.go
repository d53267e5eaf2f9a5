package main

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (t terminal) awaitOut(arcs int) {
	require.Eventually(t, func() bool {
		out, _ := t.command("health --steward steward --timeout 3s").Output()
		return strings.Contains(string(out), fmt.Sprintf(" %d out, 0 silent", arcs))
	}, time.Minute, 200*time.Millisecond)
}

func TestAllArcsThatAreOutShareOneOrderAndOneCheckpoint(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Peers: 5, Voters: 5, Depth: new(uint8(5))})
	t := terminal{test, ring.Dir}
	t.council(ring)
	for i := range 8 {
		t.run("put key%d value%[1]d --app app.json --timeout 30s", i)
	}
	require.Contains(t, t.run("recover --all --steward steward"), "no arc needs recovering")
	require.NoError(t, ring.Stop(2))
	require.NoError(t, ring.Stop(3))
	t.awaitOut(32)
	t.refused("recover --all --accept-loss --steward steward", "one arc at a time")
	t.refused("recover --steward steward", "or --all")
	require.Equal(t, 32, strings.Count(t.run("recover --all --steward steward --timeout 3s"), "order to halt"))
	t.refused("recover order.json --accept-loss --steward bo", "one arc at a time")
	require.Contains(t, t.run("recover order.json --steward bo --timeout 3s"), "1 more must sign")
	require.Equal(t, 32, strings.Count(t.run("sign checkpoint.json --steward cy"), "every saved write is kept"))
	for i := range 8 {
		require.Equal(t, fmt.Sprint("value", i), strings.TrimSpace(t.run("get key%d --app app.json --timeout 30s", i)))
		t.run("put key%d new --app app.json --timeout 30s", i)
	}
	t.awaitOut(0)
}

// votersLeft counts, for each founding cohort, the voters outside a set of the ring's peers.
func votersLeft(ring *peertest.Ring, gone uint) (left []int) {
	for _, cohort := range ring.Founding.Cohorts {
		left = append(left, len(slices.DeleteFunc(slices.Clone(cohort.Voters), func(m wire.Member) bool {
			for i, p := range ring.Peers {
				if p.ID == m.ID {
					return gone>>i&1 == 1
				}
			}
			return false
		})))
	}
	return left
}

func TestRecoveringAllHaltsNobodyInAnArcWithTooFewSurvivors(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Peers: 7, Voters: 5, Depth: new(uint8(1))})
	t := terminal{test, ring.Dir}
	t.awaitOut(0)
	gone := uint(0)
	for ; !slices.Equal(votersLeft(ring, gone), []int{3, 2}); gone++ {
		require.Less(t, bits.Len(gone), 8)
	}
	for i := range ring.Peers {
		if gone>>i&1 == 1 {
			require.NoError(t, ring.Stop(i))
		}
	}
	t.awaitOut(2)
	halted := func() (warnings string) {
		for i, p := range ring.Running {
			if gone>>i&1 == 0 {
				warnings += fmt.Sprint(slices.DeleteFunc(p.Status().Warnings, func(w string) bool { return !strings.Contains(w, "halted") }))
			}
		}
		return warnings
	}
	t.refused("recover --all --dry-run --steward steward --timeout 3s", "arc 0* can be recovered: 3 of 5 voters survive\narc 1* is left out: 2 of 5 voters survive")
	require.NotContains(t, halted(), "halted")
	t.refused("recover --all --steward steward --timeout 3s", "peers confirmed it")
	require.NotContains(t, halted(), "1*")
	t.awaitOut(1)
}

func TestAnArcThatLosesASurvivorInMidRecoveryHoldsUpNoOther(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Peers: 7, Voters: 5, Depth: new(uint8(1))})
	t := terminal{test, ring.Dir}
	t.council(ring)
	gone, last := uint(0), 0
	for try := 0; !slices.Equal(votersLeft(ring, gone), []int{3, 3}) || !slices.Equal(votersLeft(ring, gone|1<<last), []int{3, 2}); try++ {
		gone, last = uint(try/7), try%7
		require.Less(t, bits.Len(gone), 8)
	}
	for i := range ring.Peers {
		if gone>>i&1 == 1 {
			require.NoError(t, ring.Stop(i))
		}
	}
	t.awaitOut(2)
	t.run("recover --all --steward steward --timeout 3s")
	require.Contains(t, t.run("recover order.json --steward bo --timeout 3s"), "1 more must sign")
	require.NoError(t, ring.Stop(last))
	t.refused("sign checkpoint.json --steward steward --timeout 3s", "of arc 1* still stand")

	t.refused("recover order.json --steward bo --timeout 3s --out second.json", "1 arcs are left out")
	require.Contains(t, t.run("sign second.json --steward steward"), "every saved write is kept")
	t.awaitOut(1)
}
