package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func BenchmarkHealthOf4096Arcs(b *testing.B) {
	ring := peertest.Start(b, peertest.Config{Peers: 16, Voters: 1, Depth: new(uint8(12))})
	for b.Loop() {
		cmd := exec.Command(os.Args[0], "health", "--steward", "steward")
		cmd.Dir, cmd.Env = ring.Dir, []string{asProgram + "=1"}
		out, err := cmd.CombinedOutput()
		require.NoError(b, err, "%s", out)
		require.Contains(b, string(out), "4096 healthy")
	}
}
