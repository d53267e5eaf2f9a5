package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/steward"
)

func (t governed) writeOff(steward string, peers ...int) string {
	t.Helper()
	return t.run("write-off * --timeout 2s --steward %s%s", steward, t.homes(peers...))
}

// oneLeft has an arc in which k is "old", and only the first of four voters runs.
func oneLeft(t governed) governed {
	t.run("put k old --app app.json --timeout 30s")
	require.NoError(t, errors.Join(t.Stop(1), t.Stop(2), t.Stop(3)))
	return t
}

// saveBehindACut has the other three come back and make k "new", where nobody knows that one was written off.
func (t governed) saveBehindACut() {
	require.NoError(t, errors.Join(t.Stop(0), t.Restart(1), t.Restart(2), t.Restart(3)))
	t.run("put k new --app app.json --timeout 60s")
}

// To the steward, voters behind a cut look like stopped ones.
func TestAcceptLossDoesNotReplaceASuperMajorityThatMayStillRun(test *testing.T) {
	t := oneLeft(governFromLastSeat(test, 4))
	said, ok := t.try("recover * --steward steward --timeout 2s --accept-loss")
	require.False(t, ok, said)
	require.Contains(t, said, "ringcohort write-off '*' KEY --steward DIR")
	require.NotContains(t, said, t.Peers[0].ID.String())
	for _, missing := range t.Peers[1:] {
		require.Contains(t, said, missing.ID.String())
	}

	require.NoError(t, errors.Join(t.Restart(1), t.Restart(2)))
	t.run("put k new --app app.json --timeout 60s") // which needs the first, so it was not halted
}

func TestOnlyMissingVotersOfAnArcThatIsOutAreWrittenOff(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.writes("app.json")
	require.NoError(t, t.Stop(3))
	t.writes("app.json")
	t.refused("write-off * --steward bo"+t.homes(3), "needs no recovery")
	require.NoError(t, errors.Join(t.Stop(1), t.Stop(2)))
	t.refused("write-off * app.json --timeout 2s --steward bo", "no seat in arc *")
	t.refused("write-off * --timeout 2s --steward bo"+t.homes(3, 0), "answers, so it is not missing")

	t.writeOff("bo", 3)
	t.refused("revoke app.json --timeout 2s --steward bo", "shares its draft with nothing else")
	t.refused(fmt.Sprint("sign checkpoint.json --accept-outage --steward cy --timeout 200ms --via 127.0.0.1:", freePorts(1)), "the ring does not answer")
	require.NoError(t, t.Restart(3))
	t.refused("sign checkpoint.json --accept-outage --timeout 3s --steward cy", "answers, so it is not missing")
}

func TestEverySignerChecksOfflineThatNoSuperMajorityIsLeftFree(test *testing.T) {
	t := governFromLastSeat(test, 7)
	t.council(t.Ring)
	t.run("put k old --app app.json --timeout 30s")
	for i := 2; i < 7; i++ {
		require.NoError(t, t.Stop(i))
	}
	t.run("recover * --steward steward --timeout 2s")
	t.refused("recover order.json --steward bo --timeout 2s --accept-loss", "5 voters of arc * are missing")
	t.writeOff("bo", 5, 6)
	require.Contains(t, t.run("sign checkpoint.json --steward cy --timeout 2s"), "2 peers have stored it")
	t.run("recover order.json --steward bo --timeout 2s --accept-loss")

	draft, err := jsonfile.Read[steward.Draft](filepath.Join(t.dir, "checkpoint.json"))
	require.NoError(t, err)
	draft.Earlier, draft.Revival.Lost.Checkpoints = draft.Earlier[:len(draft.Earlier)-1], nil
	draft.Checkpoint.Charter.Revoked, draft.Checkpoint.Endorsements = nil, nil
	require.NoError(t, jsonfile.Write(filepath.Join(t.dir, "unfenced.json"), draft, jsonfile.Public))
	t.refused(fmt.Sprint("sign unfenced.json --steward steward --accept-loss --via 127.0.0.1:", freePorts(1)), "5 voters of arc * are missing")

	t.run("sign checkpoint.json --steward steward --accept-loss --timeout 3s")
	require.Contains(t, t.run("get k --app app.json --timeout 30s"), "old")
}

// The three could start behind a cut, and hear only that they need not wait.
func TestNoSuperMajorityIsReplacedWhileItMayHearThatItsOutageWasAccepted(test *testing.T) {
	t := governFromLastSeat(test, 4)
	said := t.run("checkpoint --accept-outage --steward steward")
	oneLeft(t).writeOff("steward", 3)
	t.refused("recover * --accept-loss --steward steward --timeout 2s", "were told not to wait")
	require.NotContains(t, t.run("status --home %s", t.Peers[0].Home), "halted")
	require.Contains(t, said, "saved writes are lost")
}

// A write-off cannot be undone, and its voters may be back before the wait is over.
func TestARecoveryThatMustWaitAsksForNoWriteOff(test *testing.T) {
	t := governFromLastSeat(test, 4)
	t.run("checkpoint --accept-outage --steward steward")
	said, ok := oneLeft(t).try("recover * --accept-loss --steward steward --timeout 2s")
	require.False(t, ok, said)
	require.NotContains(t, said, "write-off")
	require.Contains(t, said, "were told not to wait")
}
