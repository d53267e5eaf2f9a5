package client

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// LocalPlace is what a device needs to keep a group on its disk.
type LocalPlace struct {
	// Group has no braces, and Name stands for it on the disk. Neither a rekey nor a member's reset changes that.
	Group, Name string
	// Keys open what is on the disk, and the first seals.
	Keys [][]byte
	// Secrets changes when the file may have come to unseal more of the group.
	Secrets  string
	ReadOnly bool
}

// LocalPlaceOf refuses a group that can have only one key.
func LocalPlaceOf(app *App, group string) (LocalPlace, error) {
	if err := checkGroup(group); err != nil {
		return LocalPlace{}, err
	}
	if group = groupOf(group); strings.Contains(group, "}") || app.Members && IsReserved(group) {
		return LocalPlace{}, Errorf(CodeInvalid, "%.100q cannot be a group's tag", group)
	}
	k := &keyring{app: app.Grant.Card.App}
	name := func(secret identity.Seed, purpose string) string {
		return hex.EncodeToString(k.derive(secret, purpose+group)[:16])
	}
	_, _, till := ParseAccount(group) // its marker would have a price
	place := LocalPlace{
		Group: group, Name: name(app.Blinding, "ringcohort local name 1 "), ReadOnly: till && app.Members || app.Grant.Device != nil && app.Grant.Device.ReadOnly,
	}
	for _, sealing := range slices.Backward(app.Sealing) {
		place.Secrets += name(sealing.Secret, "ringcohort local secrets 1 ")
		if app.Grant.Acting() != nil {
			sealing.Secret = app.Blinding // a new pass must open the writes that the last one queued
		}
		place.Keys = append(place.Keys, k.derive(sealing.Secret, "ringcohort local sealing 1 "+group))
	}
	return place, nil
}

// CheckUnsent finds what faults it can in a write with no word from the ring. It gives the size of its values.
func CheckUnsent(t Txn) (bytes int, err error) {
	t = Detach(t)
	for i, op := range t.Ops {
		if op.Author != "" {
			return 0, Errorf(CodeInvalid, "a queued write takes no author")
		}
		if op.Kind == OpPay {
			if op.Key != "" || op.To == "" || op.Currency == "" || op.Amount <= 0 || op.Amount > MaxAmount || len(op.Value) > MaxNoteBytes {
				return 0, Errorf(CodeInvalid, "a payment needs a payee, a currency and a positive amount below 2^52, and may have a note of up to 1 KiB")
			}
			t.Ops[i] = Op{Kind: OpPut, Key: op.To, Value: op.Value}
		}
	}
	bytes, failure := t.validate()
	if failure != nil {
		return 0, failure
	}
	return bytes, nil
}

// VersionsTaken is how many versions an op uses up. Within one arc, a transaction's ops take theirs in a row.
func VersionsTaken(op *Op) uint64 {
	if op.Kind == OpPay {
		return txn.PaymentOps
	}
	return 1
}
