package redis

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func serveNoting(t *testing.T, client Client, path string) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := New(client, "secret", 20*time.Second)
	require.NoError(t, s.KeepNotesIn(path))
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- s.Serve(ctx, listener) }()
	t.Cleanup(func() { stop(); assert.NoError(t, <-done) })
	return listener.Addr().String()
}

// asLeftByACrash copies a running gateway's notes.
func asLeftByACrash(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	left := filepath.Join(t.TempDir(), "notes")
	require.NoError(t, os.WriteFile(left, data, 0o600))
	return left
}

func TestAResendToAGatewayThatHasCrashedIsNotApplied(t *testing.T) {
	t.Parallel()
	ring, begun, outcomes := gated()
	path := filepath.Join(t.TempDir(), "notes")
	c := login(t, serveNoting(t, ring, path)).post(t, "INCR heard")
	<-begun
	outcomes <- nil
	c.hears(t, ":1")
	c.post(t, "INCR n")
	<-begun
	path = asLeftByACrash(t, path)
	close(outcomes)
	c.hears(t, ":1")

	serveNoting(t, ring, path) // this one crashes before the resend comes
	path = asLeftByACrash(t, path)
	c = login(t, serveNoting(t, ring, path))
	require.Contains(t, c.say("INCR n"), inDoubtReply)
	require.Equal(t, ":2\r\n", c.say("INCR n"), "one that is meant again")
	require.Equal(t, ":2\r\n", c.say("INCR heard"))
	require.Eventually(t, func() bool {
		data, err := os.ReadFile(path)
		return err == nil && len(leftIn(data)) == 0
	}, time.Minute, time.Millisecond, "an idle caller has heard")
}

func TestNotesStayShortAndKeepWhatStands(t *testing.T) {
	t.Parallel()
	n := &notes{path: filepath.Join(t.TempDir(), "notes"), open: map[*sending]note{}}
	require.NoError(t, n.rewrite())
	n.put(&sending{digest: 7})
	for range rewriteAfter {
		w := new(sending)
		n.put(w)
		n.drop(w)
	}
	data, err := os.ReadFile(n.path)
	require.NoError(t, err)
	require.Less(t, len(data), noteBytes*(rewriteAfter+10))
	left := leftIn(append(data, "torn"...))
	require.Len(t, left, 1)
	require.EqualValues(t, 7, left[0].digest)
}
