package main

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestCollectionAndTailCommands(t *testing.T) {
	for _, line := range []string{"get k --last 0", "get k --last 1 --after 0", "get k --last 1 --limit 1", "append k v --keep 0", "trim k", "trim k --item 1 --keep 1"} {
		_, _, err := parseKeyCommand(line)
		require.Error(t, err, line)
	}
	t.Setenv("RINGCOHORT_APP", peertest.Start(t, peertest.Config{}).AppFile)
	run := func(line string) string {
		output, exit := runKeyCommand(t, line)
		require.Zero(t, exit, "%s: %s", line, output)
		return output
	}
	for _, value := range []string{"a", "b", "c"} {
		run("insert h " + value)
		run("append l --keep 2 " + value)
	}
	require.Contains(t, run("get l"), `["b","c"]`)
	run("trim l --keep 1")
	require.Contains(t, run("get l --last 20"), `["c"]`)
	id := regexp.MustCompile(`"id": ?"(\d+)"`).FindStringSubmatch(run("get h --last 2 --json"))[1]
	require.Contains(t, run("get h --last 2 --before "+id), `["a"]`)
	require.Contains(t, run("get h --limit 5 --after "+id), `["c"]`)
	run("trim h --item " + id)
	require.Contains(t, run("get h"), `["c"]`)
}
