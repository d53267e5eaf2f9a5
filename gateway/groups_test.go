package gateway

import (
	"bufio"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestAGroupOverHTTP(t *testing.T) {
	c := serve(t, wholetest.Ring(t))
	type named struct{ Key, Value string }
	type reply struct {
		Keys, Deleted []named
		Cursor, Next  string
		Count         int      `json:"deleted_count"`
		Used          int      `json:"used_bytes"`
		Missing       []string `json:"missing_arcs"`
	}
	ask := func(method, path string) (r reply) {
		body, _ := c.expect(200, method, path, "")
		require.NoError(t, json.Unmarshal([]byte(body), &r))
		return r
	}
	for _, key := range []string{"a1", "a2", "b"} {
		c.expect(204, "PUT", "/v1/keys/{g}"+key, key)
	}
	require.Equal(t, reply{Keys: []named{{"{g}a2", "a2"}}, Next: "{g}a2"}, ask("GET", "/v1/groups/g?order=desc&prefix={g}a&limit=1"))
	require.Equal(t, reply{Keys: []named{{"{g}b", "b"}}}, ask("GET", "/v1/groups/g?order=asc&after={g}a2"))
	require.Positive(t, ask("GET", "/v1/usage?group=g").Used)
	require.Equal(t, []string{}, ask("GET", "/v1/usage").Missing)
	first := ask("GET", "/v1/changes/g")
	require.Len(t, first.Keys, 3)

	for _, path := range []string{"/v1/changes/g?since=x", "/v1/changes/g?since=x&watch=true", "/v1/changes/h?since=" + first.Cursor, "/v1/changes/g?watch=1", "/v1/groups/g?order=up", "/v1/usage?group="} {
		c.expect(400, "GET", path, "")
	}
	for _, path := range []string{"/v1/groups/g?prefix=", "/v1/groups/", "/v1/groups/{g}a", "/v1/groups/g?prefx=a"} {
		c.expect(400, "DELETE", path, "")
	}
	c.expect(400, "DELETE", "/v1/groups/g", `{"prefix": "{g}a"}`)
	require.Equal(t, 1, ask("DELETE", "/v1/groups/g?prefix={g}b").Count)
	require.Equal(t, []named{{Key: "{g}b"}}, ask("GET", "/v1/changes/g?since="+first.Cursor).Deleted)

	response := c.open("GET", "/v1/changes/g?watch=true", "", "Last-Event-ID", first.Cursor)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	next := func() (r reply) {
		for lines.Scan() && lines.Text() != "event: changes" {
			require.NotEqual(t, "event: problem", lines.Text())
		}
		lines.Scan()
		id := lines.Text()
		lines.Scan()
		require.NoError(t, json.Unmarshal([]byte(strings.TrimPrefix(lines.Text(), "data: ")), &r))
		require.Equal(t, "id: "+r.Cursor, id)
		return r
	}
	require.Equal(t, []named{{Key: "{g}b"}}, next().Deleted)
	c.expect(204, "PUT", "/v1/keys/{g}c", "new")
	require.Equal(t, []named{{"{g}c", "new"}}, next().Keys)
}

func TestAGroupsDeleteRefusesARequestID(t *testing.T) {
	c := serve(t, wholetest.Ring(t))
	c.expect(204, "PUT", "/v1/keys/{cart}a", "milk")
	c.expect(400, "DELETE", "/v1/groups/cart", "", "Idempotency-Key", "empty-cart-17")
	c.expect(200, "GET", "/v1/keys/{cart}a", "")
}
