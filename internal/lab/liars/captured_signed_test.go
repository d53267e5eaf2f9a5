package liars_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// signed is an entry in the colluders' arc from an app whose key they have. Its card has no quota, which is what a forged count comes to.
func (r *capturedRing) signed(serial int, op wire.Op) wire.Entry {
	file, t := r.app.File, r.madeUp(serial, op).Signed.Txns[0]
	for t.App = file.Grant.Card.App; !r.own.Arc.Contains(t.Ops[0].Name.Position(t.App)); {
		t.Ops[0].Name.Group[3]++
	}
	return wire.Entry{Step: wire.StepVote, Signed: txn.Sign(r.speaker.peer.Trust, r.Genesis.Scheme.Signer(file.Signing), &file.Grant, t)}
}

// overfill sends one holder signed blocks far past its budget, and says how much it stores.
func (r *capturedRing) overfill(t *testing.T) int {
	r.holders = r.holders[:1]
	r.enlist()
	value := make([]byte, 1<<20)
	for i := range 48 {
		r.commitEntries(r.signed(i, wire.Op{Kind: wire.OpPut, Value: value}))
	}
	bytes := bytesIn(r.holders[0], txn.Ranges(r.captured.Arc.Arc)...)
	require.Greater(t, bytes, 1<<20, "set-up: the blocks are run")
	return bytes
}

func TestAHolderThatACapturedArcOverfillsKeepsItsOtherArc(t *testing.T) {
	t.Parallel()
	r := smallCapturedRing(t)
	key := "{" + r.far + "}value"
	require.NoError(t, r.app.Put(key, "saved"))
	require.Less(t, r.overfill(t), 50<<20, "no more than the app's key has signed")
	require.True(t, r.holders[0].Up())
	require.Positive(t, bytesIn(r.holders[0], txn.Ranges(r.other.Arc.Arc)...))
	got, err := r.app.Get(key)
	require.NoError(t, err)
	require.Equal(t, "saved", string(got.Value))
}

func TestACapturedArcWithAnAppsKeyCannotGrowWithoutEnd(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R331", "ten times its budget") {
		return
	}
	require.Less(t, smallCapturedRing(t).overfill(t), 40<<20, "ten times its budget")
}
