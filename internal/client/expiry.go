package client

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// MaxTTL is ten years.
const MaxTTL = txn.MaxTTL

// ValidTTL reports whether a key can be given a ttl.
func ValidTTL(ttl time.Duration) bool { return ttl.Milliseconds() >= 1 && ttl <= MaxTTL }

// ValidExpiry reports whether a key can be given a date.
func ValidExpiry(at time.Time) bool {
	return !at.Before(dateOf(1)) && !at.After(dateOf(txn.LastExpiry))
}

func (op *Op) onlyExpiry() bool { return op.Kind == OpExpire || op.Kind == OpPersist }

// expiryProblem ends a sentence about the op, or is empty.
func (op *Op) expiryProblem() string {
	dated := !op.ExpiresAt.IsZero()
	gives := op.TTL != 0 || dated
	switch {
	case op.KeepTTL && op.Kind != OpPut:
		return "cannot be told to keep a ttl: only a put would clear it"
	case gives && op.Kind != OpPut && op.Kind != OpAdd && op.Kind != OpAppend && op.Kind != OpInsert && op.Kind != OpExpire:
		return "takes no ttl"
	case gives && op.KeepTTL, op.TTL != 0 && dated:
		return "may have a ttl, have a date, or keep its ttl, but only one of those"
	case dated && !ValidExpiry(op.ExpiresAt):
		return "needs a date from 1970 to 9999"
	case !dated && (gives || op.Kind == OpExpire) && !ValidTTL(op.TTL):
		return "needs a ttl from 1 ms to 10 years"
	}
	return ""
}

// wireExpiry rounds up, so that no key goes early.
func (op *Op) wireExpiry() (ttl, until wire.Time) {
	const up = time.Millisecond - 1
	switch {
	case op.KeepTTL:
		return wire.KeepTTL, 0
	case op.ExpiresAt.IsZero():
		return wire.Time((op.TTL + up).Milliseconds()), 0
	}
	return 0, wire.TimeOf(op.ExpiresAt.Add(up))
}

// dateOf is zero for a key that never expires.
func dateOf(expires wire.Time) time.Time {
	if expires <= 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(min(expires, txn.LastExpiry))).UTC()
}
