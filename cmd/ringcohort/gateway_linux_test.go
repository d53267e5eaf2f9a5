package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestIdleCallersLeaveAGatewayTheFilesThatItNeeds(test *testing.T) {
	test.Parallel()
	const files = 200
	t := terminal{test, test.TempDir()}
	require.NoError(t, peertest.Start(test, peertest.Config{Depth: new(uint8(0))}).App.Save(filepath.Join(t.dir, "app.json")))
	plain := t.command("gateway --json --app app.json --token t --listen :0 --redis :0 --timeout 1m")
	gateway := exec.CommandContext(t.Context(), "sh", append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, plain.Args...)...)
	gateway.Dir, gateway.Env = plain.Dir, plain.Env
	out, err := gateway.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	var ready struct{ Gateway, Redis string }
	require.NoError(t, json.NewDecoder(out).Decode(&ready))

	login := func() (say func(string) string, greeting string) {
		conn, err := net.Dial("tcp", ready.Redis)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		replies := bufio.NewReader(conn)
		say = func(command string) string {
			fmt.Fprintf(conn, "%s\r\n", command)
			reply, err := replies.ReadString('\n')
			require.NoError(t, err)
			return reply
		}
		return say, say("AUTH t")
	}
	till, greeting := login()
	for greeting == "+OK\r\n" {
		_, greeting = login()
	}
	require.Equal(t, "-ERR max number of clients reached\r\n", greeting)

	for id, status := range map[string]int{"": http.StatusServiceUnavailable, "order 17": http.StatusGatewayTimeout} {
		put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, ready.Gateway+"/v1/keys/k", nil)
		require.NoError(t, err)
		put.Header.Set("Idempotency-Key", id)
		response, err := http.DefaultClient.Do(put)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, status, response.StatusCode)
	}
	require.Equal(t, ":100\r\n", till("INCRBY balance 100"), "it can still dial the ring, and note a write")
}
