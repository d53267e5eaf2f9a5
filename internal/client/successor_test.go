package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/txn"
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

// The arc may take newer rules between the two sendings.
// provedOr is the answer to a resend after a rekey. Rules before 5 kept nothing that would show it to be the same request.
func provedOr(rules uint32, first error) error {
	if rules < 5 {
		return &Error{Code: CodeOutcomeUnknown}
	}
	return first
}

func TestARequestThatIsResentAcrossAChangeOfSecretAppliesOnce(t *testing.T) {
	t.Parallel()
	for _, rules := range [][2]uint32{{3, lineage.Rules}, {4, lineage.Rules}, {5, lineage.Rules}, {lineage.Rules, lineage.Rules}} {
		w := newWorld(t)
		add := func(item string) error {
			_, err := w.try(Txn{RequestID: "invoice 317", Ops: []Op{{Kind: OpAppend, Key: "log", Value: []byte(item)}}})
			return err
		}
		w.rules = rules[0]
		require.NoError(t, add("paid"))
		renewed := w.app
		renewed.Sealing = append(slices.Clone(w.app.Sealing), SealingSecret{Generation: 2, Secret: identity.Seed{7}}, SealingSecret{Generation: 3, Secret: identity.Seed{8}})
		w.use(&renewed)
		w.rules = rules[1]
		require.ErrorIs(t, add("paid"), provedOr(rules[0], nil), rules)
		if err := add("refunded"); rules[0] >= 5 {
			require.ErrorContains(t, err, "different request", rules)
		} else { // those rules noted no secret, so this may be a resend from a file that lacks it
			require.ErrorIs(t, err, &Error{Code: CodeOutcomeUnknown}, rules)
		}
		require.Len(t, w.do(Op{Kind: OpGet, Key: "log"}).Results[0].Items, 1, rules)
	}
}

func TestATransactionAcrossArcsThatIsResentAfterARekeyAndTheUpgradeAppliesOnce(t *testing.T) {
	t.Parallel()
	for _, rules := range []uint32{3, 4, 5} {
		w := newWorld(t)
		total := "total"
		for w.At(w.client.Position(total)) == w.At(w.client.Position("log")) {
			total += "s"
		}
		send := func(id, item string, checks ...Check) error {
			_, err := w.try(Txn{RequestID: id, Checks: checks, Ops: []Op{{Kind: OpAppend, Key: "log", Value: []byte(item)}, {Kind: OpAdd, Key: total, Amount: 1}}})
			return err
		}
		exists, failed := Check{Key: total, Exists: new(true)}, &Error{Code: CodeCheckFailed}
		w.rules = rules
		require.ErrorIs(t, send("early", "paid", exists), failed)
		require.NoError(t, send("invoice", "paid"))

		renewed := w.app
		renewed.Sealing = append(slices.Clone(w.app.Sealing), SealingSecret{Generation: 2, Secret: identity.Seed{7}})
		w.use(&renewed)
		w.rules = lineage.Rules
		require.ErrorIs(t, send("early", "paid", exists), provedOr(rules, failed), rules)
		require.ErrorIs(t, send("invoice", "paid"), provedOr(rules, nil), rules)
		require.Error(t, send("invoice", "refunded"), rules)
		got := w.do(Op{Kind: OpGet, Key: "log"}, Op{Kind: OpGet, Key: total}).Results
		require.Len(t, got[0].Items, 1, rules)
		require.EqualValues(t, 1, got[1].Number, rules)
	}
}

func TestAFileThatLacksTheSecretIsNotToldThatItsResendIsAnotherRequest(t *testing.T) {
	t.Parallel()
	for _, rules := range []uint32{3, 4, 5, lineage.Rules} {
		for _, applies := range []bool{true, false} {
			w := newWorld(t)
			send := func(file *App) error {
				w.use(file)
				_, err := w.try(Txn{
					RequestID: "invoice 317", Checks: []Check{{Key: "log", Exists: new(!applies)}},
					Ops: []Op{{Kind: OpAppend, Key: "log", Value: []byte("paid")}},
				})
				if failure, ok := errors.AsType[*Error](err); ok {
					failure.Spent = spent.Call{} // no two calls take the same time
				}
				return err
			}
			renewed := w.app
			renewed.Sealing = append(slices.Clone(w.app.Sealing), SealingSecret{Generation: 2, Secret: identity.Seed{7}})
			w.rules = rules
			first := send(&renewed)
			require.Equal(t, applies, first == nil)
			w.rules = lineage.Rules
			require.ErrorIs(t, send(&w.app), &Error{Code: CodeOutcomeUnknown}, "rules %d, first told %v", rules, first)
			require.Equal(t, first, send(&renewed))
		}
	}
}

// An arc that had stored nothing may remember the resend's first try, and call its next one another request.
func TestOneArcsDoubtAboutTheSecretOutlastsALaterMismatch(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	send := func(secret byte) error {
		file := w.app
		file.Sealing = append(slices.Clone(w.app.Sealing), SealingSecret{Generation: 2, Secret: identity.Seed{secret}})
		w.use(&file)
		_, err := w.try(Txn{RequestID: "invoice 317", Ops: []Op{{Kind: OpAppend, Key: "log", Value: []byte("paid")}}})
		return err
	}
	_, err := w.try(Txn{RequestID: "invoice 317", Ops: []Op{{Kind: OpAppend, Key: "log", Value: []byte("paid")}}})
	require.NoError(t, err)
	execute, mismatches := w.Execute, 0
	w.Execute = func(arc ring.Arc, entry *wire.Entry, body *wire.Txn) wire.Result {
		result := execute(arc, entry, body)
		if txn.VerdictOf(&result) == wire.VerdictMismatch || mismatches > 0 && body.Ops[0].Kind == wire.OpAppend {
			if mismatches++; mismatches > 1 {
				result.Verdict, result.Ops = wire.VerdictMismatch, []wire.OpResult{{}}
			} else { // its shape bears out a second try, and its note names a secret that the file lacks
				result.Ops[0].Item = uint64(txn.SecretNote(7))
			}
		}
		return result
	}
	require.ErrorIs(t, send(8), &Error{Code: CodeOutcomeUnknown})
	require.Equal(t, 2, mismatches)
}

// The id was used before the rekey, as a thief could arrange. The new value is refused, and still goes out.
func TestAnOldFileCannotTestGuessesAtAValueThatIsRefused(t *testing.T) {
	t.Parallel()
	put := func(value string) []Op { return []Op{{Kind: OpPut, Key: "door", Value: []byte(value)}} }
	for _, bait := range [][]Op{put("bait"), {{Kind: OpDelete, Key: "door"}}, append(put("bait"), Op{Kind: OpDelete, Key: "gate"})} {
		w := newWorld(t)
		_, err := w.try(Txn{RequestID: "invoice 317", Ops: bait})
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
}

// A device that may use only one of a request's keys could otherwise test guesses at the rest of it.
func TestARefusalTellsNothingOfARequestOnOtherKeys(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	put := Op{Kind: OpPut, Key: "door", Value: []byte("open")}
	_, err := w.try(Txn{RequestID: "invoice 317", Ops: []Op{put, {Kind: OpAdd, Key: "{door}/salary", Amount: 5200}}})
	require.NoError(t, err)
	execute := w.Execute
	var refusal wire.Result
	w.Execute = func(arc ring.Arc, entry *wire.Entry, body *wire.Txn) wire.Result {
		refusal = execute(arc, entry, body)
		return refusal
	}
	_, err = w.try(Txn{RequestID: "invoice 317", Ops: []Op{put}})
	require.ErrorContains(t, err, "different request")
	require.Len(t, refusal.Ops, 1)
	require.Empty(t, refusal.Ops[0].Value)
}

// The resend may be the sending that is applied, and the arc then remembers its note.
func TestAResendsNoteNamesTheSecretOfItsFingerprints(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var notes []txn.Note
	execute := w.Execute
	w.Execute = func(arc ring.Arc, entry *wire.Entry, body *wire.Txn) wire.Result {
		if body.Ops[0].Kind == wire.OpAppend {
			notes = append(notes, txn.NoteOf(body.Ops[0].Value))
		}
		return execute(arc, entry, body)
	}
	secrets := []SealingSecret{{Generation: 2, Secret: identity.Seed{7}}, {Generation: 3, Secret: identity.Seed{8}}}
	for _, secret := range secrets {
		renewed := w.app
		renewed.Sealing = append(slices.Clone(w.app.Sealing), secret)
		w.use(&renewed)
		w.app = renewed
		_, err := w.try(Txn{RequestID: "invoice 317", Ops: []Op{{Kind: OpAppend, Key: "log", Value: []byte("paid")}}})
		require.NoError(t, err)
	}
	second, third := txn.SecretNote(secrets[0].Fingerprint()), txn.SecretNote(secrets[1].Fingerprint())
	require.Equal(t, []txn.Note{second, third, second}, slices.Compact(notes))
}

// A captured arc can say of any id that it knows it from rules which kept no shape.
func TestAnArcsBareWordDrawsNoFingerprintOfALeakedSecret(t *testing.T) {
	t.Parallel()
	w, put := newWorld(t), func(value string) []Op { return []Op{{Kind: OpPut, Key: "door", Value: []byte(value)}} }
	w.rules = 4
	_, err := w.try(Txn{RequestID: "invoice 317", Ops: put("bait")})
	require.NoError(t, err)
	guess := make([]wire.Op, 1)
	newKeyring(&w.app).fingerprint("invoice 317", put("pin 804213"), guess)
	renewed := w.app
	renewed.Sealing = append(slices.Clone(w.app.Sealing), SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	w.use(&renewed)
	w.rules = lineage.Rules
	execute := w.Execute
	w.Execute = func(arc ring.Arc, entry *wire.Entry, body *wire.Txn) wire.Result {
		require.NotEqual(t, guess[0].Amount, body.Ops[0].Amount, "the old file's guess is confirmed")
		return execute(arc, entry, body)
	}
	_, err = w.try(Txn{RequestID: "invoice 317", Ops: put("pin 804213")})
	require.ErrorIs(t, err, &Error{Code: CodeOutcomeUnknown})
}
