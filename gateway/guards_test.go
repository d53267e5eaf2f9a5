package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAGuardThatCannotBeHonouredIsRefused(t *testing.T) {
	c := serve(t, nil)
	for _, headers := range [][]string{
		{"Content-Range", "bytes 5-9/10"},
		{"Range", "bytes=5-"},
		{"Idempotency-Key", ""},
		{"Idempotency-Key", `""`},
		{"Idempotency-Key", "a", "Idempotency-Key", "b"},
		{"If-Unmodified-Since", "Sat, 29 Oct 1994 19:43:31 GMT"},
		{"If-Match", ""},
		{"If-Match", `*, "1"`},
		{"If-Match", strings.Repeat(`"1",`, maxTags+1)},
		{"If-None-Match", ""},
		{"Content-Encoding", "identity", "Content-Encoding", "gzip"},
		{"Content-MD5", "kAFQmDzST7DWlj99KOF/cg=="},
		{"Content-Digest", "sha-256=:AAAA:"},
		{"Repr-Digest", "crc32c=:AAAA:"},
	} {
		c.expect(400, "PUT", "/v1/keys/k", "v", headers...)
		c.expect(400, "DELETE", "/v1/keys/k", "", headers...)
		c.expect(400, "POST", "/v1/txn", `{"ops": [{"op": "delete", "key": "k"}]}`, headers...)
	}
	c.expect(400, "DELETE", "/v1/keys/k", `{"version": "7"}`)
	c.expect(400, "GET", "/v1/groups/g?limit=1&limit=2", "")
	c.expect(400, "POST", "/v1/txn", `{"ops": [{"op": "add", "key": "k", "amount": -1, "min": null}]}`)
}

func tagLists(t *testing.T, c caller) {
	const key = "/v1/keys/tagged"
	_, header := c.expect(204, "PUT", key, "abc", "Content-MD5", "kAFQmDzST7DWlj99KOF/cg==",
		"Content-Digest", "crc32c=:AAAA:, sha-256=:ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=:")
	tag := header.Get("ETag")
	for _, miss := range []string{"W/" + tag, `"1", W/` + tag, `"0` + tag[1:], `"other,tag"`} {
		c.expect(412, "GET", key, "", "If-Match", miss)
		c.expect(412, "PUT", key, "no", "If-Match", miss)
	}
	c.expect(200, "GET", key, "", "If-Match", `"1"`, "If-Match", tag)
	c.expect(304, "GET", key, "", "If-None-Match", `"1"`, "If-None-Match", "W/"+tag)
	c.expect(200, "GET", key, "", "If-None-Match", `"1", "2"`)

	listed := []string{"If-Match", fmt.Sprintf(`"9%s, %s`, tag[1:], tag), "If-Match", `"1"`}
	_, first := c.expect(204, "PUT", key, "yes", append(listed, "Idempotency-Key", "listed")...)
	_, again := c.expect(204, "PUT", key, "yes", append(listed, "Idempotency-Key", "listed")...)
	assert.Equal(t, first.Get("ETag"), again.Get("ETag"))
	c.expect(400, "PUT", key, "yes", "If-Match", `"1", `+first.Get("ETag"), "Idempotency-Key", "listed")
	c.expect(412, "PUT", key, "no", "If-Match", `"1", "1"`, "Idempotency-Key", "one tag twice")
	c.expect(412, "PUT", key, "no", listed...)
	body, _ := c.expect(200, "GET", key, "")
	assert.Equal(t, "yes", body)
}

func keysThatAreNotText(t *testing.T, c caller) {
	const encoded = `"key_base64":"e2Jpbn3/AA=="`
	c.expect(204, "PUT", "/v1/keys/%7Bbin%7D%FF%00", "v")
	body, _ := c.expect(200, "GET", "/v1/groups/bin", "")
	assert.Contains(t, body, encoded)
	body, _ = c.expect(200, "POST", "/v1/txn", `{"checks": [{`+encoded+`, "exists": true}], "ops": [{"op": "get", `+encoded+`}]}`)
	assert.Contains(t, body, `"value":"v"`)
}
