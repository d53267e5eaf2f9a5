package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPartialExportKeepsTheWholeOneOnAShareWithNoLocks(test *testing.T) {
	t := govern(test, 4)
	t.run("put {members}ada Ada --app app.json --timeout 30s")
	t.run("put motto Light --app app.json --timeout 30s")
	t.run("export --out backup.jsonl --app app.json --timeout 30s")
	refusing("flock", "ENOLCK").works(t.terminal, "export --group members --out backup.jsonl --app app.json --timeout 30s")
	whole, err := os.ReadFile(filepath.Join(t.dir, "backup.jsonl.whole"))
	require.NoError(t, err)
	require.Contains(t, string(whole), "motto")
}
