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
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

const homeVariable = "RINGCOHORT_TEST_PHONE_HOME"

// With that variable set, the test binary stands in for a phone's app, which runs a peer until its input ends.
func init() {
	home := os.Getenv(homeVariable)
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

func TestAFailedStoreDoesNotEndThePhonesApp(t *testing.T) {
	ring, home := peertest.Start(t, peertest.Config{Voters: 5, Depth: new(uint8(0))}), t.TempDir()
	require.NoError(t, mobile.Accept(home, cardFor(t, ring, home)))
	program, err := os.Executable()
	require.NoError(t, err)
	var said strings.Builder
	app := exec.CommandContext(t.Context(), program)
	app.Env, app.Stderr = append(os.Environ(), homeVariable+"="+home), &said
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

func TestAPeerWhoseStoreFailedSaysSoAndStartsAgain(t *testing.T) {
	ring, home := peertest.Start(t, peertest.Config{Voters: 5, Depth: new(uint8(0))}), t.TempDir()
	require.NoError(t, mobile.Accept(home, cardFor(t, ring, home)))
	start := func() *mobile.Peer {
		phone, err := mobile.Start(home, 0)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			status, err := phone.Status()
			return err == nil && strings.Contains(status, `"current":true`)
		}, 5*time.Minute, 50*time.Millisecond)
		return phone
	}
	phone := start()
	db, err := ringcohort.Open(ring.AppFile, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()

	require.NoError(t, os.Rename(filepath.Join(home, "data"), filepath.Join(home, "gone")))
	value := make([]byte, 100_000)
	require.Eventually(t, func() bool {
		_, _ = rand.Read(value)
		_, _ = db.Put(t.Context(), "k", value)
		_, err := phone.Status()
		return err != nil
	}, 5*time.Minute, 100*time.Millisecond)
	require.Error(t, phone.SetCapacity(1e9))
	phone.Leave()
	require.NoError(t, phone.Stop())
	require.NoError(t, start().Stop())
}
