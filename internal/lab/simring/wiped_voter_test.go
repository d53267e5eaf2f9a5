package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// A voter's disk is replaced, and it copies its arc again at its link's full speed, which takes three minutes.
// An app writes once a second.
func TestAVoterThatIsCopyingIsNotBarred(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(30), Settings: unsplit, DeclaredBytes: 200e6})
	var write func()
	write = func() {
		w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: "k", Value: []byte("v")}}})
		w.After(time.Second, write)
	}
	write()
	p, began := w.Voters(0)[5], w.Elapsed()
	p.Wipe()
	p.SetLink(homeLink(10))
	p.Restart()
	barred := w.Await(5*time.Minute, func() bool { return len(w.Coordinator(0).Node.Status().Barred) > 0 })
	if at := w.Elapsed() - began; barred {
		t.Logf("it was barred after %v, with %d of 200 MB copied. From then, the voters changed at %v",
			at, p.Node.Status().HandoffBytesIn/1e6, w.changes(0, 17*time.Minute))
	}
	require.False(t, barred, "no honest peer is barred, whatever became of its disk")
}
