package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// f + 1 keys of a cohort that the app's own checkpoint has retired invent a successor with a high
// epoch. Every cohort since that checkpoint is honest.
func TestRetiredKeysCannotForgeAReceiptThatLooksCurrent(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	keys := w.keysApart()
	founders := w.At(0)
	arc := founders.Arc.Arc
	present := founders.HandOver(w.Outsiders()[:7], arc)[0]
	checkpoint := *w.Trust.Charter()
	checkpoint.Serial, checkpoint.Anchors = 1, []wire.Anchor{present.Anchor(), checkpoint.Anchors[1]}
	leaked := founders.Peers[:founders.Faults()+1]
	for _, p := range leaked {
		checkpoint.Revoked = append(checkpoint.Revoked, p.ID)
	}
	steward := identity.Ed25519.Signer(identity.Seed{0xff})
	w.app.Charters = append(slices.Clone(w.app.Charters), wire.SignedCharter{Charter: checkpoint, Endorsements: []wire.Endorsement{identity.Endorse(steward, &checkpoint)}})

	// The forger has the founders' last link, which is public, three of their seven keys, and keys of its own.
	own := w.Outsiders()[7:]
	bridge := w.Invent(arc, 1000, slices.Concat(leaked, own[:4]))
	bridge.Links = present.Links
	fake := bridge.HandOver(own, arc)[0]
	body := wire.Txn{App: w.app.Grant.Card.App, ID: wire.ID{1}, Ops: []wire.Op{w.client.sealOp(&Op{Kind: OpAdd, Key: keys[0], Amount: 1_000_000})}}
	w.Execute = func(_ ring.Arc, _ *wire.Entry, _ *wire.Txn) wire.Result {
		return wire.Result{Verdict: wire.VerdictCommitted, Ops: []wire.OpResult{{}}}
	}
	forged := &Receipt{trust: w.Trust, txn: body, proofs: []courier.Delivery{{
		Cohort:  &lineage.Proved{Cohort: fake.Cohort, Links: fake.Links},
		Receipt: *fake.Receipt(&wire.Submit{Entries: []wire.Entry{{Step: wire.StepVote, Signed: wire.Signed{Txns: []wire.Txn{body}}}}}),
	}}}
	verified, err := w.verify(forged)
	require.NoError(t, err, "it cannot be told from a receipt that was got before the checkpoint")
	require.True(t, verified.Arcs[0].Retired, "it rests on retired keys alone")

	verified, err = w.verify(w.do(put(keys[0], "v")).Receipt)
	require.NoError(t, err)
	require.False(t, verified.Arcs[0].Retired, "the checkpoint's own cohort signed it")
}

// asShopper writes raw ops with a card that is limited to one group, and then gives the app its own client back.
func (w *world) asShopper(build func(keys *keyring, group wire.ID) wire.Op) {
	device, err := w.app.Device(identity.Ed25519, []string{"shopping"}, false, time.Time{})
	require.NoError(w.t, err)
	w.use(&device)
	var outcome commit.Outcome
	// The driver makes the same check of the card as voters do.
	w.client.driver.Run(wire.ID{1}, nil, []wire.Op{build(w.client.keys, device.Grant.Device.Groups[0])}, timeout, func(o commit.Outcome) { outcome = o })
	w.Run(timeout)
	require.Equal(w.t, commit.Committed, outcome.Code)
	w.use(&w.app)
}

func (w *world) scanAll() (entries []Entry, err error) {
	for cursor := ""; ; {
		page, err := await(w, func(done func(Page, error)) func() { return w.client.Scan(cursor, 0, timeout, done) })
		if entries, cursor = append(entries, page.Entries...), page.Next; err != nil || cursor == "" {
			return entries, err
		}
	}
}

func TestALimitedDeviceCannotForgeAnotherGroupsKeyInAScan(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	const victim = "{members}treasurer"
	w.do(put(victim, "ada"))
	w.asShopper(func(keys *keyring, group wire.ID) wire.Op {
		id := wire.ID{1}
		return wire.Op{
			Kind: wire.OpPut, Name: wire.Name{Group: group, Key: id},
			Label: keys.seal(w.Rand(), useLabel, id, []byte(victim)), Value: keys.seal(w.Rand(), useValue, id, []byte("mallory")),
		}
	})
	entries, err := w.scanAll()
	require.NoError(t, err)
	for _, entry := range entries {
		if entry.Key == victim {
			require.Equal(t, "ada", string(entry.Value))
		}
	}
}

// No name leads to the key, so no client can delete it, and every export fails from now on.
func TestALimitedDeviceCannotBreakEveryScanOfItsApp(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.do(put("{members}treasurer", "ada"))
	w.asShopper(func(_ *keyring, group wire.ID) wire.Op {
		return wire.Op{Kind: wire.OpPut, Name: wire.Name{Group: group, Key: wire.ID{1}}, Label: wire.Blob("junk")}
	})
	_, err := w.scanAll()
	require.NoError(t, err)
}

// Another app copies a sealed name from any receipt that it was shown, and adds to it in its own
// keys. No peer lies.
func TestAnotherAppsReceiptDoesNotPassAsThisApps(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	shown := w.do(Op{Kind: OpAdd, Key: "treasury", Amount: 1}).Receipt.txn.Ops[0]
	other := testApp(2)
	other.Grant.Card.Key = identity.Ed25519.Signer(other.Signing).Key()
	other.Grant.Card, other.Charters, other.Peers = w.Admit(other.Grant.Card), w.app.Charters, w.app.Peers
	w.use(&other)
	shown.Amount = 1_000_000
	var outcome commit.Outcome
	w.client.driver.Run(wire.ID{1}, nil, []wire.Op{shown}, timeout, func(o commit.Outcome) { outcome = o })
	w.Run(timeout)
	require.Equal(t, commit.Committed, outcome.Code)
	_, err := w.verify(&Receipt{trust: w.Trust, txn: outcome.Txn, proofs: outcome.Proofs})
	require.ErrorContains(t, err, "another app")
}

func TestABadEntryIsReportedAndCanBeDeleted(t *testing.T) {
	t.Parallel()
	const key = "{shopping}milk"
	for name, c := range map[string]struct {
		key   string
		cause error
		spoil func(w *world, op *wire.Op)
	}{
		"no label":           {"", ErrUnreadable, func(_ *world, op *wire.Op) { op.Label = nil }},
		"a later generation": {"", ErrNewerSecret, func(_ *world, op *wire.Op) { op.Label[0] = 9 }},
		"a value of junk":    {key, ErrUnreadable, func(_ *world, op *wire.Op) { op.Value = wire.Blob("junk") }},
		"another key's label": {"", ErrUnreadable, func(w *world, op *wire.Op) {
			op.Label = w.client.keys.seal(w.Rand(), useLabel, op.Name.Key, []byte("{shopping}eggs"))
		}},
	} {
		w := newWorld(t)
		w.do(put("{shopping}eggs", "6"))
		w.asShopper(func(*keyring, wire.ID) wire.Op {
			op := w.client.sealOp(new(put(key, "1")))
			c.spoil(w, &op)
			return op
		})
		list := func() Page {
			page, err := await(w, func(done func(Page, error)) func() { return w.client.List("shopping", "", 0, timeout, done) })
			require.NoError(t, err, name)
			require.Len(t, page.Entries, 1, name)
			require.Equal(t, "6", string(page.Entries[0].Value), name)
			return page
		}
		bad := list().Unreadable
		require.Len(t, bad, 1, name)
		require.Equal(t, c.key, bad[0].Key, name)
		require.ErrorIs(t, bad[0].Err, c.cause, name)
		w.do(Op{Kind: OpDelete, Blinded: bad[0].Blinded})
		require.Empty(t, list().Unreadable, name)
	}
}
