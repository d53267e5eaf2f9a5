package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnEndedEpochsBlocksDoNotMakeAnArcFull(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(5), Arcs: 1, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 64}})
	for range 10 {
		w.put("k", string(make([]byte, 1<<20)))
	}
	w.put("k", "small")
	gone := w.voters("k")[0]
	gone.Leave()
	require.True(t, w.Await(time.Minute, func() bool { return !slices.Contains(w.voters("k"), gone) }), "set-up: the epoch ends")
	w.put("k", "small")
	for _, p := range w.voters("k") {
		used, _ := p.Disk().Usage()
		require.Greater(t, used, uint64(10<<20), "set-up: its blocks are kept")
		p.Disk().Resize(used)
	}
	w.Run(2 * time.Minute)
	w.put("another", "value")
}

func TestTheRecentBlocksOfManyArcsDoNotFillASmallDisk(t *testing.T) {
	t.Parallel()
	const diskBytes = 80 << 20
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 8, Settings: wire.Settings{Voters: 4, ArcPeers: 1}})
	for _, p := range w.Peers {
		p.Disk().Resize(diskBytes)
	}
	value := string(make([]byte, 500_000))
	for n := range 150 {
		w.put(fmt.Sprint("k", n%24), value)
		used, _ := w.Peers[0].Disk().Usage()
		require.Less(t, used, uint64(diskBytes*3/4), "after %d overwrites", n)
	}
	w.put("another", "value")
}

// wastefulDisk keeps all that was ever written, until it is purged.
type wastefulDisk struct {
	kv.Disk
	size, waste uint64
}

func (d *wastefulDisk) Write(changes []kv.Change, cleared ...kv.Range) {
	for _, change := range changes {
		d.waste += uint64(len(change.Value))
	}
	d.Disk.Write(changes, cleared...)
}

func (d *wastefulDisk) Purge(done func()) {
	d.waste = 0
	d.Disk.Purge(done)
}

func (d *wastefulDisk) Usage() (used, free uint64) {
	used, _ = d.Disk.Usage()
	return used + d.waste, d.size - min(d.size, used+d.waste)
}

func TestOverwrittenValuesArePurgedBeforeTheyFillASmallDisk(t *testing.T) {
	t.Parallel()
	var disk *wastefulDisk
	peers := simring.Servers(4)
	peers[0].WrapDisk = func(inner kv.Disk) kv.Disk {
		disk = &wastefulDisk{Disk: inner, size: 80 << 20}
		return disk
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	for n := range 100 {
		w.put(fmt.Sprint("k", n%8), string(make([]byte, 500_000)))
		_, free := disk.Usage()
		require.Greater(t, free, disk.size/10, "after %d overwrites", n)
	}
}
