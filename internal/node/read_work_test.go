package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// countedDisk counts the bytes that a peer reads from its store.
type countedDisk struct {
	kv.Disk
	read func(bytes int)
}

func (d countedDisk) Get(key []byte) []byte {
	value := d.Disk.Get(key)
	d.read(len(value))
	return value
}

func (d countedDisk) Scan(within kv.Range, visit func(key, value []byte) bool) {
	d.Disk.Scan(within, func(key, value []byte) bool {
		d.read(len(key) + len(value))
		return visit(key, value)
	})
}

// A block may read 32 MiB. So is a round of reads bounded, which every voter runs on its one event loop.
// Both clients here are the ordinary one, with a read-only device's card.
func TestARoundOfReadsDoesBoundedWork(t *testing.T) {
	t.Parallel()
	const limit, requests = 8 * 32 << 20, 500
	for _, kind := range []string{"scans by an app with no keys", "gets of one large value"} {
		t.Run(kind, func(t *testing.T) {
			var w *world
			peers, most := simring.Servers(4), make([]int, 4)
			for i := range peers {
				var at time.Duration
				var bytes int
				peers[i].WrapDisk = func(disk kv.Disk) kv.Disk {
					return countedDisk{disk, func(more int) {
						if w == nil {
							return
						}
						if now := w.Peers[i].Elapsed(); now != at {
							at, bytes = now, 0
						}
						bytes += more
						most[i] = max(most[i], bytes)
					}}
				}
			}
			w = newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
			for i := range 100 {
				w.put(fmt.Sprint("photo", i), strings.Repeat("x", 1<<20))
			}
			w.Run(time.Minute)
			clear(most)

			name := map[bool]string{true: "other", false: "shop"}[strings.HasPrefix(kind, "scans")]
			file, err := w.Genesis.App(name).Device(sim.Scheme, nil, true, time.Time{})
			require.NoError(t, err)
			device := w.Connect(&file, sim.HostConfig{})
			_, err = device.Get("connects")
			require.NoError(t, err)
			for range requests {
				if name == "other" {
					device.Client.Scan("", 0, 5*time.Second, func(client.Page, error) {})
					continue
				}
				var ops []client.Op
				for range 128 {
					ops = append(ops, client.Op{Kind: client.OpGet, Key: "photo0"})
				}
				device.Go(client.Txn{Ops: ops})
			}
			w.Run(6 * time.Second)
			for i := range most {
				t.Logf("%v read %d MiB at one instant", w.Peers[i], most[i]>>20)
			}
			for i := range most {
				require.LessOrEqual(t, most[i], limit, "eight times what a block may read")
			}
		})
	}
}

// One app has 4,000 member records of 16 kB. A read-only device of another app, which has no keys at
// all, asks for the first page of a scan 100 times a second, for 20 s.
func TestScansOfAnEmptyAppDoNotStopAnotherApp(t *testing.T) {
	t.Parallel()
	peers, read := simring.Servers(4), make([]int, 4)
	for i := range peers {
		peers[i].WrapDisk = func(disk kv.Disk) kv.Disk { return countedDisk{disk, func(bytes int) { read[i] += bytes }} }
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	for batch := range 40 {
		var ops []client.Op
		for i := range 100 {
			ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("member/", batch, "/", i), Value: make([]byte, 16_000)})
		}
		_, err := w.app.Do(ops...)
		require.NoError(t, err)
	}
	w.Run(time.Minute)
	file, err := w.Genesis.App("empty").Device(sim.Scheme, nil, true, time.Time{})
	require.NoError(t, err)
	kiosk := w.Connect(&file, sim.HostConfig{})

	clear(read)
	var calls []*simring.Call
	pages := 0
	for i := range 2000 {
		kiosk.Client.Scan("", 1, 5*time.Second, func(_ client.Page, err error) {
			if err == nil {
				pages++
			}
		})
		if i%50 == 0 {
			calls = append(calls, w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "visits", Amount: 1}}}),
				w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "member/0/0"}}}))
		}
		w.Run(10 * time.Millisecond)
	}
	for i := range read {
		require.Less(t, read[i]/20, 48<<20, "bytes a second")
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(t, err)
	}
	require.NotZero(t, pages)
}
