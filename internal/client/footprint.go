package client

import (
	"encoding/json"

	"golang.org/x/crypto/curve25519"
	"golang.org/x/crypto/nacl/box"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Footprint is what a key takes of the quota, and of its group's room, once an app file has written it.
func Footprint(app *App, key string, contents Result) (group string, bytes int64) {
	seal := sealOverhead
	record, isRecord := ParseRecord(key)
	switch group = record.Of; {
	case !app.Members:
		record, group = Record{}, groupOf(key)
	case !isRecord:
		record, group, seal = Record{}, groupOf(key), sealOverhead+txn.BylineBytes-1
	case record.Kind == txn.RecordMember:
		group = Roster
	}
	sealed := func(plain []byte) int {
		switch record.Kind {
		case txn.RecordGrant:
			ladder := len(wire.ID{}) * (ladderLevels + int(app.Sealing[len(app.Sealing)-1].Generation))
			return len(new(txn.Rights).Encode()) + sealOverhead - 1 + ladder
		case txn.RecordPasses:
			var passes txn.Passes
			_ = json.Unmarshal(plain, &passes)            // it then cannot be written
			return len(passes.Encode()) - len(key) - seal // it has no label
		case txn.RecordMember:
			return len(plain) + seal + rosterGrantBytes(plain, seal)
		case txn.RecordSecrets:
			return sealedSecretsBytes(group)
		case txn.RecordHistory:
			return sealedPaymentBytes(plain)
		}
		return len(plain) + seal
	}
	if bytes = txn.KeyFootprint(len(key) + seal); contents.Kind == KindValue {
		bytes += int64(sealed(contents.Value))
	} else if record.Kind == txn.RecordHistory && len(contents.Items) > 0 {
		bytes += txn.HistoryTallyBytes
	}
	for _, item := range contents.Items {
		bytes += txn.ItemFootprint(sealed(item.Value))
	}
	return group, bytes
}

func sealedSecretsBytes(group string) int {
	bytes := len(new(txn.Secrets).Encode())
	if _, _, account := ParseAccount(group); account {
		bytes += curve25519.PointSize
	}
	return bytes
}

func sealedPaymentBytes(plain []byte) int {
	var p PaymentRecord
	_ = json.Unmarshal(plain, &p) // it then cannot be written
	bytes := len((&txn.Payment{Long: true}).Encode())
	switch {
	case p.Unreadable:
		bytes++
	case len(p.Note) > 0:
		bytes += len(p.Note) + box.AnonymousOverhead
	}
	return bytes
}

// rosterGrantBytes is for the grant that goes with a member's entry, and lists its groups. No export has that.
func rosterGrantBytes(entry []byte, seal int) int {
	var e struct {
		Pass             wire.ShortID
		Grants, Accounts []struct{}
	}
	if json.Unmarshal(entry, &e) != nil || e.Pass == 0 {
		return 0
	}
	label := len(Record{Kind: txn.RecordGrant, Of: Roster}.Key()) + seal
	return int(txn.KeyFootprint(label + len(new(txn.Rights).Encode()) + len(wire.ID{})*(len(e.Grants)+len(e.Accounts))))
}
