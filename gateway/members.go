package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

func (g *gateway) memberRoutes() map[string]map[string]endpoint {
	post := func(call string) map[string]endpoint {
		return map[string]endpoint{"POST": {serve: g.callMembers(call, bodyArguments)}}
	}
	get := func(call string, parameters ...string) map[string]endpoint {
		return map[string]endpoint{"GET": {serve: g.callMembers(call, queryArguments), parameters: parameters}}
	}
	return map[string]map[string]endpoint{
		"/v1/members":          get("members"),
		"/v1/members/invite":   post("invite"),
		"/v1/members/join":     {"POST": {serve: g.join}},
		"/v1/members/grant":    post("grant"),
		"/v1/members/remove":   post("remove_member"),
		"/v1/members/reset":    post("reset_member"),
		"/v1/members/reserve":  post("reserve"),
		"/v1/members/admit":    post("admit"),
		"/v1/members/suspend":  post("suspend"),
		"/v1/passes/spare":     post("spare"),
		"/v1/passes/take-over": post("take_over"),
		"/v1/accounts/open":    post("open_account"),
		"/v1/accounts/till":    post("open_till"),
		"/v1/accounts/close":   post("close_account"),
		"/v1/accounts/trim":    post("trim_history"),
		"/v1/balance":          get("balance", "currency", "member"),
		"/v1/history":          get("history", "currency", "member", "last", "before"),
		"/v1/accounts/watch":   {"GET": {serve: g.watchAccount, parameters: []string{"currency", "member", "cursor"}}},
		"/v1/statement":        get("statement", "currency", "member", "from", "to"),
		"/v1/report":           get("report", "currency", "at"),
	}
}

func bodyArguments(r request) ([]byte, error) {
	if r.has("If-Match") || r.has("If-None-Match") || r.has("Idempotency-Key") {
		return nil, txnjson.Invalid("a change of members or accounts takes no If-Match, If-None-Match or Idempotency-Key")
	}
	return r.writeBody(ringcohort.MaxValueBytes, "body")
}

func queryArguments(r request) ([]byte, error) {
	arguments := map[string]string{}
	for name := range r.query {
		arguments[name] = r.query.Get(name)
	}
	delete(arguments, "timeout")
	var data bytes.Buffer
	err := txnjson.Write(&data, arguments)
	return data.Bytes(), err
}

func (g *gateway) callMembers(call string, read func(request) ([]byte, error)) func(http.ResponseWriter, request) error {
	return func(w http.ResponseWriter, r request) error {
		arguments, err := read(r)
		if err != nil {
			return err
		}
		db, _ := g.client.(*ringcohort.Client) // only a test has another
		result, err := txnjson.CallMembers(r.Context(), db, call, arguments)
		if err == nil {
			answer(w, result)
		}
		return err
	}
}

func (g *gateway) join(w http.ResponseWriter, r request) error {
	var given struct {
		Invitation string `json:"invitation"`
	}
	body, err := bodyArguments(r)
	if err == nil {
		err = txnjson.Unmarshal(body, &given)
	}
	if err != nil {
		return err
	}
	db, _ := g.client.(*ringcohort.Client)
	link, err := members.Of(db).OnOwnRing(given.Invitation)
	if err != nil {
		return err
	}
	file, err := ringcohort.Join(r.Context(), link)
	if err == nil {
		answer(w, file)
	}
	return err
}

func (g *gateway) watchAccount(w http.ResponseWriter, r request) error {
	member, currency := r.query.Get("member"), r.query.Get("currency")
	cursor, err := strconv.ParseUint(cmp.Or(r.Header.Get("Last-Event-ID"), r.query.Get("cursor"), "0"), 10, 64)
	if err != nil {
		return txnjson.Invalid("the cursor must be a payment's id, or one that a watch gave")
	}
	db, _ := g.client.(*ringcohort.Client)
	_, err = db.Balance(r.Context(), member, currency)
	return stream(w, r, err, func(ctx context.Context, send func(event, error)) {
		for news, err := range db.WatchAccount(ctx, member, currency, cursor) {
			send(event{fmt.Sprintf("event: change\nid: %d\n", news.Cursor), news, callers.SizeOf(news)}, err)
		}
	})
}
