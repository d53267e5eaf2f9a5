package client

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A thief has the file from before a rekey, and sees one transaction as any holder does.
func TestAnOldFileCannotTestGuessesAtANewValue(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	thief := newKeyring(&w.app)
	renewed := w.app
	renewed.Sealing = append(slices.Clone(w.app.Sealing), SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	w.use(&renewed)
	var seen wire.Txn
	execute := w.Execute
	w.Execute = func(arc ring.Arc, entry *wire.Entry, body *wire.Txn) wire.Result {
		seen = *body
		return execute(arc, entry, body)
	}
	_, err := w.try(Txn{RequestID: "invoice 317", Ops: []Op{{Kind: OpPut, Key: "door", Value: []byte("pin 804213")}}})
	require.NoError(t, err)
	_, err = thief.open(useValue, seen.Ops[0].Name.Key, seen.Ops[0].Value)
	require.ErrorIs(t, err, ErrNewerSecret)

	id := ""
	for i := 0; i < 1000 && thief.blind(useRequest, id) != seen.ID; i++ {
		id = fmt.Sprint("invoice ", i)
	}
	for i := range 1_000_000 {
		guess, sealed := []Op{{Kind: OpPut, Value: fmt.Appendf(nil, "pin %06d", i)}}, make([]wire.Op, 1)
		if thief.fingerprint(id, guess, sealed); sealed[0].Amount == seen.Ops[0].Amount {
			t.Fatalf("the old file found the request id %q, and then the value %q", id, guess[0].Value)
		}
	}
}

func TestARequestThatIsResentAcrossAChangeOfSecretAppliesOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	add := func(item string) error {
		_, err := w.try(Txn{RequestID: "invoice 317", Ops: []Op{{Kind: OpAppend, Key: "log", Value: []byte(item)}}})
		return err
	}
	require.NoError(t, add("paid"))
	renewed := w.app
	renewed.Sealing = append(slices.Clone(w.app.Sealing), SealingSecret{Generation: 2, Secret: identity.Seed{7}}, SealingSecret{Generation: 3, Secret: identity.Seed{8}})
	w.use(&renewed)
	require.NoError(t, add("paid"))
	require.ErrorContains(t, add("refunded"), "different request")
	require.Len(t, w.do(Op{Kind: OpGet, Key: "log"}).Results[0].Items, 1)
}

// The id was used before the rekey, as a thief could arrange. The new value is refused, and still goes out.
func TestAnOldFileCannotTestGuessesAtAValueThatIsRefused(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R83") {
		return
	}
	w := newWorld(t)
	put := func(value string) []Op { return []Op{{Kind: OpPut, Key: "door", Value: []byte(value)}} }
	_, err := w.try(Txn{RequestID: "invoice 317", Ops: put("bait")})
	require.NoError(t, err)
	guess := make([]wire.Op, 1)
	newKeyring(&w.app).fingerprint("invoice 317", put("pin 804213"), guess)
	renewed := w.app
	renewed.Sealing = append(slices.Clone(w.app.Sealing), SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	w.use(&renewed)
	execute := w.Execute
	w.Execute = func(arc ring.Arc, entry *wire.Entry, body *wire.Txn) wire.Result {
		require.NotEqual(t, guess[0].Amount, body.Ops[0].Amount, "the old file's guess is confirmed")
		return execute(arc, entry, body)
	}
	_, err = w.try(Txn{RequestID: "invoice 317", Ops: put("pin 804213")})
	require.ErrorContains(t, err, "different request")
}
