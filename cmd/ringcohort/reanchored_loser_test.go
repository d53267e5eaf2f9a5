package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
)

// Four voters of seven are recovered, and one of them dies. Bo writes it off, and recovers the other three. His checkpoint has the higher number, so his side wins.
func TestReanchoringDoesNotUnseatARecoveryThatServes(test *testing.T) {
	t := governFromLastSeat(test, 7)
	t.run("keygen steward --out bo")
	t.run("checkpoint --council steward,bo --threshold 1 --steward steward --out council.json")
	t.run("sign council.json --steward bo --via %s", t.Peers[0].Addr)
	t.run("put k before --app app.json --timeout 30s")
	const app = " --app app.json --remember off --timeout 30s --via "
	loser, winner := t.Peers[4].Addr, t.Peers[1].Addr
	t.only(0, 4, 5, 6)
	t.run("recover * --steward steward --accept-loss --timeout 2s --via %s", loser)
	t.run("put k lost%s%s", app, loser)
	t.only(1, 2, 3)
	t.writeOff("bo --via "+winner, 0)
	t.run("recover * --steward bo --accept-loss --timeout 2s --via %s", winner)
	t.run("put k saved%s%s", app, winner)
	t.run("checkpoint --steward bo")
	require.NoError(t, errors.Join(t.Restart(4), t.Restart(5), t.Restart(6)))
	t.awaitCheckpoint(103)

	t.refused("checkpoint --reanchor --accept-loss --steward steward --via "+loser, "no earlier checkpoint leads")

	// While the winner is silent, every signer must accept the loss.
	require.NoError(t, errors.Join(t.Stop(1), t.Stop(2), t.Stop(3)))
	s, err := steward.Open(filepath.Join(t.dir, "steward"))
	require.NoError(t, err)
	draft, _, err := s.DraftCheckpoint(t.Context(), steward.Access{Via: []string{loser}, Patience: time.Second}, steward.Changes{Reanchor: true, AcceptLoss: true})
	require.NoError(t, err)
	require.NoError(t, jsonfile.Write(filepath.Join(t.dir, "again.json"), draft, jsonfile.Public))
	t.refused("sign again.json --reanchor --steward bo", "all that it has saved would be lost")

	// It is back before the checkpoint is published.
	_, err = s.SignCheckpoint(draft)
	require.NoError(t, err)
	require.NoError(t, errors.Join(t.Restart(1), t.Restart(2), t.Restart(3)))
	t.run("put k later%s%s", app, winner)
	t.refused("publish --steward steward --via "+loser, "would unseat another recovery")
	require.Equal(t, "later", strings.TrimSpace(t.run("get k%s%s", app, loser)))
}

// One voter misses a handoff. So its recovery has a lower epoch than that of the others, whose holders are then lost.
func TestARecoveryIsAnchoredAgainAfterARivalOfAHigherEpochIsLost(test *testing.T) {
	test.Parallel()
	if openbug.Fails(test, "K1", "checkpoint --reanchor --accept-loss") {
		return
	}
	ring := peertest.Start(test, peertest.Config{Peers: 8, Voters: 8, Depth: new(uint8(0)), LastSeatFirst: true})
	t := governed{terminal{test, ring.Dir}, ring}
	t.eitherOfTwo()
	t.run("put k before --app app.json --timeout 30s")
	kept, lost := t.Peers[0].Addr, t.Peers[1].Addr
	require.NoError(t, t.Stop(0))
	t.run("leave --home %s", t.Peers[7].Home)
	t.only(1, 2, 3, 4)
	t.run("recover * --steward steward --accept-loss --timeout 2s --via %s", lost)
	t.only(0)
	t.writeOff("bo --via "+kept, 1, 2, 3, 4, 5, 6, 7)
	t.run("recover * --steward bo --accept-loss --timeout 2s --via %s", kept)
	t.run("put k saved --app app.json --remember off --timeout 30s --via %s", kept)
	t.try("publish --steward steward --timeout 2s --via %s", kept)
	t.run("checkpoint --reanchor --accept-loss --steward bo --timeout 2s --via %s", kept)
	require.Contains(t, t.run("get k --app app.json --remember off --timeout 30s --via %s", kept), "saved")
}
