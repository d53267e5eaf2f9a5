package txn

import (
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Validate checks a transaction's form and size. Its error is a *Rejection.
func Validate(t *wire.Txn) error {
	if err := validate(t, false); err != nil || len(t.Hashlocks) == 0 {
		return err
	}
	return validateHashlocks(t, Positions(t))
}

func validateHashlocks(t *wire.Txn, positions []ring.Position) error {
	if len(t.Hashlocks) > 0 && len(t.Hashlocks) != 1+len(positions) {
		return reject(wire.ReasonInvalid, "the transaction needs a hash lock for each position and one more, or none")
	}
	return nil
}

func validate(t *wire.Txn, mayWithhold bool) error {
	switch {
	case len(t.Checks)+len(t.Ops) == 0:
		return reject(wire.ReasonInvalid, "the transaction is empty: give it a check or an op")
	case len(t.Checks) > MaxOps || len(t.Ops) > MaxOps:
		return reject(wire.ReasonTooLarge, "a transaction has at most %d checks and %[1]d ops", MaxOps)
	case len(t.Checks)+len(t.Ops) > MaxKeys && countKeys(t) > MaxKeys:
		return reject(wire.ReasonTooLarge, "a transaction names at most %d keys", MaxKeys)
	case t.Born < 0 || t.Deadline < 0 || max(t.Born, t.Deadline) > 1<<60:
		return reject(wire.ReasonInvalid, "the transaction's times are out of range: check the clock")
	}
	for i := range t.Checks {
		if kind := t.Checks[i].Kind; kind < wire.CheckVersion || kind > wire.CheckReserved {
			return reject(wire.ReasonInvalid, "check %d is of unknown kind %d", i, kind)
		}
	}
	bytes := 0
	for i := range t.Ops {
		op := &t.Ops[i]
		switch {
		case (op.Kind < wire.OpGet || op.Kind > wire.OpTrim) && op.Kind != wire.OpInsert && !onlyExpiry(op) && !isPin(t) && !isReserve(t) && !isLoan(t) && !isWithdrawal(t):
			return reject(wire.ReasonInvalid, "op %d is of kind %d, which a transaction cannot have", i, op.Kind)
		case len(op.Label) > MaxLabelBytes:
			return reject(wire.ReasonTooLarge, "op %d: a key is at most 1 KiB", i)
		case len(op.Value) > MaxValueBytes:
			return reject(wire.ReasonTooLarge, "op %d: a value is at most 1 MiB", i)
		case !validApart(op, mayWithhold):
			return reject(wire.ReasonInvalid, "op %d: its value is withheld, or cannot be hashed apart", i)
		case !validExpiry(op):
			return reject(wire.ReasonInvalid, "op %d: a ttl is from 1 ms to 10 years, and goes with a put, add, append, insert or expire", i)
		case op.Newest != 0 && op.Kind != wire.OpGet && !mayTrim(op):
			return reject(wire.ReasonInvalid, "op %d: only an append or a trim can cap a list", i)
		case op.Min != nil && op.Max != nil && *op.Min > *op.Max:
			return reject(wire.ReasonInvalid, "op %d: min is above max", i)
		}
		bytes += max(0, len(op.Value)-SealBytes)
	}
	if bytes > MaxTxnBytes {
		return reject(wire.ReasonTooLarge, "a transaction writes at most 4 MiB")
	}
	return nil
}

func countKeys(t *wire.Txn) int {
	names := map[wire.Name]bool{}
	for i := range t.Checks {
		names[t.Checks[i].Name] = true
	}
	for i := range t.Ops {
		names[t.Ops[i].Name] = true
	}
	return len(names)
}

// Permits checks that a grant's limits allow a transaction. Its error is a *Rejection.
func Permits(grant *wire.Grant, t *wire.Txn) error {
	if err := cardPermits(grant, t); err != nil {
		return err
	}
	if len(t.Hashlocks) > 0 && !MayDecide(grant, t) {
		return reject(wire.ReasonDenied, "the signer's word does not count for this transaction: send it with no hash locks")
	}
	if pass := grant.Acting(); pass != nil {
		return permitsMember(pass, t)
	}
	return permitsOwner(grant, t)
}

var errManyGroups = reject(wire.ReasonDenied, "a device's card names at most %d groups: make one for the whole app", MaxDeviceGroups)

func cardPermits(grant *wire.Grant, t *wire.Txn) error {
	if grant.Card.Role != wire.RoleApp || grant.Card.App != t.App {
		return reject(wire.ReasonDenied, "the card is not this app's")
	}
	device := grant.Device
	if device == nil {
		return nil
	}
	if len(device.Groups) > MaxDeviceGroups {
		return errManyGroups
	}
	forSnapshot := device.Snapshots && (isPin(t) || isLoan(t))
	if device.ReadOnly && !forSnapshot && slices.ContainsFunc(t.Ops, func(op wire.Op) bool { return !isRead(op.Kind) }) {
		return reject(wire.ReasonDenied, "the device may only read")
	}
	barred := func(name wire.Name) bool { return !slices.Contains(device.Groups, name.Group) }
	if len(device.Groups) > 0 && !isLoan(t) && (slices.ContainsFunc(t.Checks, func(c wire.Check) bool { return barred(c.Name) }) ||
		slices.ContainsFunc(t.Ops, func(op wire.Op) bool { return usesWholeArc(op.Kind) || barred(op.Name) })) {
		return reject(wire.ReasonDenied, "the device may only use the groups on its card")
	}
	return nil
}

func usesWholeArc(kind wire.OpKind) bool {
	return kind == wire.OpScan || kind == wire.OpPin || kind == wire.OpReserve
}

func isRead(kind wire.OpKind) bool {
	return kind == wire.OpGet || kind == wire.OpList || kind == wire.OpScan
}

// AdmitQuery checks a query's form, and that a grant which has been checked allows it. Its
// error is a *Rejection.
func AdmitQuery(grant *wire.Grant, arc ring.Arc, q *wire.Query) error {
	if err := validateQuery(arc, q); err != nil {
		return err
	}
	asTxn := &wire.Txn{App: q.App, Ops: q.Ops, Acting: q.Acting}
	if pass := grant.Acting(); pass != nil {
		return cmp.Or(cardPermits(grant, asTxn), permitsMembersQuery(pass, q))
	}
	return Permits(grant, asTxn)
}

func validateQuery(arc ring.Arc, q *wire.Query) error {
	if err := validateForm(q); err != nil {
		return err
	}
	for i := range q.Ops {
		if !arc.Contains(readPosition(q.App, &q.Ops[i])) {
			return reject(wire.ReasonInvalid, "op %d lies outside arc %v", i, arc)
		}
	}
	return nil
}

func validateForm(q *wire.Query) error {
	if len(q.Ops) == 0 {
		return reject(wire.ReasonInvalid, "the query is empty")
	}
	if len(q.Ops) > MaxOps || len(q.Ops) > MaxKeys && countKeys(&wire.Txn{Ops: q.Ops}) > MaxKeys {
		return reject(wire.ReasonTooLarge, "a query has at most %d ops and %d keys", MaxOps, MaxKeys)
	}
	for i := range q.Ops {
		op := &q.Ops[i]
		switch {
		case !isRead(op.Kind) || len(op.Value) > 0 || len(op.Label) > MaxLabelBytes:
			return reject(wire.ReasonInvalid, "op %d is not a read", i)
		case op.Newest != 0 && readsPin(q):
			return reject(wire.ReasonInvalid, "op %d: a pinned list is read from its start", i)
		case (wantsChanges(op) || wantsUsage(op)) && readsPin(q):
			return reject(wire.ReasonInvalid, "a pin keeps no changes and no counts")
		case op.Kind != wire.OpGet && len(q.Ops) > 1:
			return reject(wire.ReasonInvalid, "a page of keys needs a query of its own")
		}
	}
	return nil
}
