package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
)

func (t governed) appFile(name string) *client.App {
	app, err := client.LoadApp(filepath.Join(t.dir, name))
	require.NoError(t, err)
	return app
}

// writeCardAgain leaves the card that app.json has in again.card.json.
func (t governed) writeCardAgain() {
	app := t.appFile("app.json")
	card := peer.Admission{Card: app.Grant.Card, Charters: app.Charters, Peers: app.Peers}
	require.NoError(t, jsonfile.Write(filepath.Join(t.dir, "again.card.json"), &card, jsonfile.Secret))
}

func TestAcceptGivesNoChecksumToAMistypedFileThatHasBeenInUse(test *testing.T) {
	for name, slip := range map[string]func(*client.App){
		"blinding": func(app *client.App) { app.Blinding[0]++ },
		"sealing":  func(app *client.App) { app.Sealing[0].Secret[0]++ },
	} {
		test.Run(name, func(test *testing.T) {
			t := govern(test, 4)
			t.writeCardAgain()
			t.run("put member/ada Ada --app app.json --timeout 30s")
			t.editApp("app.json", "copy.json", slip)
			t.run("put stray 1 --app copy.json --timeout 30s")
			t.refused("accept --app copy.json", "secrets may be wrong") // with the checksum that 0.3 would have given it
			dropChecksum(t)
			t.refused("accept again.card.json --app copy.json", "secrets may be wrong")
			t.refused("accept --app copy.json", "secrets may be wrong")
			require.Empty(t, t.appFile("copy.json").Checksum)

			t.editApp("copy.json", "early.json", func(app *client.App) { app.Charters = nil }) // copied before its admission
			t.refused("accept again.card.json --app early.json", "secrets may be wrong")
		})
	}
}

// 0.1 kept no record of rekeys, and the one that `accept` makes must not bear out the file that made it.
func TestAcceptGivesNoChecksumToAMistypedNewestSecret(test *testing.T) {
	t := govern(test, 4)
	t.writeCardAgain()
	t.run("put ada Ada --app app.json --timeout 30s")
	t.editApp("app.json", "rekeyed.json", func(app *client.App) {
		app.Checksum, app.Sealing = "", append(app.Sealing, client.SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	})
	t.run("put bo Bo --app rekeyed.json --timeout 30s")
	t.editApp("rekeyed.json", "copy.json", func(app *client.App) { app.Sealing[1].Secret[0]++ })
	t.refused("accept again.card.json --app copy.json", "secrets may be wrong")
	t.run("accept again.card.json --app rekeyed.json")
	require.NotEmpty(t, t.appFile("rekeyed.json").Checksum)

	t.run("rekey --app app.json --also copy.json --out merged.json")
	require.Empty(t, t.appFile("merged.json").Checksum)
}

// `invite app` wrote no card.
func TestEachRemedyForAnOldFileNeedsOnlyThatFile(test *testing.T) {
	t := govern(test, 4)
	old := func(app *client.App) { app.Checksum = "" }
	t.editApp("app.json", "old.json", old)
	t.refused("accept old.json --app old.json", "ringcohort accept --app old.json")
	t.run("device --app old.json --out phone.json --group members")
	t.refused("put {members}ada Ada --app phone.json --timeout 30s", "ringcohort accept --app FILE")
	t.refused("accept --app old.json", "ringcohort accept --app FILE --secrets-compared") // the app is empty
	t.run("accept --app old.json --secrets-compared")
	require.NotEmpty(t, t.appFile("old.json").Checksum)
	t.run("put {members}ada Ada --app phone.json --timeout 30s")
	kept, err := filepath.Glob(filepath.Join(t.dir, "phone.json.seen.check-*"))
	require.NoError(t, err)
	require.Len(t, kept, 1)
	t.refused("accept --app phone.json", "--secrets-compared")
	t.run("accept --app phone.json --secrets-compared")

	t.editApp("app.json", "other.json", old)
	t.run("accept --app other.json")
	require.Equal(t, t.appFile("app.json"), t.appFile("other.json"))
}

func TestAnOldFileWorksUntilItsSuccessorHasItRevoked(test *testing.T) {
	t := govern(test, 4)
	t.writeCardAgain()
	t.run("put ada Ada --app app.json --timeout 30s")
	t.editApp("app.json", "second.json", func(app *client.App) {
		app.Checksum, app.Sealing = "", append(app.Sealing, client.SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	})
	t.refused("accept --app second.json", "has sealed nothing")
	t.refused("accept again.card.json --app second.json", "has sealed nothing")
	t.editApp("second.json", "third.json", func(app *client.App) { // as a rekey leaves it
		app.Charters, app.Sealing = nil, append(app.Sealing, client.SealingSecret{Generation: 3, Secret: identity.Seed{8}})
	})
	t.run("accept again.card.json --app third.json")
	require.NotEmpty(t, t.appFile("third.json").Checksum)
	t.run("put bo Bo --app second.json --timeout 30s")
}
