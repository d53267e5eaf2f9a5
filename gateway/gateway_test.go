package gateway

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

type caller struct {
	t      *testing.T
	server *httptest.Server
}

func serve(t *testing.T, client store) caller {
	server := httptest.NewServer(newGateway(client, "secret"))
	t.Cleanup(server.Close)
	return caller{t, server}
}

func (c caller) open(method, path, body string, headers ...string) *http.Response {
	r, err := http.NewRequestWithContext(c.t.Context(), method, c.server.URL+path, strings.NewReader(body))
	require.NoError(c.t, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Add(headers[i], headers[i+1])
	}
	if r.Header["Authorization"] == nil {
		r.Header.Set("Authorization", "Bearer secret")
	}
	response, err := c.server.Client().Transport.RoundTrip(r)
	require.NoError(c.t, err)
	return response
}

func (c caller) expect(status int, method, path, body string, headers ...string) (string, http.Header) {
	c.t.Helper()
	response := c.open(method, path, body, headers...)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, status, response.StatusCode, "%s %s: %s", method, path, text)
	if status >= 400 {
		assert.Equal(c.t, "application/problem+json", response.Header.Get("Content-Type"))
	}
	return string(text), response.Header
}

// failing refuses every transaction, and notes the last.
type failing struct {
	store
	err  error
	txn  ringcohort.Txn
	left time.Duration
}

func (f *failing) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	deadline, _ := ctx.Deadline()
	f.txn, f.left = txn, time.Until(deadline)
	return ringcohort.Reply{}, f.err
}

func TestOutcomesHaveTheirStatus(t *testing.T) {
	for code, status := range map[ringcohort.Code]int{
		"check_failed": 412, "unavailable": 503, "outcome_unknown": 504, "invalid": 400, "too_large": 413, "denied": 403, "full": 507,
	} {
		ring := &failing{err: &ringcohort.Error{Code: code, RequestID: "r", Arc: "01", Voters: 19}}
		body, header := serve(t, ring).expect(status, "PUT", "/v1/keys/k?timeout=3m", "v", "Idempotency-Key", "r")
		assert.Contains(t, body, fmt.Sprintf(`"code":%q`, code))
		assert.Contains(t, body, `"request_id":"r","arc":"01","answered":0,"voters":19`)
		assert.Equal(t, status == 503, header.Get("Retry-After") != "")
		assert.Equal(t, "r", ring.txn.RequestID)
		assert.Greater(t, ring.left, 2*time.Minute)
	}
}

func (*failing) NewRequestID(context.Context) (string, error) { return "dated", nil }

func TestTheGatewayDrawsNoIDOfItsOwn(t *testing.T) {
	ring := &failing{err: &ringcohort.Error{Code: "check_failed", RequestID: "dated"}}
	c := serve(t, ring)
	body, _ := c.expect(412, "PUT", "/v1/keys/k", "v", "If-Match", `"1", "2"`)
	assert.Contains(t, body, `"request_id":"dated"`)
	assert.Equal(t, "dated\x002", ring.txn.RequestID)
	body, _ = c.expect(200, "POST", "/v1/request-ids", "")
	assert.JSONEq(t, `{"request_id": "dated"}`, body)
}

func TestBadRequestsNeverReachTheRing(t *testing.T) {
	c := serve(t, nil)
	for _, token := range []string{"", "Bearer ", "Bearer secre", "Basic secret", "secret"} {
		c.expect(401, "GET", "/v1/keys/k", "", "Authorization", token)
	}
	c.expect(404, "GET", "/v1/txn/x", "")
	c.expect(405, "POST", "/v1/keys/k", "")
	c.expect(400, "DELETE", "/v1/keys/why?not", "")
	c.expect(400, "GET", "/v1/keys/k?timeout=5", "")
	c.expect(400, "GET", "/v1/groups/g?limit=0", "")
	c.expect(400, "PUT", "/v1/keys/k", "", "If-Match", "")
	c.expect(400, "PUT", "/v1/keys/k", "", "If-Match", `"1" "2"`)
	c.expect(400, "PUT", "/v1/keys/k", "", "If-None-Match", `"1"`)
	c.expect(400, "PUT", "/v1/keys/k", "", "Content-Encoding", "gzip")
	c.expect(400, "POST", "/v1/txn", `{"ops": [{"op": "get"}]}`)
}

func TestAnEmptyTokenAdmitsNobody(t *testing.T) {
	r, w := httptest.NewRequest("GET", "/v1/openapi.json", nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer ")
	New(nil, "").ServeHTTP(w, r)
	assert.Equal(t, 401, w.Code)
}

func TestALargeBodyIsRefusedBeforeItEnds(t *testing.T) {
	for _, rest := range []string{
		"Content-Length: 1048577\r\n\r\n",
		"Transfer-Encoding: chunked\r\n\r\n200000\r\n" + strings.Repeat("x", ringcohort.MaxValueBytes+1),
	} {
		conn, err := net.Dial("tcp", serve(t, nil).server.Listener.Addr().String())
		require.NoError(t, err)
		fmt.Fprint(conn, "PUT /v1/keys/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer secret\r\n"+rest)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		assert.Equal(t, 413, response.StatusCode)
		conn.Close()
	}
}

func TestOpenAPIDescribesEveryRoute(t *testing.T) {
	body, _ := serve(t, nil).expect(200, "GET", "/v1/openapi.json", "")
	var api struct{ Paths map[string]map[string]any }
	require.NoError(t, json.Unmarshal([]byte(body), &api))
	var described, served []string
	for path, methods := range api.Paths {
		delete(methods, "parameters")
		for method := range methods {
			described = append(described, strings.ToUpper(method)+regexp.MustCompile(`\{.*`).ReplaceAllString(path, ""))
		}
	}
	for path, methods := range newGateway(nil, "").routes {
		for method := range methods {
			served = append(served, method+path)
		}
	}
	assert.ElementsMatch(t, served, described)
}

func TestOnARing(t *testing.T) {
	client := wholetest.Ring(t)
	for name, test := range map[string]func(*testing.T, caller){
		"any key": anyKey, "conditions": conditions, "transactions": transactions, "paging": paging, "watching": watching,
		"lists of tags": tagLists, "keys that are not text": keysThatAreNotText,
	} {
		t.Run(name, func(t *testing.T) { test(t, serve(t, client)) })
	}
}

func anyKey(t *testing.T, c caller) {
	paths := []string{"a", "a/", "/a", "a//b", "a/../b", "b", "..", "a+b", url.PathEscape("{g}100% ¿é? #☃"), "%252F"}
	for _, path := range paths {
		c.expect(204, "PUT", "/v1/keys/"+path, "<html>\xff\x00"+path)
	}
	for _, path := range paths {
		body, header := c.expect(200, "GET", "/v1/keys/"+path, "")
		assert.Equal(t, "<html>\xff\x00"+path, body)
		assert.Equal(t, "application/octet-stream", header.Get("Content-Type"))
		assert.Equal(t, "nosniff", header.Get("X-Content-Type-Options"))
	}
	c.expect(204, "DELETE", "/v1/keys/a%2F%2Fb", "")
	c.expect(404, "GET", "/v1/keys/a//b", "")
}

func conditions(t *testing.T, c caller) {
	const key = "/v1/keys/guarded"
	c.expect(412, "PUT", key, "0", "If-Match", "*")
	_, first := c.expect(204, "PUT", key, "1", "If-None-Match", "*")
	c.expect(412, "PUT", key, "2", "If-None-Match", "*")
	c.expect(304, "GET", key, "", "If-None-Match", first.Get("ETag"))
	_, second := c.expect(204, "PUT", key, "3", "If-Match", first.Get("ETag"))
	c.expect(412, "DELETE", key, "", "If-Match", first.Get("ETag"))
	body, header := c.expect(200, "GET", key, "")
	assert.Equal(t, "3", body)
	assert.Equal(t, second.Get("ETag"), header.Get("ETag"))
}

func transactions(t *testing.T, c caller) {
	const pay = `{"ops": [{"op": "add", "key": "ada", "amount": 9007199254740993},
		{"op": "append", "key": "history", "value": "paid"}, {"op": "get", "key": "ada"}]}`
	for range 2 {
		body, _ := c.expect(200, "POST", "/v1/txn", pay, "Idempotency-Key", "once")
		assert.Contains(t, body, `"number":9007199254740993`)
	}
	c.expect(412, "POST", "/v1/txn", `{"ops": [{"op": "append", "key": "history", "value": "no"}, {"op": "add", "key": "bo", "amount": -1, "min": 0}]}`)
	body, _ := c.expect(200, "GET", "/v1/keys/ada", "")
	assert.Equal(t, "9007199254740993", body)
	body, _ = c.expect(200, "GET", "/v1/keys/history", "")
	assert.Equal(t, `["paid"]`, body)
}

func paging(t *testing.T, c caller) {
	var want, got []string
	for i := range 5 {
		want = append(want, fmt.Sprint("{choir}", i))
		c.expect(204, "PUT", "/v1/keys/"+url.PathEscape(want[i]), "")
	}
	for after, more := "", true; more; more = after != "" {
		body, _ := c.expect(200, "GET", "/v1/groups/choir?limit=2&after="+url.QueryEscape(after), "")
		var page struct {
			Keys []struct{ Key string }
			Next string
		}
		require.NoError(t, json.Unmarshal([]byte(body), &page))
		assert.LessOrEqual(t, len(page.Keys), 2)
		for _, key := range page.Keys {
			got = append(got, key.Key)
		}
		after = page.Next
	}
	assert.ElementsMatch(t, want, got)
}

func watching(t *testing.T, c caller) {
	response := c.open("GET", "/v1/watch/rate", "")
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	next := func() string {
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "data: ") {
		}
		return lines.Text()
	}
	assert.Contains(t, next(), `"found":false`)
	c.expect(204, "PUT", "/v1/keys/rate", "1\n2")
	assert.Contains(t, next(), `"value":"1\n2"`)
	c.expect(204, "DELETE", "/v1/keys/rate", "")
	assert.Contains(t, next(), `"found":false`)
}
