//go:build unix

package transport_test

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/transport"
)

// The peer is a process of its own, with Linux's default hard limit of 4,096 open files.
func TestConnectionsLeaveTheStoreItsFiles(t *testing.T) {
	if os.Getenv("RINGCOHORT_TEST_PEER") != "" {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 4096, Max: 4096}))
		fmt.Println(peertest.Start(t, peertest.Config{Peers: 1, Voters: 1}).AppFile)
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	var log bytes.Buffer
	peer := exec.Command(os.Args[0], "-test.run", "TestConnectionsLeaveTheStoreItsFiles")
	peer.Env, peer.Stderr = append(os.Environ(), "RINGCOHORT_TEST_PEER=1", "TMPDIR="+t.TempDir()), &log
	in, _ := peer.StdinPipe()
	out, _ := peer.StdoutPipe()
	require.NoError(t, peer.Start())
	defer in.Close()
	appFile, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(t, err)
	app, err := ringcohort.LoadApp(strings.TrimSpace(appFile))
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(20*time.Second))
	require.NoError(t, err)
	defer db.Close()
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	_, err = db.Put(t.Context(), "key", value)
	require.NoError(t, err)

	device, err := app.Device(identity.Ed25519, []string{"one"}, true, time.Time{})
	require.NoError(t, err)
	trust, err := identity.NewTrust(identity.Ed25519, device.Charters...)
	require.NoError(t, err)
	loop, err := transport.New(transport.Config{Trust: trust, Seed: device.Signing, Grant: &device.Grant})
	require.NoError(t, err)
	defer loop.Close()
	var open []io.Closer
	for i := range 4096 {
		conn, err := transport.Connect(loop, host.Addr{ID: app.Peers[0].ID, Dial: app.Peers[0].Addr})
		if err != nil {
			break
		}
		if open = append(open, conn); i%64 == 0 {
			_, _ = db.Get(t.Context(), "other") // so that the app's own link is not the one that makes room
		}
	}
	var failed error
	for i := 0; i < 30 && failed == nil; i++ {
		_, failed = db.Put(t.Context(), fmt.Sprint("key", i), value)
	}
	for _, conn := range open {
		conn.Close()
	}
	time.Sleep(time.Second)
	in.Close()
	require.NoError(t, peer.Wait(), "with %d connections from one device, the peer said: %s", len(open), &log)
	require.NoError(t, failed)
}
