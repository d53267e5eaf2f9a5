package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// formerCohort backs up an arc's four voters, gives all their seats to others, and saves a write. It returns
// the four, stopped for so long that the others seldom call them, with their homes restored.
func formerCohort(t *testing.T, founders, newcomers int) (*world, []*simring.Peer) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(founders), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	w.Filter(nil)
	w.put("k", "old")
	w.Run(3 * time.Second)
	former := w.voters("k")
	replaceAndRestore(w, former, newcomers)
	return w, former
}

func replaceAndRestore(w *world, former []*simring.Peer, newcomers int) {
	var backups []*kv.Memory
	for _, p := range former {
		backups = append(backups, p.Disk().Backup())
	}
	for range newcomers {
		w.Join(simring.PeerConfig{})
	}
	w.Run(time.Minute)
	for _, p := range former {
		p.Kill()
		require.True(w.t, w.Await(10*time.Minute, func() bool { return !slices.Contains(w.voters("k"), p) }), "set-up: it loses its seat")
		w.Run(10 * time.Second)
		w.expect("k", "old") // so that the client follows
	}
	w.put("k", "saved")
	w.Run(20 * time.Minute)
	for i, p := range former {
		p.Disk().Restore(backups[i])
	}
}

func hostsOf(peers []*simring.Peer) (hosts []*sim.Host) {
	for _, p := range peers {
		hosts = append(hosts, p.Host)
	}
	return hosts
}

func (w *world) cutOffTheRest(former []*simring.Peer) (heal func()) {
	return w.Partition(hostsOf(slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return slices.Contains(former, p) }))...)
}

// staleRead reports whether a new client that reaches only the former voters is given the old value.
func (w *world) staleRead(former []*simring.Peer) bool {
	file := *w.app.File
	file.Peers = nil
	for _, p := range former {
		file.Peers = append(file.Peers, wire.Hint{ID: p.ID(), Addr: p.Addr().Dial})
	}
	app := w.Connect(&file, sim.HostConfig{})
	defer app.Kill()
	defer w.Cut(func(from, to *sim.Host) bool { return from == app.Host && !slices.Contains(hostsOf(former), to) })()
	got, err := app.Get("k")
	return err == nil && string(got.Value) == "old"
}

func TestARestoredFormerCohortAsksItsNeighboursBeforeItServes(t *testing.T) {
	w, former := formerCohort(t, 10, 0)
	restartAll(former)
	require.False(t, w.staleRead(former))
	w.expect("k", "saved")
}

// Their disks name nobody else, so they serve until they are called, as in K3.
func TestARestoredFormerCohortStopsOnceItHearsFromAnyoneElse(t *testing.T) {
	w, former := formerCohort(t, 4, 6)
	heal := w.cutOffTheRest(former)
	restartAll(former)
	require.True(t, w.staleRead(former), "set-up")
	called := false
	w.Filter(func(from, to *sim.Host, _ wire.Message) bool {
		called = called || slices.Contains(hostsOf(former), to) && !slices.Contains(hostsOf(former), from) && w.Peer(from.ID()) != nil
		return true
	})
	heal()
	require.True(t, w.RunUntil(5*time.Minute, func() bool { return called }), "set-up: somebody calls")
	w.Run(2 * time.Second)
	require.False(t, w.staleRead(former))
	w.expect("k", "saved")
}

// The outsiders that their disks name hold nothing, and have not heard of the handoffs. Those that do hold the arc call nobody.
func TestARestoredFormerCohortAsksThePeersThatItsNeighboursName(t *testing.T) {
	t.Parallel()
	founders := simring.Servers(7)
	for i := range founders[4:] {
		founders[4+i].Metered = true
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: founders, Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	w.Filter(nil)
	idle := w.Peers[4:7]
	require.True(t, w.Await(10*time.Minute, func() bool {
		return !slices.ContainsFunc(idle, func(p *simring.Peer) bool { return len(p.Node.Status().Arcs) > 0 })
	}), "set-up")
	w.put("k", "old")
	w.Run(time.Minute)
	former := w.voters("k")
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		_, news := m.(*wire.Located)
		return !news || !slices.Contains(hostsOf(idle), to)
	})
	replaceAndRestore(w, former, 4)
	asked := map[*sim.Host]bool{}
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		_, asks := m.(*wire.Locate)
		asked[to] = asked[to] || asks && slices.Contains(hostsOf(former), from)
		return !slices.Contains(hostsOf(former), to) || !slices.Contains(hostsOf(w.Peers[7:]), from) || asked[from]
	})
	restartAll(former)
	require.False(t, w.staleRead(former))
}
