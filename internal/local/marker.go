package local

import (
	"crypto/rand"
	"encoding/json"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/client"
)

// A copy's marker is a key of its group that only it writes. So whoever may write there can have one, and it comes in the
// group's changes together with the writes that it tells of.
const markerInfix = "}.ringcohort/queue/"

var markerIDBytes = len(rand.Text())

// marker is that key's value.
type marker struct {
	// Through is the id of the last write that has been applied or refused. It only rises.
	Through uint64 `json:"through"`
	// Flight is the last flight's id, and Refusal why that was not applied.
	Flight  string      `json:"flight,omitzero"`
	Refusal client.Code `json:"refusal,omitzero"`
}

func markerKey(group, id string) string { return "{" + group + markerInfix + id }

// IsMarker reports whether a key is some copy's marker.
func IsMarker(key string) bool {
	name := key[:max(0, len(key)-markerIDBytes)]
	return strings.HasSuffix(name, markerInfix) && name[0] == '{' && strings.IndexByte(name, '}') == len(name)-len(markerInfix)
}

// HideMarkers takes them out of a page, whose memory it reuses.
func HideMarkers(page client.Changes) client.Changes {
	page.Entries = slices.DeleteFunc(page.Entries, func(e client.Entry) bool { return IsMarker(e.Key) })
	page.Deleted = slices.DeleteFunc(page.Deleted, IsMarker)
	return page
}

// markerIn reports false for one that another has written.
func markerIn(r *client.Result, self string) (m marker, own bool) {
	own = r.Kind == client.KindValue && r.Author == self && json.Unmarshal(r.Value, &m) == nil
	return m, own && m.Through < provisional>>placeBits>>1
}

// guard makes a transaction apply only while the marker is at a version, and then change it.
func guard(t client.Txn, key string, version uint64, next marker) client.Txn {
	value, _ := json.Marshal(next) // it has only texts and a number
	return client.Txn{
		Checks: append(slices.Clip(t.Checks), client.Check{Key: key, Version: &version}),
		Ops:    append(slices.Clip(t.Ops), client.Op{Kind: client.OpPut, Key: key, Value: value}),
	}
}
