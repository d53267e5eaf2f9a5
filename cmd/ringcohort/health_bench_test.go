package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func BenchmarkHealthOf4096Arcs(b *testing.B) {
	ring := peertest.Start(b, peertest.Config{Peers: 16, Voters: 1, Depth: new(uint8(12))})
	for b.Loop() {
		require.Contains(b, healthOf(b, ring), "4096 healthy")
	}
}

func BenchmarkHealthNamesTheBusyArcOf1024(b *testing.B) {
	ring := peertest.Start(b, peertest.Config{Peers: 16, Voters: 4, Depth: new(uint8(10))})
	db, err := ringcohort.Open(ring.AppFile, ringcohort.Timeout(time.Minute))
	require.NoError(b, err)
	defer db.Close()
	where, err := db.Locate(b.Context(), "hot")
	require.NoError(b, err)
	for b.Loop() {
		b.StopTimer()
		var writers errgroup.Group
		writers.SetLimit(16)
		for range 3000 {
			writers.Go(func() error { _, err := db.Add(b.Context(), "hot", 1); return err })
		}
		require.NoError(b, writers.Wait())
		b.StartTimer()
		out := healthOf(b, ring)
		require.Regexp(b, `(?s)1024 healthy.*BUSIEST[^\n]*\n`+regexp.QuoteMeta(where.Arc)+`[^\n]*load \(.*SLOWEST`, out)
		b.Log(out[strings.Index(out, "BUSIEST"):])
	}
}

func healthOf(b *testing.B, ring *peertest.Ring) string {
	cmd := exec.Command(os.Args[0], "health", "--steward", "steward")
	cmd.Dir, cmd.Env = ring.Dir, []string{asProgram + "=1"}
	out, err := cmd.CombinedOutput()
	require.NoError(b, err, "%s", out)
	return string(out)
}
