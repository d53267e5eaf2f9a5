package txnjson

import (
	"time"

	"github.com/lanternfield/ringcohort"
)

type query struct {
	Prefix      string  `json:"prefix"`
	After       string  `json:"after"`
	AfterBase64 []byte  `json:"after_base64"`
	Reverse     bool    `json:"reverse"`
	Limit       *Int    `json:"limit"`
	Where       []match `json:"where"`
}

type match struct {
	Field      *string  `json:"field"`
	Fields     []string `json:"fields"`
	Equals     *string  `json:"equals"`
	StartsWith *string  `json:"starts_with"`
	Contains   *string  `json:"contains"`
}

func (m match) decode() (all []ringcohort.Match) {
	if m.Field != nil {
		m.Fields = append(m.Fields, *m.Field)
	}
	for _, way := range []struct {
		text *string
		make func(string, ...string) ringcohort.Match
	}{{m.Equals, ringcohort.Equals}, {m.StartsWith, ringcohort.StartsWith}, {m.Contains, ringcohort.Contains}} {
		if way.text != nil {
			all = append(all, way.make(*way.text, m.Fields...))
		}
	}
	return all
}

// LocalResult is a key as a local copy has it.
type LocalResult struct {
	Result
	Pending    bool      `json:"pending,omitzero"`
	Unreadable bool      `json:"unreadable,omitzero"`
	AsOf       time.Time `json:"as_of,omitzero"`
}

func localResultOf(e ringcohort.LocalEntry) LocalResult {
	got := Got(e.Key, e.Result)
	got.Items = nil
	return LocalResult{Result: got, Pending: e.Pending, Unreadable: e.Unreadable}
}

// GetLocal reads a key of a local copy.
func GetLocal(l *ringcohort.Local, key string) (LocalResult, error) {
	entry, asOf, err := l.Get(key)
	got := localResultOf(entry)
	got.AsOf = asOf
	return got, err
}

// LocalPage is a page of a local copy.
type LocalPage struct {
	Keys       []LocalResult `json:"keys"`
	Next       string        `json:"next,omitzero"`
	NextBase64 []byte        `json:"next_base64,omitzero"`
	AsOf       time.Time     `json:"as_of,omitzero"`
}

// FindLocal answers a query in JSON.
func FindLocal(l *ringcohort.Local, given []byte) (LocalPage, error) {
	var q query
	if err := Unmarshal(given, &q); err != nil {
		return LocalPage{}, err
	}
	asked := ringcohort.Query{Prefix: q.Prefix, After: q.After + string(q.AfterBase64), Reverse: q.Reverse, Limit: countOf(q.Limit)}
	for i, m := range q.Where {
		if asked.Where = append(asked.Where, m.decode()...); len(asked.Where) != i+1 {
			return LocalPage{}, Invalid(`where[%d] needs exactly one of "equals", "starts_with" and "contains"`, i)
		}
	}
	found, err := l.Find(asked)
	next := NameOf(found.Next)
	page := LocalPage{make([]LocalResult, len(found.Entries)), next.Key, next.KeyBase64, found.AsOf}
	for i, entry := range found.Entries {
		page.Keys[i] = localResultOf(entry)
	}
	return page, err
}

// QueueLocal queues a transaction in JSON, and gives its id.
func QueueLocal(l *ringcohort.Local, given []byte) (uint64, error) {
	txn, err := ParseTxn(given)
	if err != nil {
		return 0, err
	}
	if txn.NeedsReceipt {
		return 0, Invalid("a queued write has no receipt")
	}
	return l.Queue(txn)
}

// LocalStatus is how a local copy stands.
type LocalStatus struct {
	AsOf    time.Time `json:"as_of,omitzero"`
	Waiting int       `json:"waiting"`
	Clashes []Clash   `json:"clashes"`
	Problem *Problem  `json:"problem,omitzero"`
}

// Clash is a queued write that was not applied, or may not have been.
type Clash struct {
	ID      uint64    `json:"id"`
	Txn     txnBody   `json:"txn"`
	Queued  time.Time `json:"queued_at"`
	Problem Problem   `json:"problem"`
}

// LocalStatusOf gives each clash's transaction in the form that it was queued in.
func LocalStatusOf(s ringcohort.LocalStatus) LocalStatus {
	out := LocalStatus{AsOf: s.AsOf, Waiting: s.Waiting}
	if s.Problem != nil {
		out.Problem = new(ProblemOf(s.Problem))
	}
	for _, clash := range s.Clashes {
		out.Clashes = append(out.Clashes, Clash{clash.ID, bodyOf(clash.Txn), clash.Queued, ProblemOf(clash.Err)})
	}
	return out
}

// bodyOf undoes ParseTxn, for a transaction that has no get.
func bodyOf(txn ringcohort.Txn) (body txnBody) {
	for _, c := range txn.Checks {
		body.Checks = append(body.Checks, check{NameOf(c.Key), (*Serial)(c.Version), c.Exists})
	}
	for _, given := range txn.Ops {
		o := op{
			Op: given.Kind, Name: NameOf(given.Key), Min: (*Int)(given.Min), Max: (*Int)(given.Max), Item: unlessZero(Serial(given.Item)),
			Keep: unlessZero(Int(given.Keep)), TTL: unlessZero(Int(given.TTL.Milliseconds())), KeepTTL: unlessZero(given.KeepTTL),
			Currency: unlessZero(given.Currency), To: unlessZero(given.To), From: unlessZero(given.From),
		}
		switch given.Kind {
		case ringcohort.OpPay:
			o.Amount, o.Note = new(Int(given.Amount)), unlessZero(string(given.Value))
		case ringcohort.OpAdd:
			o.Amount = new(Int(given.Amount))
		case ringcohort.OpPut, ringcohort.OpAppend, ringcohort.OpInsert, ringcohort.OpReplace:
			o.Bytes = BytesOf(given.Value)
		}
		body.Ops = append(body.Ops, o)
	}
	return body
}

func unlessZero[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return &value
}
