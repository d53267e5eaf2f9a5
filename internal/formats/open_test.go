package formats

import (
	"archive/zip"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/backup"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
)

// The parts of a fixture, beside a whole ring's directory.
const (
	manifestFile = "manifest.json"
	receiptFile  = "receipt.json"
	deviceFile   = "device.json"
	exportFile   = "export.jsonl"
)

// manifest is what the ring had told its app when it was saved.
type manifest struct {
	Saved time.Time           `json:"saved"`
	Keys  map[string]contents `json:"keys"`
	// Deleted was written, and then deleted.
	Deleted    string `json:"deleted"`
	Checkpoint uint64 `json:"checkpoint"`
	// Remembered is the transfer that the receipt is for.
	Remembered transfer `json:"remembered"`
	// Unresolved has committed, and both its keys are still locked.
	Unresolved transfer `json:"unresolved"`
	// Uncommitted's withdrawal is in a block that is certified, and not yet committed.
	Uncommitted transfer `json:"uncommitted"`
	// Exported is the keys as the export has them.
	Exported map[string]contents `json:"exported"`
	// Members is whether it has the app that saveMembers makes.
	Members bool `json:"members,omitempty"`
	// Passing is set from version 0.5 on.
	Passing *passing `json:"passing,omitempty"`
	// Payers is set in a fixture that TestSaveKilled made.
	Payers map[string]payer `json:"payers,omitempty"`
	// Uneven is set in a fixture that TestSaveUneven made.
	Uneven *uneven `json:"uneven,omitempty"`
}

type contents struct {
	Kind client.Kind `json:"kind"`
	// Version is 0 if it was not yet known.
	Version   uint64            `json:"version"`
	Value     string            `json:"value,omitempty"`
	Number    int64             `json:"number,omitempty"`
	Items     map[uint64]string `json:"items,omitempty"`
	ExpiresAt time.Time         `json:"expires_at,omitzero"`
}

type transfer struct {
	RequestID string `json:"request_id"`
	From      string `json:"from"`
	To        string `json:"to"`
	Amount    int64  `json:"amount"`
}

func (t transfer) withdrawal() client.Txn {
	return client.Txn{RequestID: t.RequestID, Ops: []client.Op{{Kind: client.OpAdd, Key: t.From, Amount: -t.Amount}}}
}

func (w *world) send(t transfer) client.Reply {
	return w.do(t.RequestID,
		client.Op{Kind: client.OpAdd, Key: t.From, Amount: -t.Amount, Min: new(int64(0))},
		client.Op{Kind: client.OpAdd, Key: t.To, Amount: t.Amount})
}

func (w *world) read(key string) contents {
	return contentsOf(w.do("", client.Op{Kind: client.OpGet, Key: key}).Results[0])
}

func contentsOf(got client.Result) contents {
	c := contents{Kind: got.Kind, Version: got.Version, Value: string(got.Value), Number: got.Number, ExpiresAt: got.ExpiresAt}
	if len(got.Items) > 0 {
		c.Items = map[uint64]string{}
	}
	for _, item := range got.Items {
		c.Items[item.ID] = string(item.Value)
	}
	return c
}

// release is the fixtures that one release saved: what TestSave kept, and what TestSaveUneven did.
type release struct {
	name         string
	rules        uint32
	ring, uneven string
}

var releases = []release{
	{"0.1", 3, "testdata/v1.zip", "testdata/v1-uneven.zip"},
	{"0.2", 4, "testdata/v2.zip", "testdata/v2-uneven.zip"},
	{"0.3", 5, "testdata/v3.zip", "testdata/v3-uneven.zip"},
	{"0.4", 6, "testdata/v4.zip", "testdata/v4-uneven.zip"},
	{"0.5", 7, "testdata/v5.zip", "testdata/v5-uneven.zip"},
}

func forEachRelease(t *testing.T, test func(*testing.T, release)) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			test(t, r)
		})
	}
}

func TestEveryReleasesRingStillOpens(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r release) { checkFixture(t, r.ring) })
}

func checkFixture(t *testing.T, path string) {
	t.Run("receipt", func(t *testing.T) {
		w, m := unpack(t, path)
		receipt, err := os.ReadFile(filepath.Join(w.dir, receiptFile))
		require.NoError(t, err)
		proved, err := client.VerifyReceipt(identity.Ed25519, w.app(), receipt)
		require.NoError(t, err)
		require.Len(t, proved.Arcs, 2)
		require.Equal(t, m.Remembered.To, proved.Ops[1].Key)
		require.Equal(t, m.Remembered.Amount, proved.Ops[1].Amount)
	})
	t.Run("steward", func(t *testing.T) {
		w, m := unpack(t, path)
		s, err := steward.Open(filepath.Join(w.dir, steward.StewardDir))
		require.NoError(t, err)
		trust, err := s.Trust()
		require.NoError(t, err)
		require.Equal(t, m.Checkpoint, trust.Charter().Serial)
	})
	t.Run("a minute later", func(t *testing.T) {
		w, m := reopen(t, path, time.Minute)
		w.send(m.Remembered)
		w.send(m.Unresolved)
		withdrawal := m.Uncommitted.withdrawal()
		w.do(withdrawal.RequestID, withdrawal.Ops...)
		if m.Passing != nil {
			w.checkPassing(m)
		}
		w.checkKeys(m)
	})
	t.Run("device", func(t *testing.T) {
		w, m := reopen(t, path, 0)
		device := w.connect(deviceFile)
		got, err := device.Get(t.Context(), "{group}/after1")
		require.NoError(t, err)
		require.Equal(t, m.Keys["{group}/after1"].Value, string(got.Value))
		_, err = device.Get(t.Context(), "value/after1")
		require.ErrorIs(t, err, ringcohort.ErrDenied)
		if m.Members {
			w.checkMembers()
		}
	})
	t.Run("export", func(t *testing.T) {
		w, m := unpack(t, path)
		checkExport(t, filepath.Join(w.dir, exportFile), m.Exported)
	})
	t.Run("ten years later", func(t *testing.T) {
		w, m := reopen(t, path, 10*365*24*time.Hour)
		w.checkKeys(m)
	})
}

// checkExport imports an export into an empty app.
func checkExport(t *testing.T, path string, want map[string]contents) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	db, err := ringcohort.Open(peertest.Start(t, peertest.Config{Peers: 4, Voters: 4}).AppFile)
	require.NoError(t, err)
	defer db.Close()
	imported, err := backup.Import{Client: db, Progress: func(int, int) {}}.Run(t.Context(), file)
	require.NoError(t, err)
	require.Equal(t, len(want), imported.Written)
	for key, want := range want {
		got, err := db.Get(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, want.Kind, got.Kind, key)
		require.Equal(t, want.Value, string(got.Value), key)
		require.Equal(t, want.Number, got.Number, key)
		require.Equal(t, want.ExpiresAt, got.ExpiresAt, key)
		require.Len(t, got.Items, len(want.Items), key)
		for i, id := range slices.Sorted(maps.Keys(want.Items)) {
			require.Equal(t, want.Items[id], string(got.Items[i].Value), key)
		}
	}
}

func unpack(t *testing.T, path string) (*world, *manifest) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	w := &world{t: t, dir: t.TempDir()}
	require.NoError(t, os.CopyFS(w.dir, archive))
	for i := range ringPeers {
		require.NoError(t, peer.Home(steward.HomeIn(w.dir, i)).AcceptCopy())
	}
	m, err := jsonfile.Read[manifest](filepath.Join(w.dir, manifestFile))
	require.NoError(t, err)
	return w, m
}

// reopen starts a fixture's ring some time after it was saved, or today if that is 0.
func reopen(t *testing.T, path string, after time.Duration) (*world, *manifest) {
	w, m := unpack(t, path)
	if after > 0 {
		w.offset = time.Until(m.Saved.Add(after))
	}
	w.start()
	for i, p := range w.peers {
		require.NoDirExists(t, filepath.Join(steward.HomeIn(w.dir, i), "data.damaged"))
		require.Equal(t, m.Checkpoint, p.Status().Checkpoint)
	}
	return w, m
}

// checkKeys reads everything, and then writes to the keys that were locked.
func (w *world) checkKeys(m *manifest) {
	for key, want := range m.Keys {
		got := w.read(key)
		if want.Version == 0 {
			got.Version = 0
		}
		require.Equal(w.t, want, got, key)
	}
	require.Zero(w.t, w.read(m.Deleted))
	require.ElementsMatch(w.t, slices.Collect(maps.Keys(m.Keys)), w.scan())

	again := m.Unresolved
	again.RequestID += " again"
	w.send(again)
	require.Equal(w.t, m.Keys[again.To].Number+again.Amount, w.read(again.To).Number)
}
