package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestExpiryCommands(t *testing.T) {
	for _, line := range []string{"put k v --ttl 0s", "add k 1 --ttl 90", "append k v --ttl=", "expire k 100000h"} {
		_, _, err := parseKeyCommand(line)
		require.ErrorContains(t, err, "from 1 ms to 10 years", line)
	}
	t.Setenv("RINGCOHORT_APP", peertest.Start(t, peertest.Config{}).AppFile)
	run := func(line string, exit int) string {
		output, got := runKeyCommand(t, line)
		require.Equal(t, exit, got, "%s: %s", line, output)
		return output
	}
	for _, write := range []string{"put", "add", "append"} {
		run(write+" "+write+" 1 --ttl 1h", 0)
		require.Contains(t, run("get --json "+write, 0), "expires_at")
	}
	run("persist add", 0)
	require.NotContains(t, run("get --json add", 0), "expires_at")
	run("expire put 1ms", 0)
	require.Eventually(t, func() bool {
		_, exit := runKeyCommand(t, "get put")
		return exit == 3
	}, time.Minute, 10*time.Millisecond)
	run("expire put 1h", 3)
	run("persist put", 3)
}
