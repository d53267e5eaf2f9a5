package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoopThatIsBehindBeginsNoHandshakeAndIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	busy, caller := w.peer(), w.peer()
	started, until := make(chan struct{}), time.Now().Add(time.Second)
	var work func()
	work = func() {
		if time.Sleep(2 * lull); time.Now().Before(until) {
			busy.After(0, work)
		}
	}
	busy.Post(func() {
		close(started)
		work()
	})
	<-started
	caller.tell(busy.at(), 1)
	require.Eventually(t, func() bool { return caller.Stats().Links == 1 }, patience, time.Millisecond)
	require.True(t, time.Now().After(until), "the handshake came amid the work")
	busy.expect(1)
	require.Empty(t, caller.down)
}
