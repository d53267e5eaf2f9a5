package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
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

// Its copy ends after it has lost its seat, and too late to get it back. Nothing else happens.
func TestAWipedVoterIsNotSeatedAgainLate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		standbys uint8
		down     time.Duration
	}{"it loses its place too": {0, 0}, "it was down, and stands by": {3, 25 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			settings := wire.Settings{Voters: 7, Standbys: test.standbys, ArcPeers: 1000}
			w := newHonestRing(t, simring.Config{Peers: simring.Servers(12), Settings: settings, DeclaredBytes: 70e6})
			require.NoError(t, w.app.Put("k", "saved"))
			p := w.Voters(0)[5]
			p.Wipe()
			w.Run(test.down)
			p.SetLink(homeLink(10))
			p.Restart()
			w.requireSettled(0, 5*time.Minute)
			require.True(t, test.standbys == 0 || p.Holding(0) != nil && !p.Holding(0).Copying, "it stands by")
		})
	}
}

func TestAVoterWhoseDiskHangsIsReplacedAndNotBarred(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(5), Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
	var write func()
	write = func() {
		w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: "k", Value: []byte("v")}}})
		w.After(4*time.Second, write)
	}
	write()
	hung, other := w.Voters(0)[3], w.Voters(0)[2]
	hung.Disk().SetSync(time.Hour)
	barred := w.Await(4*time.Minute, func() bool { return len(other.Node.Status().Barred) > 0 })
	require.False(t, barred, "no honest peer is barred, whatever became of its disk")
	require.NotContains(t, w.Voters(0), hung)
}
