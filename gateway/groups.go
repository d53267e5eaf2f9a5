package gateway

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// limit is 0 if none is given.
func (r request) limit() (int, error) {
	limit, err := strconv.Atoi(r.query.Get("limit"))
	if r.query.Has("limit") && (err != nil || limit < 1) {
		return 0, txnjson.Invalid("limit must be a whole number from 1")
	}
	return limit, nil
}

func (g *gateway) list(w http.ResponseWriter, r request) error {
	limit, err := r.limit()
	if err != nil {
		return err
	}
	if r.query.Has("order") || r.query.Has("prefix") {
		return g.sorted(w, r, limit)
	}
	page, err := g.client.List(r.Context(), r.name, r.query.Get("after"), limit)
	return answerUnless(err, w, txnjson.PageOf(page))
}

func (g *gateway) sorted(w http.ResponseWriter, r request, limit int) error {
	order := r.query.Get("order")
	if r.query.Has("order") && order != "asc" && order != "desc" {
		return txnjson.Invalid("order must be asc or desc")
	}
	page, err := g.client.Sorted(r.Context(), r.name, ringcohort.Range{Prefix: r.query.Get("prefix"), After: r.query.Get("after"), Reverse: order == "desc", Limit: limit})
	return answerUnless(err, w, txnjson.SortedOf(page))
}

func (g *gateway) deleteGroup(w http.ResponseWriter, r request) error {
	switch body, err := r.writeBody(ringcohort.MaxValueBytes, "body"); {
	case err != nil:
		return err
	case len(body) > 0 || r.has("If-Match") || r.has("If-None-Match"):
		return txnjson.Invalid("a group's DELETE takes no body and no condition: its prefix goes in the query")
	case r.has("Idempotency-Key"):
		return txnjson.Invalid("a group's DELETE is many transactions, so it takes no Idempotency-Key: a resend also deletes the keys made since")
	case r.query.Has("prefix") && r.query.Get("prefix") == "":
		return txnjson.ErrEmptyPrefix
	}
	deleted, err := txnjson.DeletedOf(g.client.DeleteGroup(r.Context(), r.name, r.query.Get("prefix")))
	return answerUnless(err, w, deleted)
}

func (g *gateway) usage(w http.ResponseWriter, r request) error {
	if r.query.Has("group") {
		usage, err := g.client.GroupUsage(r.Context(), r.query.Get("group"))
		return answerUnless(err, w, usage)
	}
	usage, err := g.client.Usage(r.Context())
	return answerUnless(err, w, usage)
}

func watches(query url.Values) bool { return query.Get("watch") == "true" }

func (g *gateway) changes(w http.ResponseWriter, r request) error {
	limit, err := r.limit()
	switch {
	case err != nil:
		return err
	case watches(r.query) && limit != 0:
		return txnjson.Invalid("a watch takes no limit")
	case watches(r.query):
		return g.watchGroup(w, r, cmp.Or(r.Header.Get("Last-Event-ID"), r.query.Get("since")))
	case r.query.Has("watch") && r.query.Get("watch") != "false":
		return txnjson.Invalid("watch must be true or false")
	}
	page, err := g.client.Changes(r.Context(), r.name, r.query.Get("since"), limit)
	return answerUnless(err, w, txnjson.ChangesOf(page))
}

func (g *gateway) watchGroup(w http.ResponseWriter, r request, cursor string) error {
	_, err := g.client.Changes(r.Context(), r.name, cursor, 1)
	return stream(w, r, err, func(ctx context.Context, send func(event, error)) {
		for page, err := range g.client.WatchGroup(ctx, r.name, cursor) {
			send(event{"event: changes\nid: " + page.Cursor + "\n", txnjson.ChangesOf(page), callers.SizeOf(page)}, err)
		}
	})
}

func answerUnless(err error, w http.ResponseWriter, body any) error {
	if err == nil {
		answer(w, body)
	}
	return err
}
