package txnjson

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
)

// MaxTxnBytes bounds a transaction's JSON, which may escape every byte as \u00XX.
const MaxTxnBytes = 6*ringcohort.MaxTxnBytes + 1<<20

// ReadAtMost reads all of r, but gives up with too_large as soon as it passes the limit.
func ReadAtMost(r io.Reader, limit int64, what string) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, limit+1))
	if err != nil {
		return nil, Invalid("cannot read the %s: %v", what, err)
	}
	return data, CheckSize(int64(len(data)), limit, what)
}

// CheckSize refuses a size past a limit of whole MiB.
func CheckSize(size, limit int64, what string) error {
	if size > limit {
		return Errorf("too_large", "the %s is over the limit of %d MiB", what, limit>>20)
	}
	return nil
}

// Bytes is a value: text if it is UTF-8, and base64 if not.
type Bytes struct {
	Value       *string `json:"value,omitzero"`
	ValueBase64 []byte  `json:"value_base64,omitzero"`
}

// BytesOf picks the form that keeps b exact.
func BytesOf(b []byte) Bytes {
	if utf8.Valid(b) {
		return Bytes{Value: new(string(b))}
	}
	return Bytes{ValueBase64: b}
}

// Given reports whether either form is present.
func (b Bytes) Given() bool { return b.Value != nil || b.ValueBase64 != nil }

// Decode returns the value, which must be given in exactly one form.
func (b Bytes) Decode() ([]byte, error) {
	switch {
	case (b.Value == nil) == (b.ValueBase64 == nil):
		return nil, errors.New(`needs exactly one of "value" and "value_base64"`)
	case b.Value != nil:
		return []byte(*b.Value), nil
	}
	return b.ValueBase64, nil
}

type txnBody struct {
	Checks []check `json:"checks"`
	Ops    []op    `json:"ops"`
	// Receipt asks for a write's.
	Receipt bool `json:"receipt,omitzero"`
}

type check struct {
	Name
	Version *Serial `json:"version,omitzero"`
	Exists  *bool   `json:"exists,omitzero"`
}

type op struct {
	Op ringcohort.OpKind `json:"op,omitzero"`
	Name
	Blinded string `json:"blinded,omitzero"`
	Bytes
	Amount  *Int    `json:"amount,omitzero"`
	Min     *Int    `json:"min,omitzero"`
	Max     *Int    `json:"max,omitzero"`
	Item    *Serial `json:"item,omitzero"`
	After   *Serial `json:"after,omitzero"`
	Limit   *Int    `json:"limit,omitzero"`
	Last    *Int    `json:"last,omitzero"`
	Before  *Serial `json:"before,omitzero"`
	Keep    *Int    `json:"keep,omitzero"`
	TTL     *Int    `json:"ttl_ms,omitzero"`
	KeepTTL *bool   `json:"keep_ttl,omitzero"`
	Author  *string `json:"author,omitzero"`

	Currency *string `json:"currency,omitzero"`
	To       *string `json:"to,omitzero"`
	From     *string `json:"from,omitzero"`
	Note     *string `json:"note,omitzero"`
}

// opFields lists the fields that each op needs and those that it may have, besides its key.
var opFields = map[ringcohort.OpKind]struct{ needs, may []string }{
	"get":     {may: []string{"after", "limit", "last", "before"}},
	"put":     {needs: []string{"value"}, may: []string{"ttl_ms", "keep_ttl", "author"}},
	"delete":  {},
	"add":     {needs: []string{"amount"}, may: []string{"min", "max", "ttl_ms"}},
	"append":  {needs: []string{"value"}, may: []string{"ttl_ms", "keep", "author"}},
	"insert":  {needs: []string{"value"}, may: []string{"ttl_ms", "author"}},
	"remove":  {needs: []string{"item"}},
	"replace": {needs: []string{"item", "value"}, may: []string{"author"}},
	"trim":    {may: []string{"item", "keep"}},
	"expire":  {needs: []string{"ttl_ms"}},
	"persist": {},
	"pay":     {needs: []string{"currency", "to", "amount"}, may: []string{"from", "note"}},
}

// ReadTxn reads one transaction.
func ReadTxn(r io.Reader) (ringcohort.Txn, error) {
	data, err := ReadAtMost(jsonfile.Text(r), MaxTxnBytes, "transaction's JSON")
	if err != nil {
		return ringcohort.Txn{}, err
	}
	return ParseTxn(data)
}

// ParseTxn is ReadTxn for JSON that has been read.
func ParseTxn(data []byte) (ringcohort.Txn, error) {
	var txn ringcohort.Txn
	var body txnBody
	if err := screen(data); err != nil {
		return txn, err
	}
	if err := Unmarshal(data, &body); err != nil {
		return txn, err
	}
	if len(body.Checks)+len(body.Ops) == 0 {
		return txn, Invalid(`the transaction is empty: give "ops", such as {"ops": [{"op": "get", "key": "k"}]}`)
	}
	for i, c := range body.Checks {
		key, err := c.DecodeKey()
		if err != nil || (c.Version == nil) == (c.Exists == nil) {
			return txn, Invalid(`checks[%d] needs a "key", and exactly one of "version" and "exists"`, i)
		}
		txn.Checks = append(txn.Checks, ringcohort.Check{Key: key, Version: (*uint64)(c.Version), Exists: c.Exists})
	}
	for i, o := range body.Ops {
		decoded, err := o.decode()
		if err != nil {
			return txn, Invalid("ops[%d] %v", i, err)
		}
		txn.Ops = append(txn.Ops, decoded)
	}
	if txn.NeedsReceipt = body.Receipt; body.Receipt && !txn.Writes() {
		return txn, Invalid("only a write has a receipt")
	}
	return txn, nil
}

func (o *op) decode() (decoded ringcohort.Op, err error) {
	if err := o.checkFields(); err != nil {
		return decoded, err
	}
	decoded = ringcohort.Op{
		Kind: o.Op, Blinded: o.Blinded, Amount: int64(orZero(o.Amount)), Min: (*int64)(o.Min), Max: (*int64)(o.Max),
		Item: uint64(max(orZero(o.Item), orZero(o.After))), Limit: countOf(o.Limit), KeepTTL: orZero(o.KeepTTL),
		Last: countOf(o.Last), Before: uint64(orZero(o.Before)), Keep: countOf(o.Keep), Author: orZero(o.Author),
	}
	if o.TTL != nil {
		if decoded.TTL, err = TTLOf(int64(*o.TTL)); err != nil {
			return decoded, errors.New(`needs a "ttl_ms" from 1 ms to 10 years`)
		}
	}
	if o.Op == ringcohort.OpPay { // the client refuses a key
		decoded.Currency, decoded.To, decoded.From, decoded.Value, decoded.Key = *o.Currency, *o.To, orZero(o.From), []byte(orZero(o.Note)), o.Key+string(o.KeyBase64)
	} else if o.Blinded == "" {
		decoded.Key, err = o.DecodeKey()
	}
	if err == nil && o.Given() {
		decoded.Value, err = o.Decode()
	}
	return decoded, err
}

func (o *op) checkFields() error {
	fields, known := opFields[o.Op]
	switch {
	case !known:
		return fmt.Errorf(`has "op": %q; use get, put, delete, add, append, insert, remove, replace, trim, expire, persist or pay`, o.Op)
	case o.Blinded != "" && (o.Op != ringcohort.OpDelete || o.Key != "" || o.KeyBase64 != nil):
		return errors.New(`has "blinded", which only a delete takes, in place of its key`)
	case o.Limit != nil && *o.Limit < 1:
		return errors.New(`needs a "limit" of at least 1`)
	case o.Last != nil && *o.Last < 1:
		return errors.New(`needs a "last" from 1 to 1000`)
	case o.Before != nil && *o.Before == 0:
		return errors.New(`needs an item's id as "before"`)
	case o.Last != nil && o.After != nil:
		return errors.New(`has "last", which goes with "before" and not "after"`)
	case o.Keep != nil && *o.Keep < 1:
		return errors.New(`needs a "keep" of at least 1`)
	case o.Op == ringcohort.OpTrim && (o.Item == nil) == (o.Keep == nil):
		return errors.New(`(trim) needs "item" or "keep", but not both`)
	}
	given := []bool{
		o.Given(), o.Amount != nil, o.Min != nil, o.Max != nil, o.Item != nil, o.After != nil, o.Limit != nil, o.TTL != nil, o.KeepTTL != nil,
		o.Last != nil, o.Before != nil, o.Keep != nil, o.Currency != nil, o.To != nil, o.From != nil, o.Note != nil, o.Author != nil,
	}
	for i, name := range strings.Fields("value amount min max item after limit ttl_ms keep_ttl last before keep currency to from note author") {
		needed := slices.Contains(fields.needs, name)
		if needed && !given[i] {
			return fmt.Errorf("(%s) needs %q", o.Op, name)
		}
		if given[i] && !needed && !slices.Contains(fields.may, name) {
			return fmt.Errorf("(%s) takes no %q", o.Op, name)
		}
	}
	return nil
}

func countOf(n *Int) int { return int(min(orZero(n), math.MaxInt32)) }

func orZero[T any](p *T) (value T) {
	if p != nil {
		value = *p
	}
	return value
}
