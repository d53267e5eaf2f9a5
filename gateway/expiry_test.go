package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestKeysExpireOverHTTP(t *testing.T) {
	c := serve(t, wholetest.Ring(t))
	_, put := c.expect(204, "PUT", "/v1/keys/k?ttl=1h", "v")
	date, err := time.Parse(time.RFC3339, put.Get("Ringcohort-Expires-At"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(time.Hour), date, time.Minute)
	for _, ttl := range []string{"", "0s", "-1s", "90", "500us", "100000h", "soon"} {
		body, _ := c.expect(400, "PUT", "/v1/keys/k?ttl="+ttl, "other")
		require.Contains(t, body, "from 1 ms to 10 years")
	}
	txn := func(status int, op string) string {
		body, _ := c.expect(status, "POST", "/v1/txn", `{"ops": [{"key": "k", "op": `+op+`}]}`)
		return body
	}
	for _, op := range []string{
		`"expire"`, `"expire", "ttl_ms": 0`, `"expire", "ttl_ms": "9223372036854775807"`, `"persist", "ttl_ms": 1`,
		`"put", "value": "", "ttl_ms": 1, "keep_ttl": true`, `"delete", "ttl_ms": 1`,
	} {
		require.Contains(t, txn(400, op), "ttl")
	}
	require.Contains(t, txn(200, `"get"`), `"value":"v"`)
	require.Contains(t, txn(200, `"put", "value": "w", "keep_ttl": true`), put.Get("Ringcohort-Expires-At"))
	require.NotContains(t, txn(200, `"persist"`), "expires_at")
	require.Contains(t, txn(200, `"expire", "ttl_ms": 1`), `"found":true`)
	require.Eventually(t, func() bool {
		response := c.open("GET", "/v1/keys/k", "")
		defer response.Body.Close()
		return response.StatusCode == http.StatusNotFound
	}, time.Minute, 10*time.Millisecond)
	require.Contains(t, txn(200, `"persist"`), `"found":false`)
}
