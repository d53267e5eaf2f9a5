package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

func etag(version uint64) string { return fmt.Sprintf(`"%d"`, version) }

// tag puts a key's version, author and expiry in the headers.
func tag(w http.ResponseWriter, key ringcohort.Result) {
	w.Header().Set("ETag", etag(key.Version))
	if key.Author != "" {
		w.Header().Set("Ringcohort-Author", key.Author)
	}
	if !key.ExpiresAt.IsZero() {
		w.Header().Set("Ringcohort-Expires-At", key.ExpiresAt.Format(time.RFC3339Nano))
	}
}

func (g *gateway) get(w http.ResponseWriter, r request) error {
	match, noneMatch, err := r.preconditions()
	if err != nil {
		return err
	}
	page, err := txnjson.ParsePage(r.name, r.query)
	if err != nil {
		return err
	}
	fails := func(key ringcohort.Result) bool {
		return match.given && !match.any && !slices.Contains(match.strong, key.Version)
	}
	unmodified := func(key ringcohort.Result) bool {
		return noneMatch.any || slices.Contains(slices.Concat(noneMatch.strong, noneMatch.weak), key.Version)
	}
	headOfItems := func(key ringcohort.Result) bool { return r.Method == http.MethodHead && key.Kind.HasItems() }
	var result ringcohort.Result
	if match.given || noneMatch.given || r.Method == http.MethodHead { // the answer may need no contents
		reply, err := g.client.Do(r.Context(), client.VersionOf(r.name))
		if err != nil {
			return err
		}
		result = reply.Results[0]
	}
	switch {
	case result.Found && (page == nil || result.Kind.HasItems()) && (fails(result) || unmodified(result) || headOfItems(result)):
	case page != nil:
		result, err = g.client.Items(r.Context(), *page)
	default:
		result, err = g.client.Get(r.Context(), r.name)
	}
	if err != nil {
		return err
	}
	switch tag(w, result); {
	case fails(result):
		return txnjson.Errorf("check_failed", "the key is at version %d", result.Version)
	case unmodified(result):
		w.WriteHeader(http.StatusNotModified)
		return nil
	case headOfItems(result):
		w.Header().Set("Content-Type", "application/json")
		return nil
	}
	if page != nil { // its reader needs the ids
		answer(w, txnjson.Got("", result))
		return nil
	}
	body, mediaType := txnjson.Raw(result)
	w.Header().Set("Content-Type", mediaType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body)
	return nil
}

func (g *gateway) put(w http.ResponseWriter, r request) (err error) {
	op := ringcohort.Op{Kind: ringcohort.OpPut, Key: r.name}
	if r.query.Has("ttl") {
		if op.TTL, err = txnjson.ParseTTL(r.query.Get("ttl")); err != nil {
			return err
		}
	}
	if op.Value, err = r.writeBody(ringcohort.MaxValueBytes, "value"); err != nil {
		return err
	}
	return g.write(w, r, op)
}

func (g *gateway) delete(w http.ResponseWriter, r request) error {
	body, err := r.writeBody(ringcohort.MaxValueBytes, "body")
	if err != nil {
		return err
	}
	if len(body) > 0 {
		return txnjson.Invalid("a DELETE takes no body: put its condition in If-Match, or send a transaction")
	}
	return g.write(w, r, ringcohort.Op{Kind: ringcohort.OpDelete, Key: r.name})
}

func (g *gateway) write(w http.ResponseWriter, r request, op ringcohort.Op) error {
	match, noneMatch, err := r.preconditions()
	if err != nil {
		return err
	}
	txn := ringcohort.Txn{RequestID: r.requestID(), Ops: []ringcohort.Op{op}}
	if noneMatch.given && !noneMatch.any {
		return txnjson.Invalid("a write takes only If-None-Match: *; use If-Match to name a version")
	}
	if noneMatch.any {
		txn.Checks = append(txn.Checks, ringcohort.Check{Key: r.name, Exists: new(false)})
	}
	if match.any {
		txn.Checks = append(txn.Checks, ringcohort.Check{Key: r.name, Exists: new(true)})
	}
	var reply ringcohort.Reply
	if match.given && !match.any {
		reply, err = g.doAtAnyOf(r.Context(), txn, match.strong)
	} else {
		reply, err = g.client.Do(r.Context(), txn)
	}
	if err != nil {
		return err
	}
	if op.Kind == ringcohort.OpPut {
		tag(w, reply.Results[0])
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// doAtAnyOf runs a write if its key is at one of the versions. It tries them in the order that a
// key takes them, so none is missed by a change in between. Each try has a request id made from the
// write's, so a resend meets the one that was applied.
func (g *gateway) doAtAnyOf(ctx context.Context, write ringcohort.Txn, versions []uint64) (reply ringcohort.Reply, err error) {
	id := write.RequestID
	write = client.OneCall(write)
	fails := func(suffix string, versions ...uint64) bool {
		try := write
		try.RequestID, try.Checks = id+suffix, slices.Clone(write.Checks)
		try.FirstSending = write.RequestID == "" && id != ""
		for _, version := range versions {
			try.Checks = append(try.Checks, ringcohort.Check{Key: write.Ops[0].Key, Version: &version})
		}
		reply, err = g.client.Do(ctx, try)
		if failure, ok := errors.AsType[*ringcohort.Error](err); ok {
			if suffix == "" && id == "" {
				id = failure.RequestID // the client drew it
			}
			failure.RequestID = id
		}
		return errors.Is(err, ringcohort.ErrCheckFailed)
	}
	if len(versions) == 0 {
		return reply, txnjson.Errorf("check_failed", "If-Match names no version: give a tag exactly as ETag gave it, with no W/")
	}
	if !fails("", versions[0]) || len(versions) == 1 {
		return reply, err
	}
	// No key is at all of them, but the arc remembers the try, and so refuses the id with any other list.
	if write.RequestID != "" && !fails("\x00all", versions...) {
		return reply, err
	}
	for _, version := range versions[1:] {
		if !fails(fmt.Sprintf("\x00%d", version), version) {
			break
		}
	}
	return reply, err
}

func (g *gateway) newRequestID(w http.ResponseWriter, r request) error {
	id, err := g.client.NewRequestID(r.Context())
	if err == nil {
		answer(w, txnjson.RequestID{RequestID: id})
	}
	return err
}

func (g *gateway) txn(w http.ResponseWriter, r request) error {
	if r.has("If-Match") || r.has("If-None-Match") {
		return txnjson.Invalid(`a transaction takes its conditions in "checks", not in If-Match or If-None-Match`)
	}
	body, err := r.writeBody(txnjson.MaxTxnBytes, "transaction's JSON")
	if err != nil {
		return err
	}
	txn, err := txnjson.ParseTxn(body)
	if err != nil {
		return err
	}
	txn.RequestID = r.requestID()
	reply, err := g.client.Do(r.Context(), txn)
	if err != nil {
		return err
	}
	if txn.Writes() { // the client has charged for a read
		r.held.Add(callers.SizeOf(reply))
	}
	answer(w, txnjson.ReplyTo(txn, reply))
	return nil
}
