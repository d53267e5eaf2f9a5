package gateway

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestMembersAndAccounts(t *testing.T) {
	gatewayOf := func(app *ringcohort.App, err error) caller {
		require.NoError(t, err)
		db, err := ringcohort.Connect(app, ringcohort.Remember(""), ringcohort.Timeout(time.Minute))
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		return serve(t, db)
	}
	ring := peertest.Start(t, peertest.Config{})
	owner := gatewayOf(ringcohort.LoadApp(ring.OwnerFile(t)))
	invited := map[string]ringcohort.Invitation{}
	for _, name := range []string{"ada", "bo"} {
		var invitation ringcohort.Invitation
		body, _ := owner.expect(200, "POST", "/v1/members/invite", fmt.Sprintf(`{"name": %q}`, name))
		require.NoError(t, json.Unmarshal([]byte(body), &invitation))
		invited[name] = invitation
		owner.expect(200, "POST", "/v1/accounts/open", fmt.Sprintf(`{"name": %q, "currency": "hours", "credit_limit": 5}`, name))
	}
	owner.expect(200, "POST", "/v1/members/grant", `{"name": "ada", "group": "board", "right": "post"}`)
	for _, body := range []string{`{"name": "ada", "group": ""}`, `{"name": "ada", "group": null}`, `{"name": "ada", "gruop": "board"}`, `{}`} {
		owner.expect(400, "POST", "/v1/members/remove", body)
	}
	owner.expect(400, "POST", "/v1/members/grant", `{"name": "ada", "group": "board", "right": "account"}`)
	owner.expect(400, "POST", "/v1/members/reset", `{"name": "ada"}`, "Idempotency-Key", "once")

	ada := gatewayOf(ringcohort.Join(t.Context(), invited["ada"].Link, ringcohort.Timeout(time.Minute)))
	guest, err := client.ParseLink(invited["bo"].Link)
	require.NoError(t, err)
	bystander := httptest.NewUnstartedServer(nil)
	bystander.Config.ConnState = func(net.Conn, http.ConnState) { t.Error("the gateway called an address that the link chose") }
	bystander.Start()
	defer bystander.Close()
	for i := range guest.Peers {
		guest.Peers[i].Addr = bystander.Listener.Addr().String()
	}
	joining := fmt.Sprintf(`{"invitation": %q}`, client.LinkOf(*guest))
	gatewayOf(ringcohort.LoadApp(ring.AppFile)).expect(400, "POST", "/v1/members/join", joining)
	owner.expect(400, "POST", "/v1/members/join", `{"invitation": "ringcohort:join#cut"}`)
	file, _ := owner.expect(200, "POST", "/v1/members/join?timeout=1m", joining)
	owner.expect(404, "POST", "/v1/members/join?timeout=1m", joining)
	gatewayOf(client.ParseApp([]byte(file))).expect(200, "GET", "/v1/balance?currency=hours", "")

	ada.expect(204, "PUT", "/v1/keys/{board}k", "v")
	_, header := owner.expect(200, "GET", "/v1/keys/{board}k", "")
	require.Equal(t, invited["ada"].Address, header.Get("Ringcohort-Author"))
	ada.expect(403, "GET", "/v1/keys/other", "")
	ada.expect(403, "GET", "/v1/members", "")
	ada.expect(200, "POST", "/v1/request-ids", "")
	payment := fmt.Sprintf(`{"ops": [{"op": "pay", "currency": "hours", "to": %q, "amount": 3, "note": "lawn"}]}`, invited["bo"].Address)
	ada.expect(200, "POST", "/v1/txn", payment)
	ada.expect(412, "POST", "/v1/txn", payment)
	body, _ := ada.expect(200, "GET", "/v1/balance?currency=hours", "")
	require.Contains(t, body, `"balance":-3`)
	var history ringcohort.History
	body, _ = owner.expect(200, "GET", "/v1/history?currency=hours&member=bo&last=1", "")
	require.NoError(t, json.Unmarshal([]byte(body), &history))
	require.Equal(t, "lawn", history.Entries[0].Note)
	body, _ = ada.expect(200, "GET", "/v1/statement?currency=hours&from=2020-01-01", "")
	require.Contains(t, body, `"opening":0,"closing":-3`)
	require.Contains(t, body, history.Entries[0].Transaction)
	body, _ = owner.expect(200, "GET", "/v1/report?currency=hours&at=2020-01-01T00:00:00Z&timeout=1m", "")
	require.Contains(t, body, `"name":"bo","address":"`+invited["bo"].Address+`","balance":0}],"sum":0`)
	for _, path := range []string{"statement?currency=hours&to=soon", "statement?currency=hours&from=", "accounts/watch?currency=hours&cursor=x"} {
		ada.expect(400, "GET", "/v1/"+path, "")
	}
	owner.expect(404, "GET", "/v1/accounts/watch?currency=eggs&member=ada", "")
	body, _ = ada.expect(200, "POST", "/v1/txn", `{"ops": [{"op": "put", "key": "{board}k", "value": "w"}], "receipt": true}`)
	var reply struct{ Receipt string }
	require.NoError(t, json.Unmarshal([]byte(body), &reply))
	_, err = ringcohort.VerifyReceipt(guest, []byte(reply.Receipt))
	require.NoError(t, err)
	ada.expect(400, "POST", "/v1/txn", `{"ops": [{"op": "get", "key": "{board}k"}], "receipt": true}`)
	owner.expect(200, "POST", "/v1/accounts/trim", fmt.Sprintf(`{"name": "bo", "currency": "hours", "item": "%d"}`, history.Entries[0].ID))
	body, _ = owner.expect(200, "GET", "/v1/history?currency=hours&member=bo", "")
	require.JSONEq(t, `{"entries": []}`, body)
	owner.expect(412, "POST", "/v1/accounts/close", `{"name": "bo", "currency": "hours"}`)
	owner.expect(400, "POST", "/v1/members/reserve", `{"role": "guest", "count": 1, "grants": [{"group": "ringcohort:officers", "right": "write"}]}`)
	owner.expect(200, "POST", "/v1/members/reserve", `{"role": "guest", "count": 1, "accounts": [{"currency": "hours", "credit_limit": 1}]}`)
	owner.expect(200, "POST", "/v1/members/grant", `{"name": "ada", "group": "ringcohort:officers", "right": "write"}`)
	owner.expect(400, "POST", "/v1/accounts/till", `{"name": "eggs", "currency": "hours"}`)
	body, _ = owner.expect(200, "POST", "/v1/accounts/till", `{"name": "eggs", "currency": "hours", "price": 2}`)
	require.Contains(t, body, `{"group":".ringcohort/account/`)
	var till struct{ Group string }
	require.NoError(t, json.Unmarshal([]byte(body), &till))
	owner.expect(200, "POST", "/v1/members/grant", fmt.Sprintf(`{"name": "ada", "group": %q, "right": "buy"}`, till.Group))
	booking := `{"checks": [{"key": "{%[1]s}monday", "exists": false}],
		"ops": [{"op": "put", "key": "{%[1]s}monday", "value": "ada"}, {"op": "pay", "currency": "hours", "to": %[1]q, "amount": %[2]d}]}`
	ada.expect(412, "POST", "/v1/txn", fmt.Sprintf(booking, till.Group, 1))
	ada.expect(200, "POST", "/v1/txn", fmt.Sprintf(booking, till.Group, 2))
	body, _ = owner.expect(200, "GET", "/v1/statement?currency=hours&member=eggs", "")
	require.Contains(t, body, `"opening":0,"closing":2`)
	var spare struct{ File string }
	body, _ = ada.expect(200, "POST", "/v1/passes/spare", `{}`)
	require.NoError(t, json.Unmarshal([]byte(body), &spare))
	tablet := gatewayOf(client.ParseApp([]byte(spare.File)))
	tablet.expect(200, "POST", "/v1/passes/take-over", `{}`)
	ada.expect(403, "POST", "/v1/members/admit", `{"role": "guest", "name": "cy"}`)
	tablet.expect(200, "POST", "/v1/members/admit", `{"role": "guest", "name": "cy"}`)
	tablet.expect(200, "POST", "/v1/members/suspend", fmt.Sprintf(`{"member": %q}`, invited["bo"].Address))
	body, _ = owner.expect(200, "GET", "/v1/members", "")
	require.Regexp(t, `"suspended":true.*"waiting":true,"known_as":"cy"`, body)
	owner.expect(200, "POST", "/v1/members/remove", `{"name": "ada"}`)
	tablet.expect(403, "POST", "/v1/txn", payment)
	owner.expect(400, "POST", "/v1/members/invite", `{"name": "ada"}`)
	owner.expect(404, "POST", "/v1/members/invite", `{"name": "adda", "returning": true}`)
	body, _ = owner.expect(200, "POST", "/v1/members/invite", `{"name": "ada", "returning": true}`)
	require.Contains(t, body, invited["ada"].Address)
	ada.expect(403, "POST", "/v1/txn", payment)
}
