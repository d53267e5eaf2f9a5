package txnjson

import (
	"bytes"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort"
)

// Item is one element of a list.
type Item struct {
	ID Serial `json:"id,omitzero"`
	Bytes
	Unreadable bool   `json:"unreadable,omitzero"`
	Author     string `json:"author,omitzero"`
}

func itemOf(item ringcohort.Item) Item {
	if item.Unreadable != nil {
		return Item{ID: Serial(item.ID), Unreadable: true, Author: item.Author}
	}
	return Item{ID: Serial(item.ID), Bytes: BytesOf(item.Value), Author: item.Author}
}

// Contents is what a key holds: a value, a number or items.
type Contents struct {
	Bytes
	Number *Int   `json:"number,omitzero"`
	Items  []Item `json:"items,omitzero"`
	Author string `json:"author,omitzero"`
}

// ContentsOf takes the contents from a get's result.
func ContentsOf(r ringcohort.Result) (c Contents) {
	switch r.Kind {
	case ringcohort.KindValue:
		c.Bytes, c.Author = BytesOf(r.Value), r.Author
	case ringcohort.KindCounter:
		c.Number = new(Int(r.Number))
	case ringcohort.KindList, ringcohort.KindCollection:
		c.Items = make([]Item, len(r.Items))
		for i, item := range r.Items {
			c.Items[i] = itemOf(item)
		}
	}
	return c
}

// Result is what one op came to.
type Result struct {
	Name
	Found   *bool           `json:"found,omitzero"`
	Kind    ringcohort.Kind `json:"kind,omitzero"`
	Version *Serial         `json:"version,omitzero"`
	Contents
	Length    *Int      `json:"length,omitzero"`
	More      bool      `json:"more,omitzero"`
	Item      Serial    `json:"item,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// Got is the result of a get. The key may be empty.
func Got(key string, r ringcohort.Result) Result {
	got := Result{Name: NameOf(key), Found: &r.Found, Version: new(Serial(r.Version)), More: r.More, ExpiresAt: r.ExpiresAt}
	if r.Found {
		got.Kind, got.Contents = r.Kind, ContentsOf(r)
	}
	if r.Kind.HasItems() {
		got.Length = new(Int(r.Number))
	}
	return got
}

// Page is a part of a group's keys.
type Page struct {
	Keys       []Result     `json:"keys"`
	Unreadable []Unreadable `json:"unreadable,omitzero"`
	Next       string       `json:"next,omitzero"`
	NextBase64 []byte       `json:"next_base64,omitzero"`
}

// PageOf describes each key, without the contents of a value or a list.
func PageOf(page ringcohort.Page) Page {
	out := Page{Keys: keysOf(page.Entries), Unreadable: UnreadableOf(page.Unreadable), Next: page.Next}
	for i := range out.Keys {
		out.Keys[i].Bytes = Bytes{}
	}
	return out
}

// Reply is a transaction's answer.
type Reply struct {
	Results   []Result `json:"results"`
	RequestID string   `json:"request_id,omitzero"`
	// Receipt is the text of its file.
	Receipt string `json:"receipt,omitzero"`
}

// ReplyTo pairs a reply's results with their ops. A write gives only what the ring has settled: an
// add that was held in reserve has neither a balance nor a version yet.
func ReplyTo(txn ringcohort.Txn, reply ringcohort.Reply) Reply {
	out := Reply{Results: make([]Result, len(reply.Results)), RequestID: reply.RequestID}
	if txn.NeedsReceipt && reply.Receipt != nil {
		file, _ := reply.Receipt.MarshalJSON() // it is whole at once
		out.Receipt = string(file)
	}
	for i, r := range reply.Results {
		if txn.Ops[i].Kind == ringcohort.OpGet {
			out.Results[i] = Got("", r)
			continue
		}
		out.Results[i].Item, out.Results[i].ExpiresAt = Serial(r.Item), r.ExpiresAt
		if kind := txn.Ops[i].Kind; kind == ringcohort.OpExpire || kind == ringcohort.OpPersist {
			out.Results[i].Found = &r.Found
		}
		if r.Version != 0 {
			out.Results[i].Version = new(Serial(r.Version))
			if r.Kind == ringcohort.KindCounter {
				out.Results[i].Number = new(Int(r.Number))
			}
		}
	}
	return out
}

// Raw is a key's contents with nothing round them: a value as it is, a counter in decimal, and a
// list as a JSON array of strings, in which an item that is not UTF-8 is {"value_base64": …}, and one
// that cannot be unsealed {"id": …, "unreadable": true}.
func Raw(r ringcohort.Result) (body []byte, mediaType string) {
	switch r.Kind {
	case ringcohort.KindCounter:
		return strconv.AppendInt(nil, r.Number, 10), "text/plain; charset=utf-8"
	case ringcohort.KindList, ringcohort.KindCollection:
		items := make([]any, len(r.Items))
		for i, item := range r.Items {
			b := BytesOf(item.Value)
			if items[i] = b; item.Unreadable != nil {
				items[i] = itemOf(item)
			} else if b.Value != nil {
				items[i] = b.Value
			}
		}
		var array bytes.Buffer
		_ = Write(&array, items) // strings and bytes always encode
		return bytes.TrimSpace(array.Bytes()), "application/json"
	}
	return r.Value, "application/octet-stream"
}

// RequestID is an id that was drawn in advance.
type RequestID struct {
	RequestID string `json:"request_id"`
}
