package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// A fifth of 70 peers accept connections, so the cohort has the seven that it keeps seats for, and its standbys
// only dial out. A copy takes half a minute.
func fewPublic(t *testing.T) (w *honestRing, public []*simring.Peer) {
	peers := simring.Servers(70)
	for i := range peers {
		peers[i].NAT, peers[i].Link = i%5 != 0, homeLink(50)
	}
	w = newHonestRing(t, simring.Config{Peers: peers, Settings: unsplit, DeclaredBytes: 200e6})
	require.NoError(t, w.app.Put("k", "saved"))
	w.Run(time.Minute)
	public = publicAmong(w.Voters(0))
	require.Len(t, public, 7)
	return w, public
}

func TestOneDeathAfterSixRetirementsDoesNotStopAnArc(t *testing.T) {
	t.Parallel()
	w, public := fewPublic(t)
	began := w.Elapsed()
	for _, p := range public[1:] {
		p.Leave()
	}
	require.True(t, w.Await(20*time.Minute, func() bool { return !slices.ContainsFunc(public[1:], (*simring.Peer).Up) }))
	t.Logf("six were let go after %v, which left %d voters that accept connections", w.Elapsed()-began, len(publicAmong(w.Voters(0))))
	public[0].Kill()
	err := w.serves("k", 10*time.Minute)
	up, _ := w.census(0)
	t.Logf("%d of 19 voters are running", up)
	require.NoError(t, err)
}

func TestOneDeathAfterSixRestartsDoesNotStopAnArc(t *testing.T) {
	t.Parallel()
	w, public := fewPublic(t)
	for _, p := range public[1:] {
		p.PowerOff()
	}
	w.Run(70 * time.Second)
	t.Logf("%d voters accept connections, and %d of those are running", len(publicAmong(w.Voters(0))), w.seated(0, public[0]))
	public[0].Kill()
	for _, p := range public[1:] {
		p.Restart()
	}
	err := w.serves("k", 10*time.Minute)
	up, _ := w.census(0)
	t.Logf("%d of 19 voters are running, and %d standbys accept connections", up, len(publicAmong(w.Standbys(0))))
	require.NoError(t, err)
}
