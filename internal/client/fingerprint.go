package client

import (
	"encoding/binary"
	"hash"
	"slices"
	"strconv"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// useFingerprint lies apart from the other uses, whose numbers are fixed.
const useFingerprint use = 128

// fingerprint marks each sealed value with its plain text, so that arcs can tell a resend from another
// request with the same id. The id goes into it, so equal values of different requests look unrelated.
// Its key changes with the sealing secret, or an old file could test guesses at new values.
func (k *keyring) fingerprint(requestID string, plain []Op, sealed []wire.Op) {
	for i := range plain {
		if plain[i].hasValue() {
			sealed[i].Amount = k.fingerprintOf(k.markers[k.sealing], requestID, plain[i].Value)
		}
	}
}

func (k *keyring) fingerprintOf(marker hash.Hash, requestID string, value []byte) int64 {
	sum := k.sum(marker, useFingerprint, strconv.Quote(requestID)+string(value))
	return int64(binary.BigEndian.Uint64(sum[:]))
}

// mark gives a request's values the fingerprints of one marker, and reports whether that changed any.
func (r *request) mark(marker hash.Hash) (changed bool) {
	keys := r.client.keys
	r.marker, r.ops = marker, slices.Clone(r.ops) // an earlier attempt may still be on its way
	for i := range r.ops {
		if op := &r.ops[i]; len(op.Value) > 0 {
			plain, _ := keys.open(useOf(op.Kind), op.Name.Key, op.Value) // this keyring sealed it
			fingerprint := keys.fingerprintOf(marker, r.id, plain)
			op.Amount, changed = fingerprint, changed || op.Amount != fingerprint
		}
	}
	return changed
}

// resendAsBefore tries older fingerprints, if an arc has proved that it knows the request's id by others.
// The request may first have been sent before the secret changed. It sends none that the refusal rules
// out, since an old file could test guesses against them.
func (r *request) resendAsBefore(outcome commit.Outcome) bool {
	if outcome.Code != commit.Invalid || len(outcome.Proofs) == 0 || txn.VerdictOf(&outcome.Proofs[0].Receipt.Results[0].Result) != wire.VerdictMismatch {
		return false
	}
	keys := r.client.keys
	used := r.marker
	if i := slices.IndexFunc(r.ops, func(op wire.Op) bool { return len(op.Value) > 0 }); i >= 0 && used == nil {
		used = keys.markers[r.ops[i].Value[0]]
	}
	for i := slices.Index(keys.markersByAge, used); i >= 1 && r.mark(keys.markersByAge[i-1]); i-- {
		if txn.MayBeRemembered(&outcome.Proofs[0].Receipt.Results[0].Result, r.checks, r.ops) {
			r.commit()
			return true
		}
	}
	return false
}
