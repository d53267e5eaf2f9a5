package client

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Verified is what a receipt proves.
type Verified struct {
	Ring        wire.Hash `json:"ring"`
	App         wire.ID   `json:"app"`
	Transaction wire.Hash `json:"transaction"`
	// Repeat marks the receipt of a resend. It proves that the request id had committed, but not
	// with which values, so Ops has none.
	Repeat bool          `json:"repeat,omitzero"`
	Ops    []VerifiedOp  `json:"ops"`
	Arcs   []VerifiedArc `json:"arcs"`

	keys *keyring
}

// InCurrency gives an error unless the receipt has a payment, and all of its payments are in a currency. That is
// blinded, so it can be tested and not read. It then names it in each payment.
func (v *Verified) InCurrency(currency string) error {
	pays := func(op VerifiedOp) bool { return op.Kind == OpPay }
	if v.keys == nil || v.keys.members == nil || !slices.ContainsFunc(v.Ops, pays) || slices.ContainsFunc(v.Ops, func(op VerifiedOp) bool {
		payer, _ := ParseAddress(op.From)
		return pays(op) && op.Blinded != v.keys.group(AccountGroup(payer, currency))
	}) {
		return Errorf(CodeInvalid, "the receipt is not of a payment in %.100q", currency)
	}
	for i := range v.Ops {
		if pays(v.Ops[i]) {
			v.Ops[i].Currency = currency
		}
	}
	return nil
}

// VerifiedOp is one op of a proved transaction.
type VerifiedOp struct {
	Kind OpKind `json:"op"`
	// Key and Value are empty if the app file cannot unseal them. A get carries no sealed name.
	Key     string  `json:"key,omitzero"`
	Blinded wire.ID `json:"blinded_key"`
	Value   []byte  `json:"value_base64,omitzero"`
	Amount  int64   `json:"amount,omitzero"`
	Item    uint64  `json:"item,omitzero,string"`
	// From and To are the addresses in a payment.
	From string `json:"from,omitzero"`
	To   string `json:"to,omitzero"`
	// Currency is empty until InCurrency has tested it.
	Currency string `json:"currency,omitzero"`
}

// MarshalJSON gives a key that is not UTF-8 as key_base64, since a JSON string cannot hold it.
func (op VerifiedOp) MarshalJSON() ([]byte, error) {
	type fields VerifiedOp
	exact := struct {
		fields
		KeyBase64 []byte `json:"key_base64,omitzero"`
	}{fields: fields(op)}
	if !utf8.ValidString(op.Key) {
		exact.Key, exact.KeyBase64 = "", []byte(op.Key)
	}
	return json.Marshal(exact)
}

// VerifiedArc is one cohort's part in a receipt.
type VerifiedArc struct {
	Arc    string    `json:"arc"`
	Epoch  uint64    `json:"epoch"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	Signed int       `json:"signed"`
	Voters int       `json:"voters"`
	// Retired is whether the proof rests on keys that a known checkpoint has replaced. They may have
	// leaked since, so the receipt is then only as good as the knowledge of when it was got.
	Retired bool `json:"retired,omitzero"`
}

func (v *Verified) describe(keys *keyring, body *wire.Txn) {
	v.keys = keys
	for j := 0; j < len(body.Ops); j++ {
		op := &body.Ops[j]
		if p, pays := txn.PaymentAt(body.Ops[j:]); pays {
			v.Ops = append(v.Ops, VerifiedOp{Kind: OpPay, Blinded: op.Name.Group, Amount: p.Amount, From: p.Author.String(), To: p.To.String()})
			j += txn.PaymentOps - 1
			continue
		}
		shown := VerifiedOp{Blinded: op.Name.Key, Item: op.Item}
		if op.Kind == wire.OpAdd {
			shown.Amount = op.Amount
		}
		for kind, number := range wireOps {
			if number == op.Kind {
				shown.Kind = kind
			}
		}
		shown.Key, _ = keys.openLabel(op.Name, op.Label)
		if !v.Repeat {
			shown.Value, _ = keys.openAt(useOf(op.Kind), op.Name, op.Value)
		}
		v.Ops = append(v.Ops, shown)
	}
}

func (v *Verified) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "transaction %s of app %s committed", v.Transaction, v.App)
	if v.Repeat {
		text.WriteString(" earlier, under the same request id")
	}
	for _, op := range v.Ops {
		if op.Kind == OpPay {
			currency := "a currency that was not checked"
			if op.Currency != "" {
				currency = strconv.Quote(op.Currency)
			}
			fmt.Fprintf(&text, "\n  pay %d from %s to %s, in %s", op.Amount, op.From, op.To, currency)
			continue
		}
		if op.Key != "" {
			fmt.Fprintf(&text, "\n  %s %q", op.Kind, op.Key)
		} else {
			fmt.Fprintf(&text, "\n  %s the key blinded as %s", op.Kind, op.Blinded)
		}
		if op.Kind == OpAdd {
			fmt.Fprintf(&text, " %+d", op.Amount)
		} else if op.Value != nil {
			fmt.Fprintf(&text, " %.60q (%d bytes)", op.Value, len(op.Value))
		}
	}
	for _, arc := range v.Arcs {
		fmt.Fprintf(&text, "\n  arc %s, epoch %d, height %d, %s: signed by %d of %d voters",
			arc.Arc, arc.Epoch, arc.Height, arc.Time.Format(time.RFC3339), arc.Signed, arc.Voters)
		if arc.Retired {
			text.WriteString(", whom a checkpoint has since retired")
		}
	}
	return text.String()
}
