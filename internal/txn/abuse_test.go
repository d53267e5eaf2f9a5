package txn_test

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// asDevice makes the arc's app sign as one of its devices.
func (a testArc) asDevice(device wire.Device) {
	signer := identity.Ed25519.Signer(identity.Seed{9})
	device.Key = signer.Key()
	device = identity.AdmitDevice(a.Trust.Ring, a.Signer, device)
	a.Signer, a.Grant.Device = signer, &device
}

// fillFrom commits, block by block, all that an honest coordinator picks from one entry.
func (a testArc) fillFrom(entry wire.Entry) (blocks int) {
	require.NoError(a.T, a.Admit(entry))
	pool := txn.NewPool()
	pool.BlockBytes = txn.MaxBlockBytes
	require.NoError(a.T, pool.Add(entry, 0))
	for ; pool.Len() > 0; blocks++ {
		a.Height++
		layer := kv.NewLayer(a.State)
		_, effect := pool.Fill(layer, a.Context, 0, nil)
		a.State.Write(layer.Changes())
		a.Tally = effect.Tally
	}
	return blocks
}

// An intent stores its grant, twice, and a device's card may name many groups.
func TestOneEntryCannotStoreManyTimesItsSize(t *testing.T) {
	a, _, _, far := twoArcs(t)
	a.Become(a.Grant.Card.App, 1000)
	a.Full = true
	quarters := a.Context.Arc.Halves()
	names := []wire.Name{a.NameIn(quarters[0], 0), a.NameIn(quarters[1], 0), far}
	groups := make([]wire.ID, 160_000)
	var checks []wire.Check
	for i, name := range names {
		groups[i], checks = name.Group, append(checks, wire.Check{Kind: wire.CheckVersion, Name: name})
	}
	app := a.Signer
	a.asDevice(wire.Device{ReadOnly: true, Groups: groups})
	txns := make([]wire.Txn, txn.MaxBatch)
	for i := range txns {
		txns[i] = a.request()
		txns[i].Checks = checks
	}
	entry := a.Vote(txns...)
	requireReason(t, wire.ReasonDenied, a.Admit(entry))

	a.Signer = app
	a.asDevice(wire.Device{ReadOnly: true, Groups: groups[:txn.MaxDeviceGroups]})
	for range 3 {
		for i := range txns {
			txns[i].Attempt++
		}
		a.fillFrom(a.Vote(txns...))
	}
	require.Less(t, a.Tally.Bytes, uint64(8<<20), "the largest card's intents stop at the overdraft")
}

func TestAReadOnlyDeviceCannotGrowAFullArc(t *testing.T) {
	a := newArc(t, ring.Arc{})
	a.Become(a.Grant.Card.App, 2<<20)
	name := a.NameIn(ring.Arc{}, 0)
	a.do(put(name, string(make([]byte, 1<<20))))
	a.asDevice(wire.Device{ReadOnly: true, Groups: []wire.ID{name.Group}})
	a.Full = true
	before, txns := a.Tally.Bytes, make([]wire.Txn, txn.MaxBatch)
	for i := range txns {
		txns[i] = a.request(get(name), get(name), get(name), get(name))
		txns[i].Checks = []wire.Check{{Kind: wire.CheckExists, Name: name}}
	}
	entry := a.Vote(txns...)
	blocks := a.fillFrom(entry)
	t.Logf("an entry of %d bytes stored %d in %d blocks, in a full arc and with a quota of 2 MiB", len(wire.Bytes(&entry)), a.Tally.Bytes-before, blocks)
	require.Less(t, a.Tally.Bytes-before, uint64(8<<20))
}

type metered struct {
	kv.Reader
	bytes, records int
}

func (m *metered) Get(key []byte) []byte {
	value := m.Reader.Get(key)
	m.bytes, m.records = m.bytes+len(value), m.records+1
	return value
}

func (m *metered) Scan(within kv.Range, visit func(key, value []byte) bool) {
	m.Reader.Scan(within, func(key, value []byte) bool {
		m.bytes, m.records = m.bytes+len(key)+len(value), m.records+1
		return visit(key, value)
	})
}

// This block fits a coordinator's very first block.
func TestASmallBlockDoesBoundedWork(t *testing.T) {
	const items = 3_000_000
	for name, prepare := range map[string]func(a testArc, run func(...wire.Txn)) wire.Txn{
		"a trim that is undone": func(a testArc, run func(...wire.Txn)) wire.Txn {
			list := a.NameIn(ring.Arc{}, 0)
			ops := make([]wire.Op, 500)
			for i := range ops {
				ops[i] = wire.Op{Kind: wire.OpAppend, Name: list}
			}
			for range items / 500 / 60 {
				txns := make([]wire.Txn, 60)
				for i := range txns {
					txns[i] = a.request(ops...)
				}
				run(txns[:30]...)
				run(txns[30:]...)
			}
			return wire.Txn{Ops: []wire.Op{{Kind: wire.OpTrim, Name: list, Item: math.MaxUint64}, {Kind: wire.OpRemove, Name: list, Item: 1}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk, err := store.Open(store.Config{Dir: t.TempDir(), Post: func(f func()) { f() }})
			require.NoError(t, err)
			defer disk.Close()
			a := newArc(t, ring.Arc{})
			attack := prepare(a, func(txns ...wire.Txn) {
				a.Height++
				layer := kv.NewLayer(disk)
				effect := txn.Execute(layer, a.Context, []wire.Entry{a.Vote(txns...)})
				require.Equal(t, wire.VerdictCommitted, effect.Results[len(txns)-1].Verdict)
				a.Tally = effect.Tally
				disk.Write(layer.Changes())
			})
			txns := make([]wire.Txn, txn.MaxBatch)
			for i := range txns {
				txns[i] = a.request(attack.Ops...)
				txns[i].Checks = attack.Checks
			}
			entry, pool := a.Vote(txns...), txn.NewPool()
			require.NoError(t, a.Admit(entry))
			pool.BlockBytes = 64 << 10
			require.NoError(t, pool.Add(entry, 0))
			state, began := &metered{Reader: disk}, time.Now()
			a.Height++
			entries, effect := pool.Fill(kv.NewLayer(state), a.Context, 0, nil)
			t.Logf("a block of %d bytes and %d transactions read %d records, %d MB, in %v",
				len(wire.Bytes(&wire.Block{Entries: entries})), len(effect.Results), state.records, state.bytes>>20, time.Since(began))
			require.Less(t, state.bytes, 512<<20)
		})
	}
}

// A refusal raises the floor in its id's memo, and so rewrites all the results that the memo holds.
// With RINGCOHORT_TEST_HUGE set (5 GB of disk), an unmetered block would pass Pebble's 4 GiB.
// That shows the crash itself, and is off because of the disk. Turn it on after changing how blocks are metered. See
// journal/metering.md.
func TestABlockOfRefusalsChangesBoundedBytes(t *testing.T) {
	entries := 1
	if os.Getenv("RINGCOHORT_TEST_HUGE") != "" {
		entries = 17
	}
	disk, err := store.Open(store.Config{Dir: t.TempDir(), MemoryBytes: 256 << 20, Post: func(f func()) { f() }})
	require.NoError(t, err)
	defer disk.Close()
	a := newArc(t, ring.Arc{})
	a.Become(a.Grant.Card.App, 2<<20)
	commit := func(request wire.Txn) {
		entry, layer := a.Vote(request), kv.NewLayer(disk)
		require.NoError(t, a.Admit(entry))
		a.Height++
		effect := txn.Execute(layer, a.Context, []wire.Entry{entry})
		require.Equal(t, wire.VerdictCommitted, effect.Results[0].Verdict)
		a.Tally = effect.Tally
		disk.Write(layer.Changes())
	}
	name := a.NameIn(ring.Arc{}, 0)
	commit(a.request(put(name, string(make([]byte, 1<<20)))))
	a.asDevice(wire.Device{ReadOnly: true, Groups: []wire.ID{name.Group}})
	a.Full = true
	pool := txn.NewPool()
	pool.BlockBytes = 512 << 10 // one step of growth from a coordinator's first limit
	for range entries {
		resends := make([]wire.Txn, txn.MaxBatch)
		for i := range resends {
			request := a.request(get(name), get(name), get(name), get(name))
			request.Checks = []wire.Check{{Kind: wire.CheckExists, Name: name}}
			commit(request)
			request.Ops = nil
			resends[i] = request
		}
		entry := a.Vote(resends...)
		require.NoError(t, a.Admit(entry))
		require.NoError(t, pool.Add(entry, 0))
	}
	a.Height++
	layer := kv.NewLayer(disk)
	picked, effect := pool.Fill(layer, a.Context, 0, nil)
	_, err = txn.AdmitBlock(a.Trust, a.Directory, a.Context.Arc, picked, a.Time)
	require.NoError(t, err)
	changes, changed := layer.Changes(), 0
	for _, change := range changes {
		changed += len(change.Value)
	}
	t.Logf("a block of %d bytes and %d transactions changes %d MB", len(wire.Bytes(&wire.Block{Entries: picked})), len(effect.Results), changed>>20)
	require.NotPanics(t, func() { disk.Write(changes) })
	require.Less(t, changed, 64<<20)
}
