package formats

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/backup"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var keep = flag.String("keep", "", "a new file in which to keep the fixture that TestSave, TestSaveUneven or TestSaveKilled makes")

// TestSave makes a fixture in today's formats, and checks it like the kept ones.
func TestSave(t *testing.T) {
	t.Parallel()
	w := &world{t: t, dir: t.TempDir()}
	// Six peers are too many for one arc of four, so it splits.
	plan := steward.Plan{Dir: w.dir, Depth: new(uint8(0)), Capacity: 1e9, Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 4}}
	for i := range ringPeers {
		plan.Addrs = append(plan.Addrs, addrOf(i))
	}
	made, err := steward.MakeRing(plan)
	require.NoError(t, err)
	m := &manifest{Keys: map[string]contents{}, Deleted: "deleted", Members: true}

	w.start()
	w.fill("before", m.Deleted)
	w.saveMembers(made.Steward)
	w.awaitAll("a split", func(s node.Status) bool { return len(s.Arcs) == 2 })
	w.stop()
	w.start() // which moves the stores' logs into tables
	m.Checkpoint = w.checkpoint(made.Steward)
	w.stall.bridged.Store(false)
	w.handOff()
	w.awaitBridge()
	w.fill("after", m.Deleted)
	m.Remembered, m.Unresolved = w.accounts("remembered"), w.accounts("unresolved")
	receipt := w.send(m.Remembered).Receipt
	client.LetWait(receipt, t.Context().Done())
	require.NoError(t, jsonfile.Write(filepath.Join(w.dir, receiptFile), receipt, jsonfile.Public))
	m.Uncommitted = w.accounts("uncommitted")
	for _, key := range w.scan() {
		m.Keys[key] = w.read(key)
	}
	w.saveDevice()
	w.saveExport()
	m.Exported = maps.Clone(m.Keys)
	m.Passing = w.savePassing()
	w.stall.change(func() { w.stall.resolutions = true })
	u := m.Unresolved
	w.send(u)
	m.Keys[u.From] = contents{Kind: client.KindCounter, Number: m.Keys[u.From].Number - u.Amount}
	m.Keys[u.To] = contents{Kind: client.KindCounter, Number: m.Keys[u.To].Number + u.Amount}
	w.leaveUncommitted(m)
	w.stop()

	m.Saved = time.Now().UTC()
	require.NoError(t, jsonfile.Write(filepath.Join(w.dir, manifestFile), m, jsonfile.Public))
	path := cmp.Or(*keep, filepath.Join(t.TempDir(), "fixture.zip"))
	w.pack(path)
	w.requireIntents()
	w.requireBridges()
	checkFixture(t, path)
}

// fill uses every kind of key and of op.
func (w *world) fill(stage, deleted string) {
	for i := range 4 {
		name, list := fmt.Sprint(stage, i), fmt.Sprint("list/", stage, i)
		w.do("",
			client.Op{Kind: client.OpPut, Key: "value/" + name, Value: []byte(strings.Repeat(name, i*i*10))},
			client.Op{Kind: client.OpAdd, Key: "counter/" + name, Amount: int64(100*i - 150)},
			client.Op{Kind: client.OpPut, Key: "{group}/" + name, Value: []byte(name)})
		var items []uint64
		for j := range 5 {
			items = append(items, w.do("", client.Op{Kind: client.OpAppend, Key: list, Value: fmt.Append(nil, "item", j)}).Results[0].Item)
		}
		w.do("", client.Op{Kind: client.OpTrim, Key: list, Item: items[0]})
		w.do("", client.Op{Kind: client.OpRemove, Key: list, Item: items[2]})
		w.do("", client.Op{Kind: client.OpReplace, Key: list, Item: items[3], Value: []byte("replaced")})
	}
	for range 2 {
		w.do("",
			client.Op{Kind: client.OpInsert, Key: "collection/" + stage, Value: []byte(stage)},
			client.Op{Kind: client.OpAppend, Key: "capped/" + stage, Value: []byte(stage), Keep: 1})
	}
	w.do("", client.Op{Kind: client.OpPut, Key: "expiring/" + stage, Value: []byte(stage), ExpiresAt: time.Now().AddDate(100, 0, 0)})
	w.do("", client.Op{Kind: client.OpPut, Key: deleted, Value: []byte(stage)})
	w.do("", client.Op{Kind: client.OpDelete, Key: deleted})
	w.do("", client.Op{Kind: client.OpPut, Key: "{group}" + deleted})
	w.do("", client.Op{Kind: client.OpDelete, Key: "{group}" + deleted})
}

const openingBalance int64 = 1000

// accounts opens one in each half of the ring.
func (w *world) accounts(name string) transfer {
	var keys [2]string
	for i := 0; slices.Contains(keys[:], ""); i++ {
		key := fmt.Sprint("account/", name, i)
		w.loop.Call(func() { keys[w.client.Position(key)>>63] = key })
	}
	for _, key := range keys {
		w.do("", client.Op{Kind: client.OpAdd, Key: key, Amount: openingBalance})
	}
	return transfer{RequestID: name, From: keys[0], To: keys[1], Amount: 7}
}

func (w *world) awaitAll(what string, done func(node.Status) bool) {
	require.Eventually(w.t, func() bool {
		return !slices.ContainsFunc(w.peers, func(p *peer.Peer) bool { return !done(p.Status()) })
	}, patience, poll, "waiting for "+what)
}

func (w *world) checkpoint(s *steward.Steward) (serial uint64) {
	access := steward.Access{Network: w, Patience: patience}
	draft, _, err := s.DraftCheckpoint(w.t.Context(), access, steward.Changes{Revoke: []wire.Key{{1}}})
	require.NoError(w.t, err)
	_, err = s.SignCheckpoint(draft)
	require.NoError(w.t, err)
	_, err = s.Publish(w.t.Context(), access)
	require.NoError(w.t, err)
	serial = draft.Checkpoint.Charter.Serial
	w.awaitAll("the checkpoint", func(s node.Status) bool { return s.Checkpoint == serial })
	return serial
}

func (w *world) saveDevice() {
	device, err := w.app().Device(identity.Ed25519, []string{"group"}, false, time.Time{})
	require.NoError(w.t, err)
	require.NoError(w.t, device.Save(filepath.Join(w.dir, deviceFile)))
}

func (w *world) saveExport() {
	spool, err := os.CreateTemp(w.t.TempDir(), "")
	require.NoError(w.t, err)
	defer spool.Close()
	db := w.connect(steward.AppFile)
	var export bytes.Buffer
	app, err := client.LoadApp(filepath.Join(w.dir, steward.AppFile))
	require.NoError(w.t, err)
	_, err = backup.Export{Client: db, App: app, Spool: spool, Progress: func(int, int) {}}.Run(w.t.Context(), &export)
	require.NoError(w.t, err)
	require.NoError(w.t, os.WriteFile(filepath.Join(w.dir, exportFile), export.Bytes(), 0o600))
}

// leaveUncommitted stops the ring's first half at a certified write, and its second at a certified handoff.
func (w *world) leaveUncommitted(m *manifest) {
	// A finisher's probe, or a repeated vote of the unresolved transfer, would stop the wrong block or half.
	isWithdrawal := func(e wire.Entry) bool { return e.Step == wire.StepVote && len(e.Signed.Txns[0].Ops) == 1 }
	w.stall.change(func() { w.stall.last = map[wire.Hash]*wire.Block{} })
	w.stall.await(w.t, func(b *wire.Block) bool { return slices.ContainsFunc(b.Entries, isWithdrawal) }, func() {
		w.loop.Post(func() { w.client.Do(m.Uncommitted.withdrawal(), patience, func(client.Reply, error) {}) })
	})
	key := m.Uncommitted.From
	m.Keys[key] = contents{Kind: client.KindCounter, Number: m.Keys[key].Number - m.Uncommitted.Amount}
	w.stall.await(w.t, func(b *wire.Block) bool { return len(b.Next) > 0 }, w.voterOf(ring.Arc{}.Halves()[1]).Leave)
}

func (w *world) voterOf(arc ring.Arc) *peer.Peer {
	return w.peers[slices.IndexFunc(w.peers, func(p *peer.Peer) bool {
		return slices.ContainsFunc(p.Status().Arcs, func(s node.ArcStatus) bool { return s.Arc == arc.String() && s.Role == node.RoleVoter })
	})]
}

// handOff has a voter leave, whose store then holds only what it has released.
func (w *world) handOff() {
	leaver := w.voterOf(ring.Arc{}.Halves()[0])
	leaver.Leave()
	require.Eventually(w.t, func() bool { return len(leaver.Status().Arcs) == 0 }, patience, poll, "waiting for a handoff")
}

// awaitBridge waits until a holder has been given one, which it then stores.
func (w *world) awaitBridge() {
	require.Eventually(w.t, w.stall.bridged.Load, patience, poll, "waiting for a bridge")
}

func (w *world) requireBridges() {
	stored := false
	for i := range ringPeers {
		w.withStore(i, func(disk kv.Disk) {
			disk.Scan(kv.Prefixed([]byte("nb")), func(_, value []byte) bool {
				var proof wire.Lineage
				stored = stored || wire.Parse(value, &proof) == nil && lineage.Bridged(&proof)
				return true
			})
		})
	}
	require.True(w.t, stored, "no store holds a bridge")
}

// withStore opens a stopped peer's store, and so changes it.
func (w *world) withStore(peer int, use func(kv.Disk)) {
	disk, err := store.Open(store.Config{Dir: filepath.Join(steward.HomeIn(w.dir, peer), "data")})
	require.NoError(w.t, err)
	use(disk)
	require.NoError(w.t, disk.Close())
}

func (w *world) requireIntents() {
	locked := 0
	for i := range ringPeers {
		w.withStore(i, func(disk kv.Disk) {
			txn.Intents(disk, ring.Arc{}, nil, func(wire.Hash, func() wire.Signed) bool { locked++; return true })
		})
	}
	require.Positive(w.t, locked, "no store holds the unresolved transfer")
}

func (w *world) pack(path string) {
	for i := range ringPeers {
		require.NoError(w.t, os.RemoveAll(filepath.Join(steward.HomeIn(w.dir, i), "data", "ballast")))
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(w.t, err)
	archive := zip.NewWriter(file)
	require.NoError(w.t, errors.Join(archive.AddFS(os.DirFS(w.dir)), archive.Close(), file.Close()))
}
