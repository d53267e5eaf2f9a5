package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The limits on a payment.
const (
	MaxAmount    = txn.MaxAmount
	MaxNoteBytes = txn.MaxNoteBytes
)

// doWithMembers is do, in an app that has members.
func (c *Client) doWithMembers(given Txn, id RequestID, newID bool, timeout time.Duration, done func(Reply, error)) (cancel func()) {
	e, err := c.expand(Detach(given))
	if err != nil {
		return later(c, done, err)
	}
	writes := e.Writes()
	if writes && id.name == "" {
		id = DrawID(host.NewID(c.host), c.host.Now()).DrawnBy(c)
	}
	if err := id.checkSender(c.keys.members.self.Member); writes && err != nil {
		return later(c, done, err)
	}
	finish := func(reply Reply, err error) {
		if err == nil {
			if err = e.checkNotes(reply); err != nil {
				reply = Reply{}
			}
		}
		if failure, ok := errors.AsType[*Error](err); ok && writes {
			failure.RequestID = cmp.Or(failure.RequestID, c.dated(id, newID).String())
			failure.Message = e.reword(failure)
			c.keys.blameStale(e.Ops, failure)
		}
		for _, group := range e.rotates {
			c.keys.keysOf(group).known = false
		}
		done(e.collapse(reply), err)
	}
	mayBeResend, deadline := writes && !newID, c.host.Elapsed()+timeout
	e.Txn = BeginCall(e.Txn, c.host)
	var stop func()
	stop = withGroups(c, e.groups, writes, timeout, func(reply Reply, err error) {
		if mayBeResend && errors.Is(err, errRights) {
			stop = c.inquire(e.Txn, id, err, deadline-c.host.Elapsed(), finish)
		} else {
			finish(reply, err)
		}
	}, func(left time.Duration, done func(Reply, error)) func() {
		defer func() { newID = false }()
		return c.send(e.Txn, id, newID, left, done)
	})
	return func() { stop() }
}

// expansion is a transaction whose payments are spelt out as ops on records.
type expansion struct {
	Txn
	// firsts has the place of each op that was given, and checks is how many checks were.
	firsts []int
	checks int
	groups []wanted
	// rotates are the groups whose secrets it changes.
	rotates []wire.ID
}

func (c *Client) expand(given Txn) (*expansion, *Error) {
	e := &expansion{Txn: given, checks: len(given.Checks)}
	e.Ops = nil
	named := func(op *Op) *Error {
		if !given.records && !c.records {
			if err := checkUnreserved(op.Key); err != nil {
				return err
			}
			if txn.IsRecord(c.keys.nameOf(op)) {
				return Errorf(CodeInvalid, "that blinded name is a member's record")
			}
		}
		e.want(c.keys, op)
		return nil
	}
	for i := range given.Checks {
		check := given.Checks[i].name()
		check.Kind = OpGet
		if err := named(check); err != nil {
			return nil, err
		}
	}
	for i := range given.Ops {
		var err *Error
		if e.firsts = append(e.firsts, len(e.Ops)); given.Ops[i].Kind == OpPay {
			err = e.pay(c.keys, &given.Ops[i])
		} else {
			e.Ops, err = append(e.Ops, given.Ops[i]), named(&given.Ops[i])
		}
		if err != nil {
			return nil, err
		}
	}
	_, err := e.validate()
	return e, err
}

// want notes that an op depends on its group's state.
func (e *expansion) want(k *keyring, op *Op) {
	name := k.nameOf(op)
	switch kind, _ := txn.RecordOf(name); {
	case kind == txn.RecordSecrets && op.Kind != OpGet:
		e.rotates = append(e.rotates, name.Group)
	case kind == 0 && op.Kind != OpGet:
		e.add(wanted{group: name.Group, fresh: true})
	case k.isMember() && (kind == 0 || kind == txn.RecordHistory):
		e.add(wanted{group: name.Group, first: true})
	case k.isMember() || op.Kind == OpGet || name.Group == txn.Roster:
	case len(op.Value) > 0:
		e.add(wanted{group: name.Group, first: true})
	}
}

func (e *expansion) add(w wanted) {
	if !slices.Contains(e.groups, w) && len(e.groups) <= 2*MaxTxnKeys { // more are too many keys
		e.groups = append(e.groups, w)
	}
}

func errNoPayee() *Error {
	return Errorf(CodeCheckFailed, "the payee has no account in that currency")
}

// parties checks an OpPay.
func (k *keyring) parties(op *Op) (from, to wire.ShortID, err *Error) {
	to, addressed := ParseAddress(op.To)
	from, named := ParseAddress(op.From)
	self := k.members.self.Member
	rest := *op
	rest.Kind, rest.Key, rest.Currency, rest.To, rest.From, rest.Amount, rest.Value = OpDelete, "k", "", "", "", 0, nil
	switch {
	case op.Key != "" || rest.validate() != nil:
		err = Errorf(CodeInvalid, "a payment takes only a currency, a payee, an amount, a note and a payer")
	case op.Currency == "":
		err = Errorf(CodeInvalid, "a payment needs a currency")
	case !addressed:
		err = Errorf(CodeInvalid, "the payee %.100q is not an address, which has 16 hexadecimal digits", op.To)
	case op.Amount <= 0 || op.Amount > MaxAmount:
		err = Errorf(CodeInvalid, "a payment's amount must be positive and below 2^52, not %d", op.Amount)
	case len(op.Value) > MaxNoteBytes:
		err = Errorf(CodeTooLarge, "a payment's note has %d bytes, and the limit is 1 KiB", len(op.Value))
	case !utf8.Valid(op.Value):
		err = Errorf(CodeInvalid, "a payment's note must be text, in UTF-8")
	case self != 0 && op.From != "" && from != self:
		err = Errorf(CodeDenied, "a member pays only from its own account")
	case self == 0 && !named:
		err = Errorf(CodeInvalid, "the owner has no account: say which member pays")
	case cmp.Or(self, from) == to:
		err = Errorf(CodeInvalid, "a payment needs two different accounts")
	}
	return cmp.Or(self, from), to, err
}

func (e *expansion) pay(k *keyring, op *Op) *Error {
	from, to, err := k.parties(op)
	if err != nil {
		return err
	}
	payer, payee := AccountGroup(from, op.Currency), AccountGroup(to, op.Currency)
	key := func(kind txn.RecordKind, account string) string { return Record{Kind: kind, Of: account}.Key() }
	entry, _ := json.Marshal(PaymentRecord{From: from, To: to, Amount: op.Amount, Pass: k.members.self.Signer(), Note: op.Value}) // it has only numbers and bytes
	e.Checks = append(e.Checks, Check{Key: key(txn.RecordFunds, payee), Exists: new(true)})
	e.Ops = append(e.Ops,
		Op{Kind: OpAdd, Key: key(txn.RecordFunds, payer), Amount: -op.Amount, Min: new(int64), paying: true},
		Op{Kind: OpAdd, Key: key(txn.RecordFunds, payee), Amount: op.Amount, paying: true},
		Op{Kind: OpInsert, Key: key(txn.RecordHistory, payer), Value: entry, paying: true},
		Op{Kind: OpInsert, Key: key(txn.RecordHistory, payee), Value: entry, paying: true})
	if len(op.Value) > 0 || k.isMember() {
		e.add(wanted{group: k.group(payer), first: true, fresh: len(op.Value) > 0})
	}
	if len(op.Value) > 0 {
		e.add(wanted{group: k.group(payee), fresh: true, payee: true})
	}
	return nil
}

// collapse leaves one result for each op that was given. A payment's is empty.
func (e *expansion) collapse(reply Reply) Reply {
	if len(reply.Results) > len(e.firsts) {
		results := make([]Result, len(e.firsts))
		for i, j := range e.firsts {
			if !e.Ops[j].paying {
				results[i] = reply.Results[j]
			}
		}
		reply.Results = results
	}
	return reply
}

// reword puts what an arc says of a step in terms of the transaction that was given.
func (e *expansion) reword(failure *Error) string {
	var step string
	var j uint
	switch _, err := fmt.Sscanf(failure.Message, "%s %d:", &step, &j); {
	case err != nil:
	case step == "check" && j >= uint(e.checks):
		return errNoPayee().Message
	case step != "op" || j >= uint(len(e.Ops)):
	case e.Ops[j].paying && e.Ops[j].Amount < 0:
		return "the payer has too little money, or no account in that currency"
	case e.Ops[j].paying:
		return "the payee's account cannot take the payment"
	default:
		_, why, _ := strings.Cut(failure.Message, ":")
		return fmt.Sprintf("op %d:%s", slices.Index(e.firsts, int(j)), why)
	}
	return failure.Message
}

// order names the one group where a member may not lock, whose arc so goes last. A read with more never turns to locks.
func (r *request) order() *Error {
	k := r.client.keys
	if k.members != nil {
		r.acting = new(k.members.self)
	}
	if !k.isMember() || r.inquires { // no arc need wait for another to deny that
		return nil
	}
	var unlocked []wire.ID
	note := func(group wire.ID, locks bool) {
		if !locks && !slices.Contains(unlocked, group) {
			unlocked = append(unlocked, group)
		}
	}
	for _, check := range r.checks {
		note(check.Name.Group, txn.IsRecord(check.Name) || k.keysOf(check.Name.Group).right == txn.RightWrite)
	}
	for i := range r.ops {
		if op := &r.ops[i]; txn.IsRecord(op.Name) {
			_, holder := txn.AccountOf(op.Name.Group)
			note(op.Name.Group, holder == r.acting.Member && (op.Kind == wire.OpAdd || op.Kind == wire.OpInsert))
		} else {
			note(op.Name.Group, k.keysOf(op.Name.Group).right == txn.RightWrite)
		}
	}
	switch r.lockless = len(unlocked) > 1; {
	case len(unlocked) == 1:
		r.acting.Last = unlocked[0]
	case r.lockless && (r.writes || len(r.checks) > 0):
		return &Error{Code: CodeInvalid, Message: "a member's transaction has at most one payee, or group that it may not write", Cause: errRights}
	}
	return nil
}

// checkAuthor lets an import into an app with no members drop its authors.
func (c *Client) checkAuthor(author string) *Error {
	switch address, ok := ParseAddress(author); {
	case author == "" || c.records:
	case c.keys.members == nil:
		return errNoMembers()
	case !ok:
		return Errorf(CodeInvalid, "the author %.100q is not an address, which has 16 hexadecimal digits", author)
	case c.keys.isMember() && address != c.keys.members.self.Member:
		return Errorf(CodeDenied, "a member writes only in its own name")
	}
	return nil
}
