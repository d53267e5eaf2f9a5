package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// These rules for members need only the request. All are lists of what is allowed, so a new kind of op is denied until it is added.
// Every arc of a payment checks the whole of it here, which is why money is never made or lost.

// permitsOwner is for the app's own key, and for its ordinary devices.
func permitsOwner(grant *wire.Grant, t *wire.Txn) error {
	if t.Acting != nil && *t.Acting != (wire.Acting{}) {
		return reject(wire.ReasonDenied, "only a member's pass acts as that member")
	}
	if grant.Device != nil && slices.ContainsFunc(t.Ops, writesRecord) {
		return reject(wire.ReasonDenied, "only the app's own file changes members, rights and accounts")
	}
	return nil
}

func writesRecord(op wire.Op) bool { return IsRecord(op.Name) && !isRead(op.Kind) }

func permitsMember(pass *wire.Acting, t *wire.Txn) error {
	if problem := memberProblem(pass, t); problem != "" {
		return reject(wire.ReasonDenied, "%s", problem)
	}
	return nil
}

// OwnID is a request id as a grant may use it. A member's begin with its address, so that none can take another's.
func OwnID(grant *wire.Grant, id wire.ID) wire.ID {
	if pass := grant.Acting(); pass != nil {
		pass.Member.Append(id[:0])
	}
	return id
}

func actsAs(pass, claimed *wire.Acting) bool {
	return claimed != nil && claimed.Member == pass.Member && claimed.Pass == pass.Pass && claimed.Own == pass.Own
}

func memberProblem(pass *wire.Acting, t *wire.Txn) string {
	switch {
	case !actsAs(pass, t.Acting):
		return "the request does not name the pass that signed it"
	case Writes(t) && wire.ShortIDOf(t.ID[:]) != pass.Member:
		return "a member's request ids begin with its address"
	case isWithdrawal(t) || isTaking(t) || isMembersLoan(t) || changesPasses(t):
		return ""
	}
	var payee wire.Check
	for j := 0; j < len(t.Ops); j++ {
		switch op := &t.Ops[j]; {
		case op.Kind == wire.OpGet && mayName(pass, op.Name):
		case IsRecord(op.Name):
			if !isPayment(pass, t.Ops[j:]) || !slices.Contains(t.Checks, payeeExists(&t.Ops[j+1])) {
				return "a member changes no rights, and changes accounts only by paying from its own"
			}
			if payee = cmp.Or(payee, payeeExists(&t.Ops[j+1])); payee != payeeExists(&t.Ops[j+1]) {
				return "a member's transaction has one payee"
			}
			j += PaymentOps - 1
		case !onlyExpiry(op) && op.Kind != wire.OpInsert && (op.Kind < wire.OpPut || op.Kind > wire.OpTrim):
			return "a member may not send that kind of op"
		case !bearsByline(pass, op):
			return "what a member writes must name it as the author"
		}
	}
	if slices.ContainsFunc(t.Checks, func(c wire.Check) bool { return IsRecord(c.Name) && c != payee }) {
		return "a member checks no rights or accounts"
	}
	return ""
}

func bearsByline(pass *wire.Acting, op *wire.Op) bool {
	hasValue := op.Kind == wire.OpPut || op.Kind == wire.OpReplace || addsItem(op)
	return (!hasValue || BylineOf(op.Value).Author == pass.Member) && (!makesKey(op) || BylineOf(op.Label).Author == pass.Member)
}

// mayName keeps a member's gets from others' grants and passes.
func mayName(pass *wire.Acting, name wire.Name) bool {
	kind, id := RecordOf(name)
	return id == 0 || id == pass.Member && (kind == RecordGrant || kind == RecordPasses)
}

func permitsMembersQuery(pass *wire.Acting, q *wire.Query) error {
	allowed := func(op wire.Op) bool {
		return len(op.Label) == 0 && (op.Kind == wire.OpGet && (mayName(pass, op.Name) || isRosterGrant(op.Name)) || op.Kind == wire.OpList && !IsRecord(op.Name))
	}
	if !actsAs(pass, q.Acting) || slices.ContainsFunc(q.Ops, func(op wire.Op) bool { return !allowed(op) }) {
		return reject(wire.ReasonDenied, "a member reads only its groups' keys, as they are now and in its own name")
	}
	return nil
}

// PaymentOps is how many ops a payment has: the debit, the credit, and an entry for each history.
const PaymentOps = 4

func payeeExists(credit *wire.Op) wire.Check {
	return wire.Check{Kind: wire.CheckExists, Name: credit.Name}
}

// isPayment reports whether some ops begin with a payment by a pass. It compares their encodings, so that no field is overlooked.
func isPayment(pass *wire.Acting, ops []wire.Op) bool {
	if len(ops) < PaymentOps {
		return false
	}
	currency, payee := AccountOf(ops[1].Name.Group)
	from, to, amount := AccountGroup(currency, pass.Member), ops[1].Name.Group, ops[1].Amount
	tells := func(entry []byte) bool {
		p := ParsePayment(entry)
		return p.Author == pass.Member && p.Pass == pass.Signer() && p.To == payee && p.Amount == amount && p.Time == 0 && !p.Long &&
			len(entry) == len(ops[2].Value) && len(p.Note) <= MaxNoteBytes+SealBytes
	}
	return amount > 0 && amount <= MaxAmount && from != to && tells(ops[2].Value) && tells(ops[3].Value) && sameOps(ops[:PaymentOps], []wire.Op{
		{Kind: wire.OpAdd, Name: RecordName(from, RecordFunds, 0), Amount: -amount, Min: new(int64)},
		{Kind: wire.OpAdd, Name: RecordName(to, RecordFunds, 0), Amount: amount},
		{Kind: wire.OpInsert, Name: RecordName(from, RecordHistory, 0), Value: ops[2].Value},
		{Kind: wire.OpInsert, Name: RecordName(to, RecordHistory, 0), Value: ops[3].Value},
	})
}

// PaymentAt gives the payment that some ops begin with, whoever signed it.
func PaymentAt(ops []wire.Op) (Payment, bool) {
	p := ParsePayment(ops[min(2, len(ops)-1)].Value)
	return p, isPayment(&wire.Acting{Member: p.Author, Pass: p.Pass}, ops)
}

func sameOps(a, b []wire.Op) bool {
	return slices.EqualFunc(a, b, func(x, y wire.Op) bool { return bytes.Equal(wire.Bytes(&x), wire.Bytes(&y)) })
}

// IsPayee reports whether a member's admitted transaction pays into a group.
func IsPayee(t *wire.Txn, group wire.ID) bool {
	return t.Acting.ByMember() && slices.Contains(t.Checks, wire.Check{Kind: wire.CheckExists, Name: RecordName(group, RecordFunds, 0)})
}

// Take is the ops by which a guest uses up its invitation.
func Take(group wire.ID, guest wire.ShortID) []wire.Op {
	name := RecordName(group, RecordGrant, guest)
	return []wire.Op{{Kind: wire.OpGet, Name: name}, {Kind: wire.OpDelete, Name: name}}
}

func isTaking(t *wire.Txn) bool {
	return len(t.Checks) == 0 && len(t.Ops) == 2 && IsRecord(t.Ops[1].Name) && sameOps(t.Ops, Take(t.Ops[0].Name.Group, t.Acting.Member))
}
