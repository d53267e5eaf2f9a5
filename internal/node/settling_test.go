package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func oneCohort(t *testing.T, peers []simring.PeerConfig) *world {
	t.Helper()
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: uint8(len(peers)), ArcPeers: 64},
	})
	w.put("k", "v")
	return w
}

// termsIn runs for a time, and counts the terms that begin.
func (w *world) termsIn(d time.Duration) int {
	began, before := map[uint64]bool{}, w.arc("k").Term
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if end, ok := m.(*wire.TermEnd); ok && end.Term > before {
			began[end.Term] = true
		}
		return true
	}
	w.Run(d)
	w.pass = nil
	return len(began)
}

// Three of seven voters can coordinate. Each keeps its commit certificates from three others, who
// depose it and shun it. No voter blames more than f, and every coordinator is shunned by more.
func TestVotersWhoseGrudgesDifferSettleOnOneCoordinator(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(7)
	for i := range peers {
		peers[i].NAT = i >= 3
	}
	w := oneCohort(t, peers)
	wronged := map[*simring.Peer][]*simring.Peer{
		w.Peers[0]: {w.Peers[1], w.Peers[3], w.Peers[4]},
		w.Peers[1]: {w.Peers[2], w.Peers[5], w.Peers[6]},
		w.Peers[2]: {w.Peers[0], w.Peers[3], w.Peers[5]},
	}
	for range wronged {
		coordinator, height := w.coordinator("k"), w.arc("k").Height
		victims := simring.Hosts(wronged[coordinator]...)
		w.pass = func(_, to *sim.Host, m wire.Message) bool {
			var cert *wire.Cert
			switch m := m.(type) {
			case *wire.Chain:
				cert = m.High
			case *wire.Summons:
				cert = &m.Cert
			}
			return cert == nil || !slices.Contains(victims, to) || cert.Vote.Height <= height+1
		}
		w.put("k", "withheld")
		require.True(t, w.RunUntil(time.Minute, func() bool { return w.coordinator("k") != coordinator }))
		w.pass = nil
		w.Run(2 * time.Second)
	}
	seat := func() int { return slices.Index(w.voters("k"), w.coordinator("k")) }
	for end := w.Elapsed() + 11*time.Minute; w.Elapsed() < end; {
		before, term := seat(), w.arc("k").Term
		if terms := w.termsIn(5 * time.Second); terms > 0 {
			require.Equal(t, 1, terms)
			require.Less(t, w.arc("k").Term-term, uint64(len(wronged)), "a coordinator was deposed, and did not pass")
			require.Less(t, seat(), before, "the role may only go back to a nearer voter, as the grudges expire")
		}
	}
	require.Zero(t, w.termsIn(10*time.Minute))
	w.put("k", "settled")
}

// The entry's client has gone quiet, as one does while older requests are being answered.
func TestLostRelaysDeposeNobody(t *testing.T) {
	t.Parallel()
	w := oneCohort(t, simring.Servers(7))
	busy := w.openBank(100 * time.Millisecond)
	coordinator, term, lostUntil := w.coordinator("k"), w.arc("k").Term, w.Elapsed()+3*time.Second
	var call *simring.Call
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		if !ok || to != coordinator.Host || submit.Entries[0].Signed.Txns[0].Ops[0].Kind != wire.OpPut {
			return true
		}
		return submit.Relayed && w.Elapsed() > lostUntil
	}
	call = w.app.Go(putOf("k", "late"))
	_, err := call.Wait()
	require.NoError(t, err)
	require.Equal(t, term, w.arc("k").Term)
	require.Equal(t, 1.0, busy.audit())
}

// starve lets a peer run for about a fifth of the time, in spells, as on a machine with too much to do.
func (w *world) starve(p *simring.Peer, longest time.Duration) {
	p.Freeze()
	w.After(time.Duration(w.Rand().Int64N(int64(longest))), func() {
		p.Thaw()
		w.After(time.Duration(w.Rand().Int64N(int64(longest/4))), func() { w.starve(p, longest) })
	})
}

func (w *world) writeEvery(gap time.Duration) {
	w.app.Go(putOf("k", "busy"))
	w.After(gap, func() { w.writeEvery(gap) })
}

func TestBusyMachinesKeepTheirCoordinator(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{500 * time.Millisecond, time.Second} {
		w := oneCohort(t, mixed(19))
		w.writeEvery(200 * time.Millisecond)
		for _, p := range w.Peers {
			w.starve(p, stall)
		}
		require.Zero(t, w.termsIn(40*time.Second), stall)
	}
}

func TestACoordinatorThatAloneIsBusyIsReplacedOnce(t *testing.T) {
	t.Parallel()
	w := oneCohort(t, mixed(19))
	w.writeEvery(200 * time.Millisecond)
	w.starve(w.coordinator("k"), time.Second)
	require.Equal(t, 1, w.termsIn(30*time.Second))
}

// The reads ask for 1.6 times what the coordinator's uplink carries.
func TestLargeReadsNeitherDeposeTheCoordinatorNorStarveWrites(t *testing.T) {
	t.Parallel()
	w := oneCohort(t, mixed(19))
	w.put("photo", strings.Repeat("x", 100_000))
	for _, p := range w.Peers {
		p.SetLink(sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 1.25e6})
	}
	const seconds, reads, writes = 15, 300, 75
	reader, calls := w.NewApp("shop"), []*simring.Call{}
	for i := range time.Duration(reads) {
		w.After(i*seconds*time.Second/reads, func() { reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "photo"}}}) })
	}
	for i := range time.Duration(writes) {
		w.After(i*seconds*time.Second/writes, func() { calls = append(calls, w.app.Go(putOf("k", "v"))) })
	}
	require.Zero(t, w.termsIn((seconds+6)*time.Second))
	for _, call := range calls {
		require.NoError(t, call.Err)
	}
}

// Slow rounds are no sign of a full uplink then.
func TestBusyMachinesStillServeLargeReads(t *testing.T) {
	t.Parallel()
	w := oneCohort(t, mixed(19))
	w.put("photo", strings.Repeat("x", 100_000))
	for _, p := range w.Peers {
		w.starve(p, time.Second)
	}
	var calls []*simring.Call
	for range 200 {
		calls = append(calls, w.NewApp("shop").Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "photo"}}}))
		w.Run(100 * time.Millisecond)
	}
	w.Run(10 * time.Second)
	late := calls[100:] // the window has opened by then
	answered := slices.DeleteFunc(slices.Clone(late), func(call *simring.Call) bool { return call.Err != nil })
	require.GreaterOrEqual(t, len(answered), len(late))
}
