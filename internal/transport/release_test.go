package transport

import (
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// otherRelease is the TLS of a release with another protocol. Before protocol 3, no certificate named one.
func otherRelease(t *testing.T, config Config, protocol string) *tls.Config {
	named := protocol
	if versionOf(protocol) < 3 {
		named = ""
	}
	certificate, err := newCertificate(config.Seed, config.Grant, named, 1)
	require.NoError(t, err)
	other := &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{protocol}, InsecureSkipVerify: true}
	if named != "" {
		answerAnyRelease(other)
	}
	return other
}

// callAs sends a message, and requires that the link ends with no answer.
func callAs(t *testing.T, config *tls.Config, to *end) {
	conn, err := tls.Dial("tcp", to.Addr(), config)
	require.NoError(t, err)
	defer conn.Close()
	_, _ = conn.Write(new(encoded).frameOf(&wire.Locate{})) // it may have ended already
	answer, _ := io.ReadAll(conn)
	require.Empty(t, answer)
	require.Empty(t, to.got)
}

var remedies = map[string]string{
	"ringcohort/1": "its owner must upgrade it", "ringcohort/2": "its owner must upgrade it",
	"ringcohort/3": "its owner must upgrade it", "ringcohort/5": "install the newer one here",
}

func TestACallerOfAnotherReleaseIsNamedAndNotHeard(t *testing.T) {
	for protocol, remedy := range remedies {
		w := newWorld(t)
		caller, called := w.peerConfig(), w.peer()
		callAs(t, otherRelease(t, newWorld(t).peerConfig(), protocol), called)
		require.Empty(t, called.Warnings(), "a stranger to the ring raises no warning")

		callAs(t, otherRelease(t, caller, protocol), called)
		require.Contains(t, called.Excuse(), "peer "+caller.Grant.Holder().String()[:8])
		require.Contains(t, called.Excuse(), remedy)

		w.start(caller).tell(called.at(), 1)
		called.expect(1)
		require.Empty(t, called.Warnings(), "the warning ends with its cause")
	}
}

func TestAPeerOfAnotherReleaseIsNamedAndSentNothing(t *testing.T) {
	for protocol, remedy := range remedies {
		w := newWorld(t)
		called, caller := w.peerConfig(), w.start(w.config(wire.RoleApp, ""))
		listener, err := tls.Listen("tcp", "127.0.0.1:0", otherRelease(t, called, protocol))
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		caller.tell(host.Addr{ID: called.Grant.Holder(), Dial: listener.Addr().String()}, 1)
		conn, err := listener.Accept()
		require.NoError(t, err)
		sent, _ := io.ReadAll(conn)
		conn.Close()
		require.Empty(t, sent)
		require.Eventually(t, func() bool { return caller.Excuse() != "" }, patience, time.Millisecond)
		require.Contains(t, caller.Excuse(), remedy)
	}
}
