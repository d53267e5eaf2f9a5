package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGroupsExportReplacesNeitherAnAppNorItsWholeBackup(test *testing.T) {
	t := govern(test, 4)
	t.run("put {members}ada Ada --app app.json --timeout 30s")
	t.run("put motto Light --app app.json --timeout 30s")
	t.run("device --app app.json --out phone.json --group members --read-only")
	t.run("export --out backup.jsonl --app app.json --timeout 30s")
	for range 2 {
		t.run("export --group members --out backup.jsonl --app phone.json --timeout 30s")
	}
	whole, err := os.ReadFile(filepath.Join(t.dir, "backup.jsonl.whole"))
	require.NoError(t, err)
	require.Contains(t, string(whole), "motto")

	t.run("delete {members}ada --app app.json --timeout 30s")
	t.refused("import backup.jsonl --replace --edited --app app.json", `holds only the group "members"`)
	require.Contains(t, t.run("import backup.jsonl --app app.json --timeout 30s"), "wrote 1 keys and found 0")
	t.refused("export --group= --app app.json", "cannot be empty")
}
