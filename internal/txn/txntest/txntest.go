// Package txntest runs arcs without agreement, for tests of what lies on top of it. Each arc has
// one voter, whose receipts are real.
package txntest

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/legacy"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Epoch is when tests begin.
const Epoch wire.Time = 1_800_000_000_000

// Ring is a charter, a store and one app.
type Ring struct {
	T         require.TestingT
	Trust     *identity.Trust
	Directory *lineage.Directory
	State     *kv.Memory
	Signer    identity.Signer
	Grant     wire.Grant

	steward identity.Signer
}

// NewRing founds a ring.
func NewRing(t require.TestingT) *Ring {
	steward := identity.Ed25519.Signer(identity.Seed{1})
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: steward.Key(), Admission: steward.Key()}}}
	charter := wire.Charter{Ring: identity.RingID(&council), Council: council, Settings: wire.Settings{Voters: 1}, Anchors: []wire.Anchor{{}}}
	trust, err := identity.NewTrust(identity.Ed25519,
		wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(steward, &charter)}})
	require.NoError(t, err)
	r := &Ring{
		T: t, Trust: trust, Directory: lineage.NewDirectory(trust, 8192), State: kv.NewMemory(),
		Signer: identity.Ed25519.Signer(identity.Seed{2}), steward: steward,
	}
	r.Become(wire.ID{7}, 0)
	return r
}

// Become makes the ring's app another one.
func (r *Ring) Become(app wire.ID, quotaBytes uint64) {
	r.Carry(wire.Card{Role: wire.RoleApp, Key: r.Signer.Key(), App: app, QuotaBytes: quotaBytes})
}

// Carry has the steward sign a card, and makes it the app's.
func (r *Ring) Carry(card wire.Card) {
	r.Grant = wire.Grant{Card: identity.Admit(r.Trust.Ring, r.steward, card)}
}

// ID makes an id from a number.
func ID(n int) (id wire.ID) {
	binary.BigEndian.PutUint64(id[8:], uint64(n))
	return id
}

// NameIn is the n-th key, of a group of its own, that lies in an arc.
func (r *Ring) NameIn(arc ring.Arc, n int) wire.Name {
	for i := 1; ; i++ {
		if name := (wire.Name{Group: ID(i), Key: ID(i)}); arc.Contains(name.Position(r.Grant.Card.App)) {
			if n--; n < 0 {
				return name
			}
		}
	}
}

// Vote signs transactions.
func (r *Ring) Vote(txns ...wire.Txn) wire.Entry {
	return wire.Entry{Step: wire.StepVote, Signed: txn.Sign(r.Trust, r.Signer, &r.Grant, txns...)}
}

// Arc is one arc of a Ring. Its Rules can be set to earlier ones for a while, so that it stores what those did.
type Arc struct {
	*Ring
	txn.Context
	Cohort *lineage.Proved
	// Clock is what its voter's clock reads, if that is not the arc's time.
	Clock wire.Time
}

// NewArc starts an empty arc.
func (r *Ring) NewArc(arc ring.Arc) *Arc {
	cohort, err := lineage.NewCohort(wire.Cohort{
		Arc: wire.Arc{Arc: arc}, Epoch: uint64(arc.Depth), Rules: lineage.Rules, Voters: []wire.Member{{ID: r.steward.Key(), Public: true}},
	})
	require.NoError(r.T, err)
	a := &Arc{Ring: r, Context: txn.Context{Arc: arc, Rules: lineage.Rules, Time: Epoch, Began: Epoch}, Cohort: &lineage.Proved{Cohort: cohort}}
	a.Cohort.Links = []wire.Link{{End: wire.Cert{Vote: wire.Vote{Commit: &wire.Commit{Next: []wire.Hash{cohort.ID}}}}}} // from the charter's empty anchor
	r.Directory.Add(a.Cohort)
	return a
}

// Split is the arc's halves, or nil if it cannot split now. It checks the arc's Tally.
func (a *Arc) Split() (halves []*Arc) {
	bytes, ok := txn.Split(a.State, a.Arc, a.Tally)
	if !ok {
		return nil
	}
	require.Equal(a.T, a.Tally.Bytes, bytes[0]+bytes[1])
	for i, arc := range a.Arc.Halves() {
		half := a.NewArc(arc)
		half.Rules, half.Height, half.Time, half.Began, half.Tally.Bytes = a.Rules, a.Height, a.Time, a.Time, bytes[i]
		halves = append(halves, half)
	}
	return halves
}

// Pass lets time go by in blocks that are close enough for it to settle.
func (a *Arc) Pass(span time.Duration) {
	for end := a.Time.Add(span); a.Time < end; a.Commit() {
		a.Time = min(end, a.Time.Add(time.Minute))
	}
}

// At is the arc's Context, with its voter's clock for the Clocks.
func (a *Arc) At() txn.Context {
	at, clock := a.Context, cmp.Or(a.Clock, a.Time)
	at.Clocks = wire.Clocks{Slow: clock, Fast: clock}
	return at
}

// Admit judges an entry as the arc's voter would.
func (a *Arc) Admit(entry wire.Entry) error {
	return txn.Admit(a.Trust, a.Directory, a.Arc, &entry, a.Time)
}

// View is the arc's state, and whatever some admitted entries decide.
func (a *Arc) View(entries ...wire.Entry) *txn.View {
	return &txn.View{State: a.State, At: a.At(), Find: func(body wire.Hash) (txn.Resolution, bool) {
		for i := range entries {
			if t := &entries[i].Signed.Txns[0]; entries[i].Step == wire.StepResolve && t.Hash() == body {
				return txn.Resolution{Entry: &entries[i], Txn: t}, true
			}
		}
		return txn.Resolution{}, false
	}}
}

// Commit admits and commits a block, and gives a receipt for each ticket.
func (a *Arc) Commit(entries ...wire.Entry) []wire.Receipt {
	a.Height++
	layer, effect := a.execute(entries)
	return a.certify(layer, effect)
}

// Fill commits the block that a pool picks, and checks that executing it gives the same.
func (a *Arc) Fill(pool *txn.Pool, now time.Duration, waitingReads ...*wire.Query) []wire.Receipt {
	a.Height++
	filled := kv.NewLayer(a.State)
	pool.Clock = a.Clock
	entries, picked := pool.Fill(filled, a.At(), now, waitingReads)
	require.NoError(a.T, txn.CheckClock(&wire.Block{Time: a.Time, Entries: entries}, cmp.Or(a.Clock, a.Time)))
	layer, effect := a.execute(entries)
	if legacy.Runs(a.Rules) {
		return a.certify(layer, effect)
	}
	require.Equal(a.T, effect, picked)
	digests, err := txn.AdmitBlock(a.Trust, a.Directory, a.Arc, entries, a.Time)
	require.NoError(a.T, err)
	checked, err := txn.Check(kv.NewLayer(a.State), a.At(), entries, digests)
	require.NoError(a.T, err, "voters take what Fill picks")
	require.Equal(a.T, effect, checked)
	require.Equal(a.T, sortedChanges(layer), sortedChanges(filled))
	return a.certify(layer, effect)
}

func sortedChanges(layer *kv.Layer) []kv.Change {
	changes := layer.Changes()
	slices.SortFunc(changes, func(a, b kv.Change) int { return strings.Compare(string(a.Key), string(b.Key)) })
	return changes
}

// execute takes the entries through their encoding, as a voter gets them.
func (a *Arc) execute(entries []wire.Entry) (*kv.Layer, txn.Effect) {
	var block wire.Block
	require.NoError(a.T, wire.Parse(wire.Append(nil, &wire.Block{Entries: entries}), &block))
	for _, entry := range block.Entries {
		_, err := txn.AdmitBlock(a.Trust, a.Directory, a.Arc, []wire.Entry{entry}, a.Time)
		require.NoError(a.T, err)
	}
	layer := kv.NewLayer(a.State)
	return layer, Execute(a.Rules, layer, a.At(), entries)
}

// Execute runs a block under the live rules, or under frozen ones.
func Execute(rules uint32, layer *kv.Layer, at txn.Context, entries []wire.Entry) txn.Effect {
	if at.Rules = rules; !legacy.Runs(rules) {
		return txn.Execute(layer, at, entries)
	}
	then := legacy.Context{Arc: at.Arc, Rules: rules, Height: at.Height, Time: at.Time, Began: at.Began, Tally: at.Tally, Full: at.Full, Clocks: at.Clocks}
	effect := legacy.Execute(layer, then, entries)
	return txn.Effect{Results: effect.Results, Tally: effect.Tally}
}

// Upgrade begins an epoch under the live rules.
func (a *Arc) Upgrade() {
	a.Rules, a.Began, a.Tally = lineage.Rules, a.Time, wire.Tally{Bytes: a.Tally.Bytes}
	a.Cohort.Start.Time = a.Time
}

func (a *Arc) certify(layer *kv.Layer, effect txn.Effect) []wire.Receipt {
	a.State.Write(layer.Changes())
	a.Tally = effect.Tally
	return a.sign(effect.Results)
}

// Forge is evidence of results that no block gave, as an arc whose voters lie could sign.
func (a *Arc) Forge(results ...wire.Result) wire.Receipt {
	results = slices.Clone(results)
	for i := range results {
		results[i].Arc = wire.Arc{Arc: a.Arc}
	}
	var all wire.Receipt
	for _, receipt := range a.sign(results) {
		all.Cert, all.Results = receipt.Cert, append(all.Results, receipt.Results...)
	}
	return txn.Evidence(&all)
}

func (a *Arc) sign(results []wire.Result) []wire.Receipt {
	if len(results) == 0 {
		return nil
	}
	leaves := make([]wire.Hash, len(results))
	for i := range leaves {
		leaves[i] = results[i].Hash()
	}
	tree := merkle.New(leaves)
	vote := wire.Vote{
		Cohort: a.Cohort.ID, Round: wire.Round{Step: a.Height}, Height: a.Height + 1,
		Commit: &wire.Commit{Time: a.Time, Results: tree.Root(), ResultCount: uint32(len(leaves))},
	}
	signature := a.steward.Sign(a.Trust.Digest(lineage.PurposeVote, &vote))
	cert := wire.Cert{Vote: vote, Quorum: wire.Quorum{Signers: 1, Signatures: []wire.Signature{signature}}}
	receipts := make([]wire.Receipt, len(leaves))
	for i, result := range results {
		receipts[i] = wire.Receipt{Cert: cert, Results: []wire.Proven{{Result: result, Index: uint32(i), Path: tree.Path(i)}}}
	}
	return receipts
}
