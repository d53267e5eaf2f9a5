package client

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Check is a condition on a key, judged before any op runs. It sets one of Version, Exists and AbsentSince.
type Check struct {
	Key string
	// Version is 0 for "must not exist".
	Version *uint64
	Exists  *bool
	// AbsentSince is a Result's Mark. It holds if the key has not existed since that get. It also fails if
	// the arc cannot tell, because it has split or the app has deleted over 32 keys there meanwhile.
	AbsentSince *uint64

	blinded string
}

// AtVersion checks the version of an op's key, which may have only a blinded name.
func AtVersion(op Op, version uint64) Check {
	return Check{Key: op.Key, Version: &version, blinded: op.Blinded}
}

func (c *Check) name() *Op { return &Op{Key: c.Key, Blinded: c.blinded} }

// OpKind says what an Op does.
type OpKind string

// The kinds of op.
const (
	OpGet     OpKind = "get"
	OpPut     OpKind = "put"
	OpDelete  OpKind = "delete"
	OpAdd     OpKind = "add"
	OpAppend  OpKind = "append"
	OpRemove  OpKind = "remove"
	OpReplace OpKind = "replace"
	OpTrim    OpKind = "trim"
	OpExpire  OpKind = "expire"
	OpPersist OpKind = "persist"
	OpInsert  OpKind = "insert"
	OpPay     OpKind = "pay"
)

var wireOps = map[OpKind]wire.OpKind{
	OpGet: wire.OpGet, OpPut: wire.OpPut, OpDelete: wire.OpDelete, OpAdd: wire.OpAdd,
	OpAppend: wire.OpAppend, OpRemove: wire.OpRemove, OpReplace: wire.OpReplace, OpTrim: wire.OpTrim,
	OpExpire: wire.OpExpire, OpPersist: wire.OpPersist, OpInsert: wire.OpInsert,
}

// Op is one step of a transaction.
type Op struct {
	Kind OpKind
	Key  string
	// Blinded stands in for Key, to delete or inspect what a page reports as Unreadable.
	Blinded string
	// Value is for a put, an append, an insert or a replace.
	Value []byte
	// Amount is for an add, which fails the transaction if the balance would leave Min to Max.
	Amount   int64
	Min, Max *int64
	// Item is the id of the list item to remove or replace, of the last to trim, or of the one
	// that a get's page follows.
	Item uint64
	// Limit bounds a get's page of a list; 0 is the default.
	Limit int
	// Last has a get return the newest 1 to 1,000 items, or with Before, the newest of those before that id.
	Last   int
	Before uint64
	// Keep has an append or a trim drop all but so many of a list's newest items.
	Keep int
	// Mark asks a get for a Mark, if the key is absent.
	Mark bool
	// Unedited, in a remove, is a list's Mark. The transaction fails its check if more than appends and caps has changed the list since.
	Unedited uint64
	// TTL is how long the key is to live, or else ExpiresAt is when it is to expire. They are for a put, an expire, and
	// an add, append or insert that creates the key. A put with neither clears the key's expiry, unless it has KeepTTL.
	TTL       time.Duration
	ExpiresAt time.Time
	KeepTTL   bool
	// Currency, To and From are for a pay, whose Value is its note. Only the owner gives From.
	Currency, To, From string
	// Author is an address. The owner gives it with a value to write that as the member's, who can then still change it, and whose budget it takes.
	Author string

	// paying marks the ops that a pay comes to.
	paying bool
	// emptyIsAbsent is set by EmptyIsAbsent, and period by GetPeriod.
	emptyIsAbsent, period bool
}

// EmptyIsAbsent has an append or an expire leave no expiry on a list that it finds empty.
func EmptyIsAbsent(op Op) Op {
	op.emptyIsAbsent = true
	return op
}

// Txn is checks and ops that take effect together or not at all.
type Txn struct {
	// RequestID is any string. For an hour, a write that repeats it gets the first outcome. If
	// it is empty, one is drawn. Transactions that write nothing ignore it.
	RequestID string
	// FirstSending says that no other call has used RequestID, or will before this one ends. A resend that says so can apply twice.
	FirstSending bool
	// NeedsReceipt has the reply's Receipt whole at once. The write may then keep its keys locked while one of its arcs is out.
	NeedsReceipt bool
	Checks       []Check
	Ops          []Op

	restores, brief, records, inquires bool
	// run is set by AsRun.
	run uint64
	// call is shared by the transactions of one call, or nil. It is empty until the first begins.
	call *sharedCall
}

type sharedCall struct {
	commit.Call
	begun bool
}

// OneCall makes a transaction's copies the steps of one call, which are run in turn. Each is as old as the first.
func OneCall(t Txn) Txn {
	if t.call == nil {
		t.call = new(sharedCall)
	}
	return t
}

// BeginCall is OneCall for a call that begins now, unless it has already. It needs only the host's clocks.
func BeginCall(t Txn, h host.Host) Txn {
	if t = OneCall(t); !t.call.begun {
		*t.call = sharedCall{commit.CallNow(h), true}
	}
	return t
}

// Restoring marks a transaction that puts back keys which the app has held, and so may slightly pass its quota.
func Restoring(t Txn) Txn {
	t.restores = true
	return t
}

// Brief has a transaction's gets leave out values and items.
func Brief(t Txn) Txn {
	t.brief = true
	return t
}

// Writes reports whether the transaction can change anything.
func (t *Txn) Writes() bool {
	for i := range t.Ops {
		if t.Ops[i].Kind != OpGet {
			return true
		}
	}
	return false
}

// Kind is what a key holds. It is empty for a key that does not exist.
type Kind string

// The kinds of key.
const (
	KindValue   Kind = "value"
	KindCounter Kind = "counter"
	KindList    Kind = "list"
	// KindCollection has items too, in the order in which they arrived.
	KindCollection Kind = "collection"
)

// HasItems reports whether it is a list or a collection.
func (k Kind) HasItems() bool { return k == KindList || k == KindCollection }

var kindNames = map[wire.Kind]Kind{wire.KindValue: KindValue, wire.KindCounter: KindCounter, wire.KindList: KindList, wire.KindCollection: KindCollection}

// Item is one element of a list, with an id that never changes or repeats.
type Item struct {
	ID    uint64
	Value []byte
	// Unreadable is why the app file cannot unseal it, in which case it has no Value.
	Unreadable error
	// Author is as in a Result.
	Author string
}

// Result is a key's state after an op. Only a get fills in Value and Items.
type Result struct {
	Found bool
	Kind  Kind
	// Version never repeats for a key, even after a delete.
	Version uint64
	Value   []byte
	// Number is a counter's balance or a list's length.
	Number int64
	Items  []Item
	// Item is the id that an append gave. An insert in a transaction across arcs may give none, and no version.
	Item uint64
	// Mark is for Check.AbsentSince, if the key is absent. A list's stays the same for as long as it is
	// only appended to, or capped short of the get's Item. It may be 0, and always is if the get sets Mark or its transaction writes.
	Mark uint64
	// More is whether the list goes on after Items, or in a tail, before them.
	More bool
	// ExpiresAt is by the voters' clocks. It is zero for a key that never expires.
	ExpiresAt time.Time
	// Author is the address of the member who wrote a value. It is empty for the owner.
	Author string
}

// Reply is a transaction's verified outcome.
type Reply struct {
	// Results has one element for each op.
	Results   []Result
	RequestID string
	// Receipt is nil for gets that went as a proved read.
	Receipt *Receipt
	// Spent says where the call's time went.
	Spent spent.Call `json:"-"`
}

// Entry is one key of a listing. A list's items take a get.
type Entry struct {
	Key string
	Result
}

// Page is a part of a listing, in no useful order. Each page is read at one instant.
type Page struct {
	Entries []Entry
	// Unreadable has the keys that are left out of Entries.
	Unreadable []Unreadable
	// Next is the cursor of the next page, or empty after the last. A page may be empty and yet
	// have a next.
	Next string
	// Done is the share of the ring that a scan has covered.
	Done float64
	// Erasures comes with the pages of a scan.
	Erasures Erasures

	arc ring.Arc
}

// Erasures shows what versions cannot: that something was there between two scans, and has gone.
type Erasures struct {
	// Arc names the arc, and its generation, within which the counts only rise.
	Arc string
	// Counted is always true: every arc that answers keeps counts.
	Counted bool
	// Keys counts the app's transactions that deleted a key, and Items those that did more to a
	// list than append.
	Keys, Items uint64
}

// Location is who holds a key.
type Location struct {
	Position    string   `json:"position"`
	Arc         string   `json:"arc"`
	Generation  uint32   `json:"generation"`
	Epoch       uint64   `json:"epoch"`
	Coordinator string   `json:"coordinator"`
	Cohort      []string `json:"cohort"`
	Standbys    []string `json:"standbys"`
}

// Detach copies a transaction, since a busy loop may still hold it after Do has returned.
func Detach(txn Txn) Txn {
	txn.Checks, txn.Ops = slices.Clone(txn.Checks), slices.Clone(txn.Ops)
	for i := range txn.Checks {
		check := &txn.Checks[i]
		check.Version, check.Exists, check.AbsentSince = copyOf(check.Version), copyOf(check.Exists), copyOf(check.AbsentSince)
	}
	for i := range txn.Ops {
		op := &txn.Ops[i]
		op.Value, op.Min, op.Max = slices.Clone(op.Value), copyOf(op.Min), copyOf(op.Max)
	}
	return txn
}

func copyOf[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}
