package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func (t terminal) contentsOf(name string) string {
	data, err := os.ReadFile(filepath.Join(t.dir, name))
	require.NoError(t, err)
	return string(data)
}

func TestADamagedPartialExportReplacesNoWholeOne(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{}).Dir}
	t.run("put {a}1 x --app app.json --timeout 30s")
	t.run("put precious x --app app.json --timeout 30s")
	t.run("export --out backup --app app.json --timeout 30s")
	t.run("export --out backup --group a --app app.json --timeout 30s")
	partial := t.contentsOf("backup")
	for _, damaged := range []string{partial[:len(partial)-40], partial[3:]} {
		require.NoError(t, os.WriteFile(filepath.Join(t.dir, "backup"), []byte(damaged), 0o600))
		t.run("export --out backup --group a --app app.json --timeout 30s")
		require.Contains(t, t.contentsOf("backup.whole"), "precious")
	}
}

func TestAKeyThatIsNamedLikeARecordSpoilsNoBackup(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{})
	t := terminal{test, ring.Dir}
	t.run("put .ringcohort/member/{g} {} --app app.json --timeout 30s")
	t.run("export --out backup --app app.json --timeout 30s")
	t.refused("import backup --timeout 30s --app "+ring.OwnerFile(test), "reserved")
	t.run("put .ringcohort/funds/{g} junk --app app.json --timeout 30s")
	t.run("export --out backup --app app.json --timeout 30s")
	t.run("delete --group g --app app.json --timeout 30s")
	require.Contains(t, t.run("import backup --replace --app app.json --timeout 30s"), "wrote 2 keys")
}

func TestAnExportWhoseBalancesDoNotAddUpFailsAndCanStillBeImported(t *testing.T) {
	c := newRekeyedClub(t)
	c.as("old", "pay bo 5 --member ada --currency hours")
	c.as("old", "export --out backup")
	good := c.contentsOf("backup")
	app, err := client.LoadApp(filepath.Join(c.dir, "old.json"))
	require.NoError(t, err)
	client.WithRecords(app)
	db, err := ringcohort.Connect(app, ringcohort.Remember(""), ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	bo, err := db.Balance(t.Context(), "bo", "hours")
	require.NoError(t, err)
	_, err = db.Add(t.Context(), ".ringcohort/funds/.ringcohort/account/"+bo.Address+"/hours", -5) // as a recovery that lost half of the payment
	require.NoError(t, err)

	c.refused("export --out backup --app old.json --timeout 30s", "sum to -5")
	require.Equal(t, good, c.contentsOf("backup.whole"))
	c.as("old", "delete {minutes}log")
	c.as("old", "import backup")
	require.Contains(t, c.as("old", "get {minutes}log"), "first")
	c.refused("import backup --replace --app old.json --timeout 30s", "--edited")
	c.as("old", "import backup --replace --edited")
	require.Equal(t, "-5\n", c.as("old", "balance --member ada --currency hours"))
	require.Equal(t, "5\n", c.as("old", "balance --member ffffffffffffffff --currency hours"))
	c.as("old", "export --out backup")
}
