package formats

import (
	"cmp"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// unevenArc stopped when two of its four voters had applied a write, and its client had the receipt.
var unevenArc = ring.Arc{}.Halves()[0]

// uneven says how that arc's holders stood.
type uneven struct {
	// Group has the write's keys.
	Group string `json:"group"`
	// Mark is false for version 0.1, which had none.
	Mark bool `json:"mark"`
	// The voters Ahead have applied its block, and those Behind have only stored it.
	Ahead  []int `json:"ahead"`
	Behind []int `json:"behind"`
	// A request was invalid since it added to Unsuited. Its check of Checked, in the other arc, held then and no longer does.
	Checked  string `json:"checked"`
	Unsuited string `json:"unsuited"`
}

// write stores other records under each of rules 3, 4 and 5. From rules 5 on, its mark also excuses its own delete.
func (u *uneven) write() client.Txn {
	return client.Txn{RequestID: "uneven", Ops: []client.Op{
		{Kind: client.OpAdd, Key: u.Group + "/count", Amount: 7},
		{Kind: client.OpDelete, Key: u.Group + "/deleted"},
		{Kind: client.OpGet, Key: u.Group + "/deleted", Mark: u.Mark},
	}}
}

func (u *uneven) invalid() client.Txn {
	return client.Txn{
		RequestID: "invalid", Checks: []client.Check{{Key: u.Checked, Exists: new(false)}},
		Ops: []client.Op{{Kind: client.OpAdd, Key: u.Unsuited, Amount: 1}},
	}
}

// TestSaveUneven makes a fixture whose voters disagree unless its last block is run under the rules that
// committed it, and checks it like the kept ones.
func TestSaveUneven(t *testing.T) {
	t.Parallel()
	w := &world{t: t, dir: t.TempDir()}
	plan := steward.Plan{Dir: w.dir, Depth: new(uint8(1)), Capacity: 1e9, Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 64}}
	for i := range ringPeers {
		plan.Addrs = append(plan.Addrs, addrOf(i))
	}
	_, err := steward.MakeRing(plan)
	require.NoError(t, err)
	w.start()

	spare := w.accounts("invalid")
	u := &uneven{Group: "{g}", Mark: true, Checked: spare.From, Unsuited: spare.To}
	w.loop.Call(func() {
		for !unevenArc.Contains(w.client.Position(u.Group + "/count")) {
			u.Group = "{g" + u.Group[1:]
		}
	})
	m := &manifest{Keys: map[string]contents{}, Deleted: u.Group + "/deleted", Unresolved: w.accounts("later"), Uneven: u}
	for _, op := range []client.Op{
		{Kind: client.OpDelete, Key: u.Checked}, {Kind: client.OpDelete, Key: u.Unsuited},
		{Kind: client.OpPut, Key: u.Unsuited, Value: []byte("no counter")}, {Kind: client.OpPut, Key: m.Deleted, Value: []byte("soon")},
	} {
		w.do("", op)
	}
	require.ErrorIs(t, w.refusal(u.invalid()), &client.Error{Code: client.CodeInvalid})
	w.do("", client.Op{Kind: client.OpPut, Key: u.Checked, Value: []byte("since")})
	for _, key := range w.scan() {
		m.Keys[key] = w.read(key)
	}

	reply := w.leaveUneven(u)
	w.stop()
	delete(m.Keys, m.Deleted)
	m.Keys[u.Group+"/count"] = contents{Kind: client.KindCounter, Version: reply.Results[0].Version, Number: reply.Results[0].Number}
	m.Saved = time.Now().UTC()
	require.NoError(t, jsonfile.Write(filepath.Join(w.dir, receiptFile), reply.Receipt, jsonfile.Public))
	require.NoError(t, jsonfile.Write(filepath.Join(w.dir, manifestFile), m, jsonfile.Public))
	path := cmp.Or(*keep, filepath.Join(t.TempDir(), "fixture.zip"))
	w.pack(path)
	checkUneven(t, path, lineage.Rules)
}

// refusal is how a request ends that is not expected to commit.
func (w *world) refusal(txn client.Txn) error {
	failed := make(chan error, 1)
	w.loop.Post(func() { w.client.Do(txn, patience, func(_ client.Reply, err error) { failed <- err }) })
	return <-failed
}

func (w *world) unevenStatus(peer int) (status node.ArcStatus) {
	for _, arc := range w.peers[peer].Status().Arcs {
		if arc.Arc == unevenArc.String() {
			status = arc
		}
	}
	return status
}

// leaveUneven sends the write. Two voters hear nothing after the proposal whose certificate commits it,
// and the standbys hear nothing at all.
func (w *world) leaveUneven(u *uneven) client.Reply {
	deaf := map[int]bool{}
	var cohort wire.Hash
	for i, p := range w.peers {
		switch arc := w.unevenStatus(i); {
		case !slices.Contains(arc.Voters, p.Status().ID):
			deaf[i] = true
		case arc.Coordinator != p.Status().ID && len(u.Behind) < 2:
			u.Behind = append(u.Behind, i)
		default:
			u.Ahead, cohort = append(u.Ahead, i), arc.Cohort
		}
	}
	isWrite := func(e wire.Entry) bool { return len(e.Signed.Txns[0].Ops) == len(u.write().Ops) }
	var height uint64
	w.stall.change(func() {
		w.stall.deaf = func(peer int, m wire.Message) bool {
			was := deaf[peer]
			if p, ok := m.(*wire.Proposal); ok && p.Cohort == cohort && slices.Contains(u.Behind, peer) {
				if height == 0 && slices.ContainsFunc(p.Block.Entries, isWrite) {
					height = p.Block.Height
				}
				deaf[peer] = was || height > 0 && p.Certified != nil && p.Certified.Vote.Height >= height
			}
			return was
		}
	})
	reply := w.do(u.write().RequestID, u.write().Ops...)
	var written uint64
	w.stall.change(func() { written = height })
	applied := func(peer int) bool { return w.unevenStatus(peer).Height >= written }
	require.Eventually(w.t, func() bool { return applied(u.Ahead[0]) && applied(u.Ahead[1]) }, patience, poll)
	require.False(w.t, slices.ContainsFunc(u.Behind, applied))
	return reply
}
