package client

import (
	"cmp"
	"encoding/binary"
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
		if plain[i].hasValue() && !txn.IsRecord(sealed[i].Name) {
			sealed[i].Amount = k.fingerprintOf(k.markers[k.sealing], requestID, plain[i].Value)
		}
	}
}

func (k *keyring) fingerprintOf(marker *marker, requestID string, value []byte) int64 {
	sum := k.sum(marker, useFingerprint, strconv.Quote(requestID)+string(value))
	return int64(binary.BigEndian.Uint64(sum[:]))
}

// mark gives a request's values the fingerprints of one marker, and its note.
func (r *request) mark(marker *marker) {
	keys := r.client.keys
	r.marker, r.ops = marker, slices.Clone(r.ops) // an earlier attempt may still be on its way
	for i := range r.ops {
		if op := &r.ops[i]; len(op.Value) > 0 && !txn.IsRecord(op.Name) {
			plain, _ := keys.openAt(useOf(op.Kind), op.Name, op.Value) // this keyring sealed it
			op.Amount = keys.fingerprintOf(marker, r.id.name, plain)
			if txn.NoteOf(op.Value) != marker.note {
				op.Value = keys.sealAgain(op, marker.note, r.client.host.Rand(), plain)
			}
		}
	}
}

// mismatchOf is an arc's proof that it knows a request's id as another request's, or nil.
func mismatchOf(outcome commit.Outcome) *wire.Result {
	if outcome.Code != commit.Invalid || len(outcome.Proofs) == 0 {
		return nil
	}
	if result := &outcome.Proofs[0].Receipt.Results[0].Result; txn.VerdictOf(result) == wire.VerdictMismatch {
		return result
	}
	return nil
}

// resendAsBefore tries the other secrets' fingerprints, newest first. The request may first have been sent before
// the secret changed, or by a client that heard of the change sooner. It sends none that the refusal does not
// bear out, since an old file could test guesses against them.
func (r *request) resendAsBefore(mismatch *wire.Result) bool {
	keys := r.client.keys
	i := slices.IndexFunc(r.ops, func(op wire.Op) bool { return len(op.Value) > 0 })
	if i < 0 || len(mismatch.Ops) == 0 || len(mismatch.Ops[0].Value) == 0 {
		return false
	}
	if r.tried == nil {
		r.tried = []*marker{cmp.Or(r.marker, keys.markers[r.ops[i].Value[0]])}
	}
	for _, marker := range slices.Backward(keys.markersByAge) {
		if slices.Contains(r.tried, marker) {
			continue
		}
		r.tried = append(r.tried, marker)
		if r.mark(marker); txn.MayBeRemembered(mismatch, r.checks, r.ops) {
			r.commit()
			return true
		}
	}
	return false
}
