package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A group is stale while its secret comes from an app file that has been replaced, and may have leaked. Nothing is sealed
// with that. A write is still sent, under a generation that no group has: voters deny it, unless they know it as a resend.

// leastGeneration is the first that may seal. A member hears of no rekey, and goes by the file that wrote its grants.
func (k *keyring) leastGeneration() (least txn.Generation) {
	if !k.isMember() {
		return txn.Generation(k.sealing) << 32
	}
	for _, g := range k.members.groups {
		least = max(least, g.upTo>>32<<32)
	}
	return least
}

func (k *keyring) isStale(group wire.ID) bool {
	g := k.members.groups[group]
	return g != nil && g.present != 0 && g.present < k.leastGeneration()
}

// withholdNote keeps only a note's length, by which voters know a resend.
func (k *keyring) withholdNote(p *txn.Payment, sealedBytes int) {
	p.Generation, p.Note = k.leastGeneration(), make([]byte, sealedBytes)
}

type staleGroups []string

func (s staleGroups) Error() string {
	return fmt.Sprintf("the secret of %.100q is from before a rekey: the app's own file renews it by writing there, or by `ringcohort accept` once the old key is revoked", s[0])
}

// StaleGroups are the groups that must be rotated before a write that was denied can succeed.
func StaleGroups(err error) []string {
	stale, _ := errors.AsType[staleGroups](err)
	return stale
}

func (k *keyring) blameStale(ops []Op, failure *Error) {
	if failure.Code != CodeDenied {
		return
	}
	var stale staleGroups
	for i := range ops {
		group, seals := groupOf(ops[i].Key), ops[i].Kind != OpGet && ops[i].Kind != OpDelete
		if record, ok := ParseRecord(ops[i].Key); ok {
			group, seals = record.Of, seals && record.Kind == txn.RecordHistory
		}
		if seals && k.isStale(k.group(group)) && !slices.Contains(stale, group) {
			stale = append(stale, group)
		}
	}
	if stale != nil {
		failure.Message, failure.Cause = failure.Message+"; "+stale.Error(), stale
	}
}
