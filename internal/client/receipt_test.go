package client

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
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
	good.proofs, good.confirmation = good.finalProofs(), nil
	verified, err := w.verify(&good)
	require.NoError(t, err)
	require.Len(t, verified.Arcs, 2)
	require.Contains(t, verified.String(), `put "`+keys[0]+`" "paid"`)
	require.Contains(t, verified.String(), `add "`+keys[1]+`" -30`)

	for name, spoil := range map[string]func(*Receipt){
		"no proofs":         func(r *Receipt) { r.proofs = nil },
		"one arc's alone":   func(r *Receipt) { r.proofs = r.proofs[:1] },
		"one arc's twice":   func(r *Receipt) { r.proofs[1] = r.proofs[0] },
		"a provisional yes": func(r *Receipt) { r.proofs = reply.Receipt.proofs },
		"another amount":    func(r *Receipt) { r.txn.Ops = []wire.Op{r.txn.Ops[0], {Kind: wire.OpAdd, Name: r.txn.Ops[1].Name}} },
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

// A dishonest signer saves each result that it gets, and then takes its write back.
func TestNoFileOfAWriteThatWasTakenBackIsAReceipt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	keys, secrets := w.keysApart(), []wire.ID{{1}, {2}, {3}}
	request := wire.Txn{App: w.app.Grant.Card.App, ID: wire.ID{1}, Deadline: wire.TimeOf(w.Now().Add(time.Minute)), Hashlocks: txn.Hashlocks(secrets)}
	for _, key := range keys {
		request.Ops = append(request.Ops, w.client.sealOp(&Op{Kind: OpAdd, Key: key, Amount: 1}))
	}
	var saved [2][]courier.Delivery
	send := func(half int, step wire.Step, shown ...wire.ID) wire.Verdict {
		cohort := w.At(ring.Position(half) << 63)
		signed := wire.Signed{Grant: w.app.Grant, Txns: []wire.Txn{request}, Words: []wire.Word{{Body: request.Hash(), Secrets: shown}}}
		receipt := cohort.Receipt(&wire.Submit{Entries: []wire.Entry{{Step: step, Signed: signed}}})
		saved[half] = append(saved[half], courier.Delivery{Cohort: cohort.Proved, Receipt: *receipt})
		return receipt.Results[0].Result.Verdict
	}
	require.Equal(t, wire.VerdictYes, send(0, wire.StepVote))
	require.Equal(t, wire.VerdictYes, send(1, wire.StepVote))
	send(0, wire.StepResolve, secrets[1:]...)
	require.Equal(t, wire.VerdictRetry, send(1, wire.StepProbe, secrets[0]))
	send(1, wire.StepResolve, secrets[1:]...)
	for _, first := range saved[0] {
		for _, second := range saved[1] {
			_, err := w.verify(&Receipt{trust: w.Trust, txn: request, proofs: []courier.Delivery{first, second}})
			require.ErrorContains(t, err, "did not say yes")
		}
	}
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
