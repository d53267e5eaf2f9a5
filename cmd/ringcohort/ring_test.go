package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/dev"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

const asProgram = "RINGCOHORT_TEST_AS_PROGRAM"

// The test binary stands in for the program, so that commands run as real processes.
func init() {
	if os.Getenv(asProgram) != "" {
		main()
		os.Exit(0)
	}
}

// terminal runs commands in an empty directory.
type terminal struct {
	*testing.T
	dir string
}

func (t terminal) command(line string) *exec.Cmd {
	program, err := os.Executable()
	require.NoError(t, err)
	cmd := exec.Command(program, strings.Fields(line)...)
	cmd.Dir, cmd.Env = t.dir, append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	return cmd
}

func (t terminal) run(format string, args ...any) string {
	t.Helper()
	out, err := t.command(fmt.Sprintf(format, args...)).CombinedOutput()
	require.NoError(t, err, "%s: %s", format, out)
	return string(out)
}

func (t terminal) refused(line, why string) {
	t.Helper()
	out, err := t.command(line).CombinedOutput()
	require.Error(t, err, "%s: %s", line, out)
	require.Contains(t, string(out), why)
}

// start runs a command until the test ends or stop is called, and waits for a line with the given text.
func (t terminal) start(line, ready string) (stop func()) {
	t.Helper()
	cmd := t.command(line)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	cmd.Stderr = cmd.Stdout
	require.NoError(t, cmd.Start())
	stop = func() {
		if cmd.Process.Signal(os.Interrupt) == nil {
			require.NoError(t, cmd.Wait())
		}
	}
	t.Cleanup(stop)
	var seen []string
	for lines := bufio.NewScanner(out); lines.Scan(); seen = append(seen, lines.Text()) {
		if strings.Contains(lines.Text(), ready) {
			return stop
		}
	}
	t.Fatalf("%s ended early: %q", line, seen)
	return nil
}

// freePorts finds a run of ports below those that the system hands out by itself.
func freePorts(n int) (first int) { return peertest.FreePorts(n) }

func TestDevStopsAndStartsAgainWithItsData(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	line := fmt.Sprint("dev --peers 4 --base-port ", freePorts(5))
	stop := t.start(line, "ready")
	t.run("put greeting hello --timeout 30s")
	t.refused(line, "still running")
	t.refused(line+" --dir other", "give another --base-port")
	ring, err := jsonfile.Read[dev.Ring](filepath.Join(t.dir, ".ring", "ring.json"))
	require.NoError(t, err)
	require.Len(t, ring.Peers, 4)
	require.Contains(t, t.run("status --home %s", ring.Peers[3].Home), ring.Peers[3].ID.String())
	stop()
	t.refused("status --home "+ring.Peers[3].Home, "no peer is running")
	t.start("dev", "ready")
	require.Equal(t, "hello", strings.TrimSpace(t.run("get greeting --timeout 30s")))
}

func TestOwnersFoundAndGovernARingWithPublicFilesAlone(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	for _, name := range []string{"ada", "bo", "cy", "di"} {
		t.run("keygen steward --out %s", name)
	}
	id := t.run("council ada bo cy --steward ada")
	require.Equal(t, id, t.run("council cy/request.json ada/request.json bo --steward bo"))
	port := freePorts(4)
	for i := range 4 {
		t.run("keygen peer --out p%d --advertise 127.0.0.1:%d", i, port+i)
	}
	t.run("admit p0 p1 --steward ada")
	t.run("admit p2 p3 --steward cy")
	t.refused("init p0 p1 p2 p3 --steward ada", "admit it again") // cy signed before joining the council
	t.run("council ada bo cy --steward cy")
	t.run("admit p2 p3 --steward cy")
	require.Contains(t, t.run("init p0 p1 p2 p3 --steward ada"), "1 more must sign")
	t.refused("found --home p0 --charter charter.json", "2 must sign")
	t.refused("init p0 p1 p2 p3 --steward ada", "finish it with `ringcohort sign`")
	require.Contains(t, t.run("sign charter.json --show --steward bo"), "4 founders")
	for _, name := range []string{"bo", "ada", "cy"} {
		require.Contains(t, t.run("sign charter.json --steward %s", name), "complete")
	}
	for i := range 4 {
		t.run("found --home p%d --charter charter.json", i)
		t.start(fmt.Sprintf("peer --home p%d", i), "peer started")
	}

	t.run("keygen app --out club.json")
	t.run("admit club.request.json --steward cy --quota 0")
	t.run("accept club.card.json --app club.json")
	t.run("device --app club.json --out phone.json --expires 90d")
	t.refused("device --app club.json --out club.json", "will not be overwritten")
	t.run("put greeting hello --app phone.json --timeout 30s")

	require.Contains(t, t.run("revoke phone.json --steward bo"), "1 more must sign")
	require.Contains(t, t.run("sign checkpoint.json --steward cy"), "peers confirmed")
	for i := range 4 {
		require.Eventually(t, func() bool {
			var status node.Status
			return json.Unmarshal([]byte(t.run("status --json --home p%d", i)), &status) == nil && status.Checkpoint == 1
		}, time.Minute, 50*time.Millisecond)
	}
	t.refused("get greeting --app phone.json --timeout 500ms", "ringcohort:")

	t.run("checkpoint --council ada,bo,di --keep cy/register.json --steward ada")
	t.run("sign checkpoint.json --steward bo")
	t.run("sign checkpoint.json --steward di --via 127.0.0.1:%d", port)
	t.run("invite app choir --steward di --out choir.json")
	t.run("put greeting hi --app choir.json --timeout 30s")
	require.Equal(t, "hello", strings.TrimSpace(t.run("get greeting --app club.json --timeout 30s")))
}
