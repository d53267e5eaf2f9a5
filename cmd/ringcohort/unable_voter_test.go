package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/steward"
)

// One of four voters only dials out. It loses its data, and is copying it again over slow uplinks.
func TestRevokeDoesNotCountOnAPhoneThatCannotVote(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	port := freePorts(3)
	t.run("keygen steward --out steward")
	for i := range 3 {
		t.run("invite peer --steward steward --out p%d --advertise 127.0.0.1:%d", i, port+i)
	}
	t.run("invite peer --steward steward --out p3")
	t.run("init p0 p1 p2 p3 --steward steward --out charter.json")
	var stop func()
	for i := range 4 {
		t.run("found --home p%d --charter charter.json", i)
		stop = t.start(fmt.Sprintf("peer --home p%d --upload-limit 20kB", i), "peer started")
	}
	t.run("invite app club --steward steward --out app.json")
	value := make([]byte, 500_000)
	rand.Read(value)
	for i := range 4 {
		put := t.command(fmt.Sprintf("put k%d - --app app.json --timeout 60s", i))
		put.Stdin = bytes.NewReader(value)
		require.NoError(t, put.Run())
	}

	s, err := steward.Open(filepath.Join(t.dir, "steward"))
	require.NoError(t, err)
	keys, err := readKeys([]string{filepath.Join(t.dir, "p0")})
	require.NoError(t, err)
	_, _, err = s.DraftCheckpoint(t.Context(), steward.Access{}, steward.Changes{Revoke: keys, KeepAnchors: true})
	require.NoError(t, err, "a sound phone counts")

	stop()
	require.NoError(t, os.RemoveAll(filepath.Join(t.dir, "p3", "data")))
	t.start(fmt.Sprintf("peer --home p3 --join 127.0.0.1:%d", port), "peer started")
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc([]string{"p0", "p1", "p2"}, func(home string) bool { return t.status(home).Arcs[0].Reachable < 4 })
	}, time.Minute, 50*time.Millisecond)
	t.refused("revoke p0 --steward steward --timeout 3s", "would stop arc *")
	t.run("put k v --app app.json --timeout 30s")
}
