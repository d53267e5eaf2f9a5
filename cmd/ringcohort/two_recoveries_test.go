package main

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// swapSides stops the first three of seven voters, and starts the other four.
func (t governed) swapSides() {
	require.NoError(t, errors.Join(t.Stop(0), t.Stop(1), t.Stop(2), t.Restart(3), t.Restart(4), t.Restart(5), t.Restart(6)))
}

// Bo signs the first recovery, and never hears that it was completed. Cy knows nothing of it.
func TestAnArcIsNotRecoveredOnBothSidesOfACut(test *testing.T) {
	t := govern(test, 7)
	t.council(t.Ring)
	t.run("put k before --app app.json --timeout 30s")
	require.NoError(t, errors.Join(t.Stop(3), t.Stop(4), t.Stop(5), t.Stop(6)))
	t.run("recover * --steward steward --timeout 2s --via %s", t.Peers[0].Addr)
	t.run("recover order.json --steward bo --timeout 2s --via %s", t.Peers[0].Addr)
	t.run("sign checkpoint.json --steward steward --timeout 10s")
	t.run("put k saved --app app.json --remember off --timeout 30s --via %s", t.Peers[0].Addr)

	t.swapSides()
	far := " --timeout 3s --via " + t.Peers[3].Addr
	t.run("recover * --steward cy --order second.json%s", far)
	t.refused("recover second.json --steward bo --out rival.json"+far, "has halted nobody")
	require.NotContains(t, t.run("status --home %s", t.Peers[3].Home), "halted")

	t.run("recover * --steward bo --order third.json%s", far)
	t.run("recover third.json --steward cy --out rival.json%s", far)
	t.refused("sign rival.json --steward bo"+far, "another recovery of this arc may be serving")

	require.NoError(t, errors.Join(t.Restart(0), t.Restart(1), t.Restart(2)))
	require.Contains(t, t.run("get k --app app.json --remember off --timeout 30s --via %s", t.Peers[0].Addr), "saved")
}

func TestARecoveryNeedsAMajorityOfTheCouncil(test *testing.T) {
	t := govern(test, 7)
	t.run("keygen steward --out bo")
	t.run("checkpoint --council steward,bo --threshold 1 --steward steward --out council.json")
	t.run("sign council.json --steward bo --via %s", t.Peers[0].Addr)
	t.run("put k before --app app.json --timeout 30s")
	require.NoError(t, errors.Join(t.Stop(3), t.Stop(4), t.Stop(5), t.Stop(6)))
	require.Contains(t, t.run("recover * --steward steward --timeout 2s --via %s", t.Peers[0].Addr), "1 more must sign")
	require.Contains(t, t.run("sign checkpoint.json --steward bo --timeout 10s"), "peers confirmed")
	require.Contains(t, t.run("get k --app app.json --remember off --timeout 30s --via %s", t.Peers[0].Addr), "before")
}

// The second draft has all ten voters, so it rules the first out. But most of the first one's voters are out of
// reach by its last signature, and may have begun since.
func TestTheLastSignerLooksAgainForARivalsVoters(test *testing.T) {
	t := govern(test, 10)
	t.council(t.Ring)
	for i := 4; i < 10; i++ {
		require.NoError(t, t.Stop(i))
	}
	via := " --via " + t.Peers[3].Addr
	t.run("recover * --steward steward --timeout 2s%s", via)
	t.run("recover order.json --steward bo --out few.json --timeout 3s%s", via)
	for i := 4; i < 10; i++ {
		require.NoError(t, t.Restart(i))
	}
	require.Contains(t, t.run("recover order.json --steward bo --out all.json --timeout 5s%s", via), "10 of 10 voters survive")

	require.NoError(t, errors.Join(t.Stop(0), t.Stop(1), t.Stop(2)))
	t.refused("sign all.json --steward cy --timeout 4s"+via, "another recovery of this arc may be serving")
	require.NoError(t, t.Restart(0))
	require.Contains(t, t.run("sign all.json --steward cy --timeout 20s%s", via), "peers confirmed")
}
