package client

import (
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The limits on a request.
const (
	MaxKeyBytes      = 1 << 10
	MaxValueBytes    = 1 << 20
	MaxTxnKeys       = txn.MaxKeys
	MaxTxnBytes      = txn.MaxTxnBytes
	MaxPageItems     = txn.MaxPage
	DefaultPageItems = txn.DefaultPage
	// MaxTxnSteps bounds the ops, and also the checks.
	MaxTxnSteps = txn.MaxOps
)

func checkKey(key string) *Error {
	switch {
	case key == "":
		return Errorf(CodeInvalid, "a key cannot be empty")
	case len(key) > MaxKeyBytes:
		return Errorf(CodeTooLarge, "a key has %d bytes, and the limit is 1 KiB", len(key))
	}
	return nil
}

func checkGroup(group string) *Error {
	if group == "" {
		return Errorf(CodeInvalid, "a group's name cannot be empty")
	}
	if tag := groupOf(group); tag != group && "{"+tag+"}" != group {
		return Errorf(CodeInvalid, "%q is a key, and not a group: its group is %q, which other keys may share", group, tag)
	}
	return checkKey(group)
}

// GroupOf names the group of a key. That name is itself a key of the group.
func GroupOf(key string) string { return groupOf(key) }

// CheckPrefix refuses a bad group, and a prefix that puts its keys in another.
func CheckPrefix(group, prefix string) error {
	if err := checkGroup(group); err != nil {
		return err
	}
	if tag := groupOf(prefix); tag != prefix && tag != groupOf(group) {
		return Errorf(CodeInvalid, "keys that begin with %.100q are in the group %q, and not in %q", prefix, tag, group)
	}
	return nil
}

func (t *Txn) validate() (bytes int, err *Error) {
	switch steps := max(len(t.Ops), len(t.Checks)); {
	case steps == 0:
		return 0, Errorf(CodeInvalid, "a transaction needs an op or a check")
	case steps > MaxTxnSteps:
		return 0, Errorf(CodeTooLarge, "a transaction has at most %d ops and as many checks", MaxTxnSteps)
	}
	for _, check := range t.Checks {
		if err := check.name().checkName(); err != nil {
			return 0, err
		}
		given := []bool{check.Version != nil, check.Exists != nil, check.AbsentSince != nil}
		if len(slices.DeleteFunc(given, func(set bool) bool { return !set })) != 1 {
			return 0, Errorf(CodeInvalid, "the check on %q needs either a version or exists", check.Key)
		}
	}
	for i := range t.Ops {
		if err := t.Ops[i].validate(); err != nil {
			return 0, err
		}
		bytes += len(t.Ops[i].Value)
	}
	if bytes > MaxTxnBytes {
		return 0, Errorf(CodeTooLarge, "the transaction has %d bytes of values, and the limit is 4 MiB", bytes)
	}
	if len(t.Ops)+len(t.Checks) > MaxTxnKeys {
		if keys := len(t.keys()); keys > MaxTxnKeys {
			return 0, Errorf(CodeTooLarge, "the transaction names %d keys, and the limit is %d", keys, MaxTxnKeys)
		}
	}
	return bytes, nil
}

// keys lists the distinct keys in order.
func (t *Txn) keys() (keys []string) {
	for _, check := range t.Checks {
		keys = append(keys, check.Key+check.blinded)
	}
	for i := range t.Ops {
		keys = append(keys, t.Ops[i].Key+t.Ops[i].Blinded)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (op *Op) hasValue() bool {
	return op.Kind == OpPut || op.Kind == OpAppend || op.Kind == OpInsert || op.Kind == OpReplace
}

func (op *Op) checkName() *Error {
	if op.Blinded == "" {
		return checkKey(op.Key)
	}
	if _, ok := parseBlinded(op.Blinded); !ok {
		return Errorf(CodeInvalid, "%.100q is not a blinded name that a listing gave", op.Blinded)
	}
	if op.Key != "" || op.hasValue() {
		return Errorf(CodeInvalid, "an op on a blinded name takes no key and no value")
	}
	return nil
}

func (op *Op) validate() *Error {
	if op.Kind == OpPay {
		return errNoMembers()
	}
	if wireOps[op.Kind] == 0 {
		return Errorf(CodeInvalid, "unknown op %q: use get, put, delete, add, append, insert, remove, replace, trim, expire or persist", op.Kind)
	}
	if err := op.checkName(); err != nil {
		return err
	}
	byItem := op.Kind == OpRemove || op.Kind == OpReplace || op.Kind == OpTrim
	problem := cmp.Or(op.expiryProblem(), op.tailProblem())
	switch {
	case len(op.Value) > MaxValueBytes:
		return Errorf(CodeTooLarge, "the value for %q has %d bytes, and the limit is 1 MiB", op.Key, len(op.Value))
	case problem != "":
	case len(op.Value) > 0 && !op.hasValue():
		problem = "takes no value"
	case op.Kind != OpAdd && (op.Amount != 0 || (op.Min != nil || op.Max != nil) && !op.period):
		problem = "takes no amount, min or max"
	case op.Min != nil && op.Max != nil && *op.Min > *op.Max:
		problem = "has a min above its max"
	case byItem && op.Item == 0 && op.Keep == 0:
		problem = "needs an item's id"
	case op.Item != 0 && !byItem && op.Kind != OpGet:
		problem = "takes no item id"
	case op.Currency != "" || op.To != "" || op.From != "":
		problem = "takes no currency, payee or payer"
	case op.Author != "" && !op.hasValue():
		problem = "takes no author"
	case op.Limit < 0:
		problem = "has a negative limit"
	case op.Limit != 0 && op.Kind != OpGet:
		problem = "takes no limit"
	case op.Unedited != 0 && op.Kind != OpRemove:
		problem = "takes no mark"
	case op.Mark && op.Kind != OpGet:
		problem = "gives no mark"
	default:
		return nil
	}
	return Errorf(CodeInvalid, "the %s of %q %s", op.Kind, op.Key, problem)
}

// permit refuses at once what voters would refuse of a device.
func (c *Client) permit(key string, group wire.ID, writes bool) *Error {
	switch device := c.grant.Device; {
	case device == nil:
	case device.Expires != 0 && wire.TimeOf(c.host.Now()) > device.Expires:
		return Errorf(CodeDenied, "this device's card has expired; make a new one with `ringcohort device`")
	case writes && device.ReadOnly:
		return Errorf(CodeDenied, "this device may only read")
	case device.Member != 0 && group == wire.ID{}:
		return Errorf(CodeDenied, "a member may not ask for %s", key)
	case len(device.Groups) > 0 && !slices.Contains(device.Groups, group):
		return Errorf(CodeDenied, "%q is outside this device's groups", key)
	}
	return nil
}
