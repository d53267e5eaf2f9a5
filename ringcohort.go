// Package ringcohort is the Go client of Ringcohort, a key-value database held by untrusted peers.
//
// Every answer is signed by a super-majority of its key's cohort and checked here. Names are
// blinded and values sealed before they leave the process.
//
//	db, err := ringcohort.Open(".ring/app.json")
//	...
//	defer db.Close()
//	_, err = db.Put(ctx, "member/ada", []byte("Ada"))
//	got, err := db.Get(ctx, "member/ada")
//
// A Client is safe for concurrent use, and requests made at the same time share messages and
// signatures, so an app should keep one.
package ringcohort

import (
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type (
	// App is an app's or a device's file: its keys, its ring's charter and some peers' addresses.
	//
	//	Device(nil, groups []string, readOnly bool, expires time.Time) (App, error)
	//		makes a file with a signing key of its own. No groups means all, and a zero time never
	//	Save(path string) error
	//		writes the file, readable by its owner alone
	App = client.App
	// Txn is checks and ops that take effect together or not at all.
	//
	//	RequestID    string   for an hour, a write that repeats it gets the first outcome; drawn if empty
	//	FirstSending bool     nothing has been sent under RequestID yet; never set it in a retry
	//	NeedsReceipt bool     the reply's Receipt is to be whole at once
	//	Checks       []Check  judged before any op runs
	//	Ops          []Op     run in order
	Txn = client.Txn
	// Check is a condition on a key. It sets Key, and one other field.
	//
	//	Key         string
	//	Version     *uint64  0 for "must not exist"
	//	Exists      *bool
	//	AbsentSince *uint64  a Result's Mark: the key has not existed since that get
	Check = client.Check
	// Op is one step of a transaction.
	//
	//	Kind     OpKind
	//	Key      string
	//	Blinded  string  in place of Key, for what a Page reports as Unreadable
	//	Value    []byte  for a put, an append, an insert or a replace
	//	Amount   int64   for an add
	//	Min, Max *int64  an add fails the transaction if the balance would leave them
	//	Item     uint64  the item to remove or replace, the last to trim, or the one that a get's page follows
	//	Limit    int     bounds a get's page of a list; 0 is the default
	//	Last     int     has a get return the newest 1 to 1,000 items
	//	Before   uint64  with Last: the newest of those before this id
	//	Keep     int     has an append or a trim drop all but so many of a list's newest items
	//	Mark     bool    asks a get for a Mark, if the key is absent
	//	Unedited uint64  for a remove: a list's Mark, which must still stand
	//
	//	TTL       time.Duration  for a put, an expire, and an add, append or insert that creates the key
	//	ExpiresAt time.Time      in place of TTL
	//	KeepTTL   bool           for a put, which otherwise clears the key's expiry
	//
	//	Currency, To, From string  for an OpPay, with Amount
	Op = client.Op
	// OpKind says what an Op does.
	OpKind = client.OpKind
	// Reply is a transaction's verified outcome.
	//
	//	Results   []Result  one for each op
	//	RequestID string
	//	Receipt   *Receipt  nil for gets that went as a proved read
	Reply = client.Reply
	// Result is a key's state after an op. Only a get fills in Value and Items.
	//
	//	Found   bool
	//	Kind    Kind
	//	Version uint64  never repeats for a key, even after a delete
	//	Value   []byte
	//	Number  int64   a counter's balance or a list's length
	//	Items   []Item
	//	More    bool    whether the list goes on after Items, or in a tail, before them
	//	Item    uint64  the id that an append gave, or an insert, if it is known yet
	//	Mark    uint64  for Check.AbsentSince; a list's stays the same while it is only appended to,
	//	                and is 0 if the get sets Mark or its transaction writes
	//
	//	ExpiresAt time.Time  zero for a key that never expires
	//	Author    string     the address of the member who wrote a value, as in an Item; empty for the owner
	Result = client.Result
	// Kind is what a key holds.
	Kind = client.Kind
	// Item is one element of a list or collection: its ID, which never changes or repeats, and its Value.
	// If the app file cannot unseal it, it has the error Unreadable instead.
	Item = client.Item
	// Entry is one key of a listing: its Key, and an embedded Result with no Items.
	Entry = client.Entry
	// Page is a part of a listing, read at one instant.
	//
	//	Entries    []Entry
	//	Unreadable []Unreadable  the keys that are left out of Entries
	//	Next       string        the next page's cursor, or empty after the last
	//	Done       float64       the share of the ring that a scan has covered
	//	Erasures   Erasures      comes with a scan
	Page = client.Page
	// Changes is a page of what has happened to a group since a cursor. Apply Reset, then Deleted, then Entries.
	//
	//	Entries    []Entry       each key that was written, as it is now
	//	Deleted    []string
	//	Unreadable []Unreadable  the keys that are left out of Entries
	//	Cursor     string
	//	More       bool          whether another page is ready; if not, the reader's copy is the group at one instant
	//	Reset      bool          the cursor was too old, and this is a first page: drop the copy
	Changes = client.Changes
	// Usage is the room that an app or a group takes.
	//
	//	QuotaBytes    uint64    0 for none; for a group, the limit on any group
	//	UsedBytes     uint64    its keys
	//	OverheadBytes uint64    remembered requests and pending work, which lapse by themselves
	//	MissingArcs   []string  gave no answer, and are left out
	Usage = client.Usage
	// Unreadable is a stored key that a listing left out, because the app file cannot unseal it.
	Unreadable = client.Unreadable
	// Erasures counts what an app has deleted in one arc.
	Erasures = client.Erasures
	// Location is who holds a key.
	Location = client.Location
	// Spent says where a call's time went.
	Spent = spent.Call
	// Load is an arc's recent rates and waits.
	Load = wire.Load
	// Inspection is how an arc is doing.
	Inspection = client.Inspection
	// Holder is a member of an inspected cohort.
	Holder = client.Holder
	// Receipt proves that a transaction committed. It encodes as a JSON file for VerifyReceipt.
	Receipt = client.Receipt
	// Verified is what a receipt proves.
	Verified = client.Verified
	// Error is a request's failure. Test its code with errors.Is and the Err values.
	//
	//	Code             Code
	//	Message          string
	//	RequestID        string  to retry a write with
	//	Arc              string  where it got stuck, if that is known
	//	Answered, Voters int     how many of that arc's voters answered
	Error = client.Error
	// Code says what kind of failure an Error is.
	Code = client.Code
)

// The kinds of op.
const (
	OpGet     = client.OpGet
	OpPut     = client.OpPut
	OpDelete  = client.OpDelete
	OpAdd     = client.OpAdd
	OpAppend  = client.OpAppend
	OpRemove  = client.OpRemove
	OpReplace = client.OpReplace
	OpTrim    = client.OpTrim
	OpExpire  = client.OpExpire
	OpPersist = client.OpPersist
	OpInsert  = client.OpInsert
)

// The kinds of key.
const (
	KindValue      = client.KindValue
	KindCounter    = client.KindCounter
	KindList       = client.KindList
	KindCollection = client.KindCollection
)

// The limits on a request.
const (
	MaxKeyBytes   = client.MaxKeyBytes
	MaxValueBytes = client.MaxValueBytes
	MaxTxnKeys    = client.MaxTxnKeys
	MaxTxnBytes   = client.MaxTxnBytes
	MaxTxnSteps   = client.MaxTxnSteps
	MaxPageItems  = client.MaxPageItems
)

// Targets for errors.Is.
var (
	// ErrNotFound is proof that the key does not exist.
	ErrNotFound error = &Error{Code: client.CodeNotFound}
	// ErrCheckFailed means that a check or a bound failed, and nothing changed.
	ErrCheckFailed error = &Error{Code: client.CodeCheckFailed}
	// ErrUnavailable means no super-majority, or overload. Nothing has changed under the request id; retry.
	ErrUnavailable error = &Error{Code: client.CodeUnavailable}
	// ErrOutcomeUnknown means that the write may have been applied. Retry with the Error's RequestID,
	// once there is room if it has a Reason.
	ErrOutcomeUnknown error = &Error{Code: client.CodeOutcomeUnknown}
	// ErrIDExpired marks an ErrOutcomeUnknown that no retry can settle, since its request id is over an hour old.
	ErrIDExpired = client.ErrIDExpired
	// ErrUnconfirmed is why a Receipt cannot be encoded: an arc of its write went out, or its client was closed, just after the answer.
	ErrUnconfirmed = client.ErrUnconfirmed
	// ErrInvalid marks a malformed request, or an op on the wrong kind of key.
	ErrInvalid error = &Error{Code: client.CodeInvalid}
	// ErrTooLarge marks a request past a limit.
	ErrTooLarge error = &Error{Code: client.CodeTooLarge}
	// ErrDenied marks a request that the app's or the device's card does not allow.
	ErrDenied error = &Error{Code: client.CodeDenied}
	// ErrFull means that the arc, or the app's quota in it, has no room. A write that may be a resend has that only as its Reason.
	ErrFull error = &Error{Code: client.CodeFull}
	// ErrUnreadable marks a stored name or value that the app file cannot unseal.
	ErrUnreadable = client.ErrUnreadable
	// ErrNewerSecret marks one that names a sealing generation which the app file lacks.
	ErrNewerSecret error = client.ErrNewerSecret
)

// LoadApp reads an app file.
func LoadApp(path string) (*App, error) { return client.LoadApp(path) }

// VerifyReceipt checks a receipt file of this app against its charter, with no network. With
// Remember, it also knows of the checkpoints in that file.
func VerifyReceipt(app *App, receipt []byte, options ...Option) (*Verified, error) {
	trust, err := trustOf(app)
	if err != nil {
		return nil, err
	}
	if s := settingsOf(options); s.memory != "" {
		_, _ = (&memory{path: s.memory, trust: trust}).recall() // as for requests, a bad file is no failure
	}
	informed := *app
	informed.Charters = trust.Chain()
	return client.VerifyReceipt(identity.Ed25519, &informed, receipt)
}
