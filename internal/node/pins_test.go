package node_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func smallRing(t *testing.T, peers []simring.PeerConfig, arcs uint) *world {
	return newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: arcs, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
}

func (w *world) device(groups []string, readOnly bool) *simring.App {
	file, err := w.app.File.Device(w.Genesis.Scheme, groups, readOnly, time.Time{})
	require.NoError(w.t, err)
	return w.Connect(&file, sim.HostConfig{})
}

func (w *world) withQuota(bytes uint64) *client.App {
	file := *w.app.File
	file.Grant.Card.QuotaBytes, file.Grant.Card.WholeRing = bytes, true
	file.Grant.Card = identity.Admit(w.Genesis.ID, w.Genesis.Admission, file.Grant.Card)
	return &file
}

// takePin takes a new pin through some phases, in the arc of a position. Its hold is as long as can be.
func (w *world) takePin(reader *simring.App, at ring.Position, phases ...wire.PinPhase) (err error) {
	pin := client.Pin{Arc: ring.ArcAt(at, uint8(len(w.Arc(at).Arc)-1)), ID: w.Rand().Uint64()}
	for !pin.Arc.Contains(pin.Name.Position(reader.Client.App())) {
		pin.Name.Group[0]++
	}
	for _, phase := range phases {
		for pin.Phase != phase && err == nil {
			done := false
			reader.Client.MovePin(pin, phase, time.Hour.Milliseconds(), reader.Timeout, func(p client.Pin, failed error) { pin, err, done = p, failed, true })
			require.True(w.t, w.RunUntil(time.Minute, func() bool { return done }))
			require.NotEqual(w.t, wire.PinEnded, pin.Phase)
		}
	}
	return err
}

func TestADevicesHoldsStopOnlyItsOwnAppsWritesAndOnlyWhileItRepeatsThem(t *testing.T) {
	t.Parallel()
	w := smallRing(t, simring.Servers(5), 1)
	w.put("key", "old")
	for _, limited := range []*simring.App{w.device([]string{"key"}, false), w.device(nil, true)} {
		require.ErrorIs(t, w.takePin(limited, 0, wire.PinHeld), &client.Error{Code: client.CodeDenied})
	}
	device, other, before := w.device(nil, false), w.NewApp("other"), w.Arc(0)
	var held, free []*simring.Call
	for range 4 {
		require.NoError(t, w.takePin(device, 0, wire.PinHeld))
		for i := range 200 {
			put := client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint("key", i)}}}
			held = append(held, w.app.Go(put))
			free = append(free, other.Go(put), w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: put.Ops[0].Key}}}))
			w.Run(100 * time.Millisecond)
		}
	}
	require.Error(t, held[0].Err)
	w.Run(txn.MaxHold - 20*time.Second)
	for _, call := range held {
		require.True(t, call.Done)
	}
	for _, call := range free {
		require.NoError(t, call.Err)
		require.Less(t, call.Took, time.Second)
	}
	require.Less(t, w.put("key", "new"), time.Second)
	require.Equal(t, before.Term, w.Arc(0).Term, "the coordinator was blamed for the holds")
}

func TestWhatADeadReadersPinKeptLeavesTheFilesOfAnIdleRing(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(4)
	disk := newMirrored(t)
	peers[0].WrapDisk = func(d kv.Disk) kv.Disk { disk.Disk = d; return disk }
	w := smallRing(t, peers, 1)
	var sealed []byte
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if submit, ok := m.(*wire.Submit); ok && sealed == nil && len(submit.Entries[0].Signed.Txns[0].Ops) > 0 {
			sealed = submit.Entries[0].Signed.Txns[0].Ops[0].Value
		}
		return true
	}
	w.put("key", "private")
	require.NoError(t, w.takePin(w.NewApp("shop"), 0, wire.PinHeld, wire.PinReleased))
	_, err := w.app.Do(client.Op{Kind: client.OpDelete, Key: "key"})
	require.NoError(t, err)
	kept := func() (found bool) {
		disk.Scan(kv.Prefixed([]byte("d")), func(_, value []byte) bool {
			found = bytes.Contains(value, sealed)
			return !found
		})
		return found
	}
	w.Run(85 * time.Minute)
	require.True(t, kept())
	for _, p := range w.Peers {
		p.Restart()
	}
	w.Run(20 * time.Minute)
	require.False(t, kept())
	w.Run(node.ErasedWithin - 105*time.Minute)
	require.Eventually(t, func() bool { return !disk.holds(sealed) }, 10*time.Second, 50*time.Millisecond)
}

func TestADeadReadersCopiesDoNotKeepTheQuotaFromOtherArcs(t *testing.T) {
	t.Parallel()
	w := smallRing(t, simring.Servers(4), 2)
	app := w.Connect(w.withQuota(32_000_000), sim.HostConfig{})
	app.Timeout = time.Minute
	groups := [2]string{}
	for i := 0; groups[0] == "" || groups[1] == ""; i++ {
		groups[app.Position(fmt.Sprint("{", i, "}"))>>63] = fmt.Sprint("{", i, "}")
	}
	fill := func(group string, megabytes int) {
		for i := range megabytes {
			require.NoError(t, app.Put(fmt.Sprint(group, i), strings.Repeat("v", 1_000_000)), i)
		}
	}
	fill(groups[0], 7)
	require.NoError(t, w.takePin(app, 0, wire.PinHeld, wire.PinReleased))
	fill(groups[0], 7)
	fill(groups[1], 24)
}

// exportLedger has a payment made in every gap, by a client with the app's own file.
func exportLedger(t *testing.T, accounts int, gap time.Duration, readOnly bool) {
	exportLedgerBy(t, accounts, gap, func(w *world) *simring.App {
		if !readOnly {
			return w.device(nil, false)
		}
		file, err := w.app.File.BackupDevice(w.Genesis.Scheme, time.Time{})
		require.NoError(t, err)
		return w.Connect(&file, sim.HostConfig{})
	})
}

func exportLedgerBy(t *testing.T, accounts int, gap time.Duration, device func(*world) *simring.App) {
	inBubble(t, func(t *testing.T) {
		w := smallRing(t, simring.Servers(4), 4)
		for first := 0; first < accounts; first += 100 {
			var ops []client.Op
			for i := range 100 {
				ops = append(ops, client.Op{Kind: client.OpAdd, Key: account(first + i), Amount: 100})
			}
			_, err := w.app.Do(ops...)
			require.NoError(t, err)
		}
		var pay func()
		pay = func() {
			w.app.Go(client.Txn{Ops: []client.Op{
				{Kind: client.OpAdd, Key: account(w.Rand().IntN(accounts)), Amount: -1}, {Kind: client.OpAdd, Key: account(w.Rand().IntN(accounts)), Amount: 1},
			}})
			w.After(gap, pay)
		}
		pay()
		reader := w.exporters(t, device(w))[0]
		var export exported
		w.await(time.Hour, func() { export = reader.export(t.Context()) })
		require.NoError(t, export.err)
		var sum int64
		for _, c := range export.got {
			sum += c.Number
		}
		require.EqualValues(t, 100*accounts, sum)
	})
}

func TestADeviceExportsALedgerInUseOverSlowLinks(t *testing.T) {
	exportLedger(t, 5000, time.Second, false)
}

// About 20 keys change in each round, far fewer than one transaction can read.
func TestADeviceThatMayOnlyReadExportsALedgerInUse(t *testing.T) {
	exportLedger(t, 5000, time.Second, true)
}

func TestADeviceWithNoRightToSnapshotsExportsALedgerInUse(t *testing.T) {
	if openbug.Fails(t, "R220", "found no instant to export") {
		return
	}
	exportLedgerBy(t, 5000, time.Second, func(w *world) *simring.App { return w.device(nil, true) })
}
