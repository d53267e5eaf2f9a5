package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/safefile"
)

// owner is a terminal whose commands use one app, patiently.
type owner struct{ terminal }

const asOwner = " --app app.json --timeout 30s"

func (o owner) do(line string) string   { o.Helper(); return o.run("%s", line+asOwner) }
func (o owner) cannot(line, why string) { o.Helper(); o.refused(line+asOwner, why) }
func (o owner) path(name string) string { return filepath.Join(o.dir, name) }

func (o owner) read(name string) string {
	data, err := os.ReadFile(o.path(name))
	require.NoError(o, err)
	return string(data)
}

func TestAnOwnersSlipsLoseNothing(t *testing.T) {
	t.Parallel()
	dir := peertest.Start(t, peertest.Config{}).Dir
	for _, slip := range []struct {
		name string
		test func(owner)
	}{
		{"files", slipsWithFiles}, {"guards", slipsWithGuards}, {"restores", slipsWithRestores}, {"unreadable keys", unreadableKeys},
	} {
		t.Run(slip.name, func(t *testing.T) { slip.test(owner{terminal{t, dir}}) })
	}
}

func slipsWithFiles(o owner) {
	keys := o.read("app.json")
	require.NoError(o, os.Symlink("app.json", o.path("link")))
	for _, secret := range []string{"app.json", "link", "peers/00/key.json"} {
		o.cannot("export --out "+secret, "holds secret keys")
		o.cannot("put k v --receipt "+secret, "holds secret keys")
	}
	o.cannot("export --out peers/00/card.json", "of another kind")
	o.cannot("put k v --receipt missing/receipt", "nothing was sent")
	o.cannot("get k", "not_found")
	require.Equal(o, keys, o.read("app.json"))

	require.Contains(o, o.do("put k v --receipt /dev/full"), "receipt_format")
	require.NoError(o, os.Mkdir(o.path("disk"), 0o700))
	require.NoError(o, os.Symlink("disk/backup", o.path("backup")))
	o.do("export --out backup")
	require.Contains(o, o.read("disk/backup"), `{"key":"k","value":"v"}`)
	require.Contains(o, o.do("export --out /dev/stdout"), `{"key":"k","value":"v"}`)

	running, err := safefile.LockFile(o.path("disk/backup"), 0)
	require.NoError(o, err)
	o.cannot("export --out backup", "in use by another process")
	require.NoError(o, running.Close())
	left, err := os.ReadDir(o.path("disk"))
	require.NoError(o, err)
	require.Len(o, left, 1)
}

func slipsWithGuards(o owner) {
	o.cannot("put g v --if-version 010", "not 10")
	o.cannot("put g v --if-version 0x10", "decimal")
	o.cannot("add g -5 --min 0 --min -9", "given twice")
	o.cannot("put g v --ttl 1h --ttl 1s", "given twice")
	o.cannot("append g v --keep 100 --keep 1", "given twice")
	o.cannot("delete --group g --prefix {g}a --prefix {g}", "given twice")
	o.cannot("add g 5 --request-id=", "is empty")
	o.cannot("add g 5 --receipt=", "is empty")
	o.cannot("get g", "not_found")
	o.do("add g 1 --request-id \xfe")
	o.do("add g 1 --request-id \xff")
	require.Equal(o, "2\n", o.do("get g"))

	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(o, err)
	defer full.Close()
	saved := o.command("add g 1" + asOwner)
	saved.Stdout = full
	require.NoError(o, saved.Run())
	require.Equal(o, "3\n", o.do("get g"))
}

func slipsWithRestores(o owner) {
	o.do("put {\xff}\xfe binary --receipt receipt")
	require.Contains(o, o.do("verify receipt --json"), `"key_base64":"e/99/g=="`)
	require.Contains(o, o.do("list \xff --json"), `"key_base64":"e/99/g=="`)
	o.run("device --app app.json --out binary.json --group \xff")
	require.Equal(o, "binary\n", o.run("get {\xff}\xfe --app binary.json --timeout 30s"))
	o.do("add ada 100")
	o.do("export --out whole")
	first, _, _ := strings.Cut(o.read("whole"), "\n")
	require.NoError(o, os.WriteFile(o.path("cut"), []byte(first+"\n"), 0o600))
	o.cannot("import cut --replace", "fails its checksum")

	o.do("delete {\xff}\xfe")
	o.do("add newer 0")
	o.do("transfer ada newer 60")
	require.Contains(o, o.do("import whole --overwrite"), `1 other keys remain that the file lacks, such as ["newer"]`)
	require.Contains(o, o.do("import whole --replace"), "deleted 1")
	o.do("export --out again")
	require.Equal(o, o.read("whole"), o.read("again"))
}

func unreadableKeys(o owner) {
	o.do("append {shop}list ours")
	o.do("put {shop}value ours")
	o.do("export --out before")
	o.run("device --app app.json --out shopper.json --group shop")
	o.editApp("shopper.json", "spoilt.json", func(app *client.App) { app.Sealing[0].Secret[0]++ })
	for _, line := range []string{"put {shop}a junk", "append {shop}list junk", "put {shop}value junk"} {
		o.run("%s --app spoilt.json --timeout 30s", line)
	}
	o.editApp("shopper.json", "later.json", func(app *client.App) { app.Sealing[0].Generation++ })
	o.run("put {shop}b junk --app later.json --timeout 30s")
	o.editApp("app.json", "first-release.json", func(app *client.App) { app.RecordsRekeys = false })
	o.refused("export --app first-release.json --timeout 30s", "a newer app file")
	report := o.do("export --out after")
	require.Equal(o, 4, strings.Count(report, "warning: left out"), report)
	require.Contains(o, o.read("after"), `"ada"`)

	_, advice, _ := strings.Cut(o.do("list shop"), "To remove it: ringcohort ")
	advice, _, _ = strings.Cut(advice, "\n")
	o.do(advice)
	require.Equal(o, 3, strings.Count(o.do("export --out after"), "warning: left out"))
	o.cannot("import before --replace", "nothing was imported")
	o.do("import before --replace --unreadable")
	require.NotContains(o, o.do("export --out after"), "warning")
	require.Equal(o, o.read("before"), o.read("after"))
}
