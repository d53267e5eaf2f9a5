package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// A newcomer is switched off during its first copy. A quarter of an hour later its owner starts it, and retires it.
func TestAPeerThatRestartedDuringACopyCanLeave(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(30), Settings: unsplit, DeclaredBytes: 50e6})
	require.NoError(t, w.app.Put("k", "saved"))
	p := w.admitNear(ring.Arc{}, simring.PeerConfig{Link: homeLink(10)})
	p.Restart()
	require.True(t, w.Await(time.Minute, func() bool { held := p.Holding(0); return held != nil && held.CopiedBytes > 10e6 }))
	p.Kill()
	w.Run(15 * time.Minute)
	p.Restart()
	p.Leave()
	left := w.Await(time.Hour, func() bool { return !p.Up() })
	status := p.Node.Status()
	t.Logf("it lists %d arcs, and has sent %d bytes of questions about copies and got %d", len(status.Arcs), status.HandoffBytesOut, status.HandoffBytesIn)
	require.True(t, left, "an hour after it was told to leave")
}
