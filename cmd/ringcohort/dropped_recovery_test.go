package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/steward"
)

// completeRecovery leaves in checkpoint.json a recovery from the one voter that lacks the newest write. It never reached
// the ring, and two of the lost voters have come back since.
func completeRecovery(t governed) governed {
	t.run("put k old --app app.json --timeout 30s")
	require.NoError(t, t.Stop(0))
	t.run("put k new --app app.json --timeout 60s")
	require.NoError(t, errors.Join(t.Stop(1), t.Stop(2), t.Stop(3), t.Restart(0)))
	t.writeOff("steward", 3)
	s, err := steward.Open(filepath.Join(t.dir, "steward"))
	require.NoError(t, err)
	access := steward.Access{Patience: 3 * time.Second}
	order, err := s.DraftOrder(t.Context(), access, ring.Arc{})
	require.NoError(t, err)
	_, err = s.SignOrder(order)
	require.NoError(t, err)
	draft, err := s.DraftRevival(t.Context(), access, order, true)
	require.NoError(t, err)
	_, err = s.SignCheckpointInto(t.Context(), draft, filepath.Join(t.dir, "checkpoint.json"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(t.Restart(1), t.Restart(2)))
	return t
}

func TestADroppedRecoveryIsNotPublishedFromItsFile(test *testing.T) {
	t := completeRecovery(governFromLastSeat(test, 4))
	sign := "sign checkpoint.json --accept-loss --steward steward --timeout 4s --via " + t.Peers[0].Addr
	t.refused(sign, "has dropped it")
	t.refused(sign, "has dropped it")
	t.run("recover * --steward steward --timeout 3s --via %s", t.Peers[0].Addr)
	require.Contains(t, t.run("get k --app app.json --remember off --timeout 30s"), "new")
}

func TestANewDraftDoesNotReplaceAnUnfinishedRecovery(test *testing.T) {
	t := governFromLastSeat(test, 4)
	t.council(t.Ring)
	t.devices("phone")
	t.writes("app.json")
	require.NoError(t, errors.Join(t.Stop(2), t.Stop(3)))
	t.run("recover * --steward steward --timeout 2s")
	t.run("recover order.json --steward bo --timeout 3s")
	t.refused("revoke phone.json --steward bo --timeout 2s", "unfinished recovery of arc *")
	t.run("sign checkpoint.json --steward steward")
	t.writes("app.json")
}

func TestANewDraftDoesNotReplaceAnUnfinishedAcceptanceOfAnOutage(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.devices("phone")
	t.run("checkpoint --accept-outage --steward steward")
	t.refused("revoke phone.json --steward steward", "accepts an outage")
	t.refused("revoke phone.json --steward bo", "another steward's unfinished checkpoint")
	require.Contains(t, t.run("sign checkpoint.json --steward bo"), "lets voters that wait")
	t.run("revoke phone.json --steward steward")
}

func TestNoOrderCarriesAnUnpublishedRecovery(test *testing.T) {
	t := completeRecovery(governFromLastSeat(test, 4))
	t.refused("recover 1* --steward steward --timeout 4s", "has dropped it")
}

// The steward reaches only a peer that has no part in the arc, and would pass the recovery on.
func TestALossyRecoveryIsNotHandedOnWhileItsArcIsSilent(test *testing.T) {
	t := governFromLastSeat(test, 4)
	bystander := fmt.Sprint("127.0.0.1:", freePorts(1))
	t.run("invite peer --steward steward --out bystander --advertise %s", bystander)
	completeRecovery(t).only()
	t.start("peer --home bystander", "peer started")
	t.refused("publish --steward steward --timeout 3s --via "+bystander, "has dropped it")
	require.LessOrEqual(t, t.status("bystander").Checkpoint, uint64(1))
}
