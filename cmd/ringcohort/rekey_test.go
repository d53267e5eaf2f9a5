package main

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestALeakedKeyIsReplacedAndTheDataKept(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{})
	t := terminal{test, ring.Dir}
	t.run("put old before --app app.json --timeout 30s")
	t.run("device --app app.json --out phone.json")
	t.refused("rekey --app phone.json --out new.json", "a device's file")
	require.Contains(t, t.run("rekey --app app.json --out new.json"), "revoke "+ring.App.Grant.Card.Key.String())
	t.refused("admit new.request.json --steward steward", "--replace-key")
	t.run("admit new.request.json --steward steward --replace-key")
	t.run("accept new.card.json --app new.json")
	t.run("put new after --app new.json --timeout 30s")
	for _, old := range []string{"app.json", "phone.json"} {
		require.Equal(t, "after\n", t.run("get new --timeout 30s --app %s", old))
		require.Contains(t, t.run("export --timeout 30s --app %s", old), "exported 2 keys")
	}

	t.run("revoke %s --steward steward", ring.App.Grant.Card.Key)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(ring.Running, func(p *peer.Peer) bool { return p.Status().Checkpoint == 0 })
	}, time.Minute, 50*time.Millisecond)
	for _, leaked := range []string{"app.json", "phone.json"} {
		t.refused("delete old --remember off --timeout 1s --app "+leaked, "ringcohort:")
	}
	t.run("device --app new.json --out phone2.json")
	require.Equal(t, "before\n", t.run("get old --app phone2.json --timeout 30s"))
	require.Equal(t, "after\n", t.run("get new --app phone2.json --timeout 30s"))

	t.run("put later secret --app phone2.json --timeout 30s")
	require.Equal(t, "secret\n", t.run("get later --app new.json --timeout 30s"))
	t.editApp("new.json", "old-secrets.json", func(app *client.App) { app.Sealing = app.Sealing[:1] })
	t.refused("get later --app old-secrets.json --timeout 30s", "generation 2")
	t.refused("export --app old-secrets.json --timeout 30s", "a newer app file")
}

func (t terminal) editApp(from, to string, edit func(*client.App)) {
	app, err := client.LoadApp(filepath.Join(t.dir, from))
	require.NoError(t, err)
	edit(app)
	require.NoError(t, app.Save(filepath.Join(t.dir, to)))
}

func TestTwoRekeysFromOneFileNeverSplitTheData(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{}).Dir}
	for _, name := range []string{"ada", "bo"} {
		t.run("rekey --app app.json --out %s.json", name)
		t.run("admit %s.request.json --steward steward --replace-key", name)
	}
	t.run("accept ada.card.json --app ada.json")
	t.run("accept ada.card.json --app ada.json")
	t.refused("accept bo.card.json --app bo.json", "accepted before")
	t.refused("put k v --app bo.json", "no peers")
	t.run("accept bo.card.json --app bo.json --other-file-lost")

	// Earlier releases let both seal at once.
	for _, name := range []string{"ada", "bo"} {
		t.editApp(name+".json", name+".json", func(app *client.App) { app.Predecessors = nil })
		t.run("put %s mine --app %[1]s.json --timeout 30s", name)
	}
	t.refused("get bo --app ada.json --timeout 30s", "another secret")
	t.run("rekey --app ada.json --also bo.json --out both.json")
	t.run("admit both.request.json --steward steward --replace-key")
	t.run("accept both.card.json --app both.json")
	require.Contains(t, t.run("export --app both.json --timeout 30s"), "exported 2 keys")
}

func TestOneCommandTurnsACardIntoARunningPeer(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{}).Dir}
	t.run("keygen peer --out home")
	t.run("admit home --steward steward --out mail")
	t.refused("peer --home home", "no card yet")
	t.start("peer --home home --card mail/card.json --phone", "dials out only")
	require.Eventually(t, func() bool { return t.command("status --home home").Run() == nil }, time.Minute, 50*time.Millisecond)
	require.Contains(t, t.run("status --home home"), "of 2.0 GB")
}

// A card pins the newest checkpoint, so a later one has another signature, and another position.
func TestAdmittingAHomeAgainCannotMoveItsPeer(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{}).Dir}
	t.run("keygen peer --out home")
	t.run("admit home --steward steward")
	t.start("peer --home home", "dials out only")
	t.run("admit home --steward steward")
	t.run("checkpoint --steward steward")
	t.refused("admit home --steward steward", "fixed its position")
}

func TestCompletion(t *testing.T) {
	root := kong.Must(new(commands), kong.Vars{"version": ""}, cohortDefaults).Model.Node
	require.Equal(t, []string{"completion"}, completions(root, []string{"comp"}))
	require.Equal(t, []string{"peer", "app", "steward"}, completions(root, []string{"keygen", ""}))
	require.Equal(t, []string{"--card", "--capacity"}, completions(root, []string{"peer", "--home", "h", "--ca"}))
	require.Empty(t, completions(root, []string{"get", ""}))
	require.Equal(t, "--raw\n", terminal{t, t.TempDir()}.run("complete -- get key --ra"))
}

func TestARekeyIsNotAcceptedWithNoRoomToRecordIt(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{Depth: new(uint8(0))}).Dir}
	t.run("rekey --app app.json --out new.json")
	t.run("admit new.request.json --steward steward --replace-key --quota 1B")
	t.refused("accept new.card.json --app new.json --timeout 30s", "must record this rekey")
	t.refused("put k v --app new.json", "no peers")
}
