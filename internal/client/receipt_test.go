package client

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (w *world) verify(receipt any) (*Verified, error) {
	data, err := json.Marshal(receipt)
	require.NoError(w.t, err)
	return VerifyReceipt(identity.Ed25519, &w.app, data)
}

func TestAReceiptProvesItsTransactionAndNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	keys := w.keysApart()
	w.At(0).HandOver(w.Outsiders()[7:], w.At(0).Arc.Arc)
	request := Txn{RequestID: "r", Ops: []Op{put(keys[0], "paid"), {Kind: OpAdd, Key: keys[1], Amount: -30}}}
	reply, err := w.try(request)
	require.NoError(t, err)
	good := *reply.Receipt
	verified, err := w.verify(&good)
	require.NoError(t, err)
	require.Len(t, verified.Arcs, 2)
	require.Contains(t, verified.String(), `put "`+keys[0]+`" "paid"`)
	require.Contains(t, verified.String(), `add "`+keys[1]+`" -30`)

	for name, spoil := range map[string]func(*Receipt){
		"no proofs":       func(r *Receipt) { r.proofs = nil },
		"one arc's alone": func(r *Receipt) { r.proofs = r.proofs[:1] },
		"one arc's twice": func(r *Receipt) { r.proofs[1] = r.proofs[0] },
		"another amount":  func(r *Receipt) { r.txn.Ops = []wire.Op{r.txn.Ops[0], {Kind: wire.OpAdd, Name: r.txn.Ops[1].Name}} },
		"an invented cohort": func(r *Receipt) {
			forger := w.Invent(r.proofs[0].Cohort.Arc.Arc, 5, w.Outsiders()[:7])
			r.proofs[0].Cohort = forger.Proved
			r.proofs[0].Receipt = *forger.Receipt(&wire.Submit{Entries: []wire.Entry{{Step: wire.StepVote, Signed: wire.Signed{Txns: []wire.Txn{r.txn}}}}})
		},
		"a real no": func(r *Receipt) {
			r.txn.Checks, r.txn.ID = []wire.Check{{Kind: wire.CheckVersion, Name: r.txn.Ops[0].Name, Version: 1}}, wire.ID{1}
			r.txn.Ops, r.proofs = nil, r.proofs[:1]
			r.proofs[0].Cohort = w.At(0).Proved
			r.proofs[0].Receipt = *w.At(0).Receipt(&wire.Submit{Entries: []wire.Entry{{Step: wire.StepVote, Signed: wire.Signed{Txns: []wire.Txn{r.txn}}}}})
		},
	} {
		bad := good
		bad.proofs = append(bad.proofs[:0:0], good.proofs...)
		spoil(&bad)
		_, err := w.verify(&bad)
		require.ErrorContains(t, err, "not valid", name)
	}

	reply, err = w.try(request)
	require.NoError(t, err)
	verified, err = w.verify(reply.Receipt)
	require.NoError(t, err)
	require.True(t, verified.Repeat)
	require.Empty(t, verified.Ops[0].Value, "a resend's values were never applied")
	half := *reply.Receipt
	half.proofs = half.proofs[:1]
	_, err = w.verify(&half)
	require.ErrorContains(t, err, "not valid", "one arc cannot speak for another's keys")

	request.Ops[0] = put(keys[0], "owed")
	_, err = w.try(request)
	require.ErrorIs(t, err, &Error{Code: CodeInvalid})
}

func TestNoChangedByteOfAReceiptsRecordsPasses(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	data, err := json.Marshal(w.do(put("k", "v")).Receipt)
	require.NoError(t, err)
	var file receiptFile
	require.NoError(t, json.Unmarshal(data, &file))
	want, err := w.verify(&file)
	require.NoError(t, err)
	for _, record := range [][]byte{file.Transaction, file.Proofs[0].Receipt, file.Proofs[0].Lineage} {
		for i := 0; i < len(record); i += 3 {
			record[i] ^= 1
			if got, err := w.verify(&file); err == nil {
				require.Equal(t, want, got, "only another encoding of the same records may pass")
			}
			record[i] ^= 1
		}
	}
}
