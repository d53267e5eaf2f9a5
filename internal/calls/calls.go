// Package calls is the client's calls by name, with their arguments and answers in the HTTP API's JSON.
// It is all that a web page can ask of the Go client. A new call is one entry here, and one method in clients/typescript.
package calls

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/atlas"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// arguments has those of every call.
type arguments struct {
	Key         string         `json:"key"`
	Group       string         `json:"group"`
	After       string         `json:"after"`
	AfterBase64 []byte         `json:"after_base64"`
	Since       string         `json:"since"`
	Prefix      *string        `json:"prefix"`
	Reverse     bool           `json:"reverse"`
	Limit       int            `json:"limit"`
	Position    string         `json:"position"`
	Txn         jsontext.Value `json:"txn"`
	RequestID   *string        `json:"request_id"`
	Invitation  string         `json:"invitation"`
	Member      string         `json:"member"`
	Currency    string         `json:"currency"`
	Cursor      txnjson.Serial `json:"cursor"`
	Dir         string         `json:"dir"`
	Copy        int            `json:"copy"`
	ID          uint64         `json:"id"`
	// Call and With are for txnjson.CallMembers.
	Call string         `json:"call"`
	With jsontext.Value `json:"with"`
}

// taken has the arguments of each call that has any. It would ignore another's, and so do more than was meant.
var taken = map[string]string{
	"transact": "txn request_id", "get": "key", "watch": "key", "locate": "key", "arc": "position",
	"list": "group after limit", "sorted": "group prefix after after_base64 reverse limit", "changes": "group since limit",
	"watchGroup": "group since", "deleteGroup": "group prefix", "groupUsage": "group", "join": "invitation", "members": "call with",
	"watchAccount": "member currency cursor",
	"local":        "group dir", "eraseLocal": "group dir", "local.get": "copy key", "local.find": "copy with", "local.queue": "copy txn",
	"local.status": "copy", "local.watch": "copy", "local.dismiss": "copy id", "local.sync": "copy", "local.close": "copy",
}

func argumentsOf(name string, given []byte) (a arguments, err error) {
	var fields map[string]jsontext.Value
	if err := cmp.Or(txnjson.Unmarshal(given, &a), json.Unmarshal(given, &fields)); err != nil {
		return a, err
	}
	for field := range fields {
		if !slices.Contains(strings.Fields(taken[name]), field) {
			return a, txnjson.Invalid("%.40s takes no %s", name, field)
		}
	}
	return a, nil
}

// Client answers calls.
type Client struct {
	db    *ringcohort.Client
	atlas *atlas.Atlas
	// network is how a join reaches the ring.
	network []ringcohort.Option
	// copies has nil for one that has been closed.
	copies []*ringcohort.Local
}

// On makes its calls on a Go client.
func On(db *ringcohort.Client) *Client { return &Client{db: db, atlas: atlas.New(db)} }

// Joining has no file yet, and so can only join.
func Joining(network ...ringcohort.Option) *Client { return &Client{network: network} }

// Call gives a call's answers: one, or for a watch, one after each change. An error is the last.
func (c *Client) Call(ctx context.Context, name string, given []byte) iter.Seq2[any, error] {
	a, err := argumentsOf(name, given)
	if err != nil {
		return one(nil, err)
	}
	got := func(r ringcohort.Result) txnjson.Result { return txnjson.Got(a.Key, r) }
	prefix := *cmp.Or(a.Prefix, new(""))
	switch name {
	case "transact":
		return one(c.transact(ctx, a))
	case "get":
		return as(got)(c.db.Get(ctx, a.Key))
	case "watch":
		return each(got, c.db.Watch(ctx, a.Key))
	case "list":
		return as(txnjson.PageOf)(c.db.List(ctx, a.Group, a.After, a.Limit))
	case "sorted":
		return as(txnjson.SortedOf)(c.db.Sorted(ctx, a.Group, ringcohort.Range{Prefix: prefix, After: a.After + string(a.AfterBase64), Reverse: a.Reverse, Limit: a.Limit}))
	case "changes":
		return as(txnjson.ChangesOf)(c.db.Changes(ctx, a.Group, a.Since, a.Limit))
	case "watchGroup":
		return each(txnjson.ChangesOf, c.db.WatchGroup(ctx, a.Group, a.Since))
	case "deleteGroup":
		if a.Prefix != nil && prefix == "" {
			return one(nil, txnjson.ErrEmptyPrefix)
		}
		return one(txnjson.DeletedOf(c.db.DeleteGroup(ctx, a.Group, prefix)))
	case "local":
		return one(c.openLocal(a))
	case "eraseLocal":
		return one(nil, c.db.EraseLocal(a.Group, a.Dir))
	case "local.get", "local.find", "local.queue", "local.status", "local.watch", "local.dismiss", "local.sync", "local.close":
		return c.onLocal(ctx, name, a)
	case "usage":
		return one(c.db.Usage(ctx))
	case "groupUsage":
		return one(c.db.GroupUsage(ctx, a.Group))
	case "newRequestId":
		return one(c.db.NewRequestID(ctx))
	case "join":
		return one(txnjson.Join(ctx, a.Invitation, c.network...))
	case "address":
		return one(c.db.Address(), nil)
	case "members":
		return one(txnjson.CallMembers(ctx, c.db, a.Call, a.With))
	case "watchAccount":
		return each(func(news ringcohort.AccountNews) any { return news }, c.db.WatchAccount(ctx, a.Member, a.Currency, uint64(a.Cursor)))
	case "locate":
		return one(c.db.Locate(ctx, a.Key))
	case "arc":
		return one(c.atlas.Arc(ctx, a.Position))
	case "ring":
		return one(c.atlas.View(), nil)
	case "close":
		c.closeCopies()
		return one(nil, c.db.Close())
	}
	return one(nil, txnjson.Invalid("there is no call %.40q", name))
}

func (c *Client) transact(ctx context.Context, a arguments) (any, error) {
	txn, err := txnjson.ParseTxn(a.Txn)
	if err != nil {
		return nil, err
	}
	if a.RequestID != nil {
		if txn.RequestID = *a.RequestID; txn.RequestID == "" {
			return nil, txnjson.Invalid("the request id is empty, so a retry could apply twice")
		}
	}
	reply, err := c.db.Do(ctx, txn)
	return txnjson.ReplyTo(txn, reply), err
}

func one(answer any, err error) iter.Seq2[any, error] {
	return func(yield func(any, error) bool) { yield(answer, err) }
}

// as is one, for an answer that has a JSON form of its own.
func as[T, J any](form func(T) J) func(T, error) iter.Seq2[any, error] {
	return func(answer T, err error) iter.Seq2[any, error] { return one(form(answer), err) }
}

func each[T, J any](form func(T) J, answers iter.Seq2[T, error]) iter.Seq2[any, error] {
	return func(yield func(any, error) bool) {
		answers(func(answer T, err error) bool { return yield(form(answer), err) })
	}
}

// Encode writes an answer for JavaScript, and so quotes any number that a float would round.
func Encode(answer any) ([]byte, error) {
	return json.Marshal(answer, jsontext.AllowInvalidUTF8(true), exactNumbers)
}

var exactNumbers = json.WithMarshalers(json.JoinMarshalers(json.MarshalFunc(exactly[txnjson.Int]), json.MarshalFunc(exactly[int64])))

func exactly[N ~int64](n N) ([]byte, error) {
	digits := strconv.FormatInt(int64(n), 10)
	if n <= -1<<53 || n >= 1<<53 {
		digits = strconv.Quote(digits)
	}
	return []byte(digits), nil
}
