package mobile_test

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

const bugF5Home = "RINGCOHORT_BUG_F5_HOME"

// With that variable set, the test binary stands in for a phone's app, which runs a peer until its input ends.
func init() {
	home := os.Getenv(bugF5Home)
	if home == "" {
		return
	}
	phone, err := mobile.Start(home, 0)
	for end := time.Now().Add(3 * time.Minute); err == nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if status, _ := phone.Status(); strings.Contains(status, `"current":true`) {
			fmt.Println("holding")
			_, _ = io.Copy(io.Discard, os.Stdin)
			os.Exit(0)
		}
	}
	fmt.Println("never held an arc:", err)
	os.Exit(2)
}

func TestBugF5AFailedStoreDoesNotEndThePhonesApp(t *testing.T) {
	if openbug.MayFail(t, "F5") {
		return
	}
	ring, home := peertest.Start(t, peertest.Config{Voters: 5, Depth: new(uint8(0))}), t.TempDir()
	require.NoError(t, mobile.Accept(home, cardFor(t, ring, home)))
	program, err := os.Executable()
	require.NoError(t, err)
	var said strings.Builder
	app := exec.CommandContext(t.Context(), program)
	app.Env, app.Stderr = append(os.Environ(), bugF5Home+"="+home), &said
	in, err := app.StdinPipe()
	require.NoError(t, err)
	out, err := app.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, app.Start())
	line, _ := bufio.NewReader(out).ReadString('\n')
	require.Equal(t, "holding\n", line)

	// The peer's files go, as when the system or a cleaner takes back space. It notices at its next flush.
	require.NoError(t, os.Rename(filepath.Join(home, "data"), filepath.Join(home, "gone")))
	db, err := ringcohort.Open(ring.AppFile, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	value := make([]byte, 500_000)
	for i := range 30 {
		_, _ = rand.Read(value)
		_, err := db.Put(t.Context(), fmt.Sprint("k", i), value)
		require.NoError(t, err)
	}
	time.Sleep(3 * time.Second)
	in.Close()
	require.NoError(t, app.Wait(), "the library ended its app: %s", &said)
}
