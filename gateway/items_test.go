package gateway

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestCollectionsTailsAndCapsOverHTTP(t *testing.T) {
	c := serve(t, wholetest.Ring(t))
	txn := func(status int, ops string, args ...any) {
		c.expect(status, "POST", "/v1/txn", `{"ops": [`+fmt.Sprintf(ops, args...)+`]}`)
	}
	get := func(path string) string {
		body, _ := c.expect(200, "GET", "/v1/keys/"+path, "")
		return body
	}
	page := func(query, values string, more bool) (first txnjson.Serial) {
		var got txnjson.Result
		require.NoError(t, json.Unmarshal([]byte(get("h?"+query)), &got))
		all := ""
		for _, item := range got.Items {
			all += *item.Value
		}
		require.Equal(t, []any{values, more}, []any{all, got.More}, query)
		return got.Items[0].ID
	}
	for i := range 4 {
		txn(200, `{"op": "insert", "key": "h", "value": "%d"}`, i)
		txn(200, `{"op": "append", "key": "l", "value": "%d", "keep": 2}`, i)
	}
	id := page("last=2", "23", true)
	page(fmt.Sprint("last=5&before=", id), "01", false)
	page(fmt.Sprint("after=", id), "3", false)
	page("after=0&limit=1", "0", true)

	for _, query := range []string{"last=0", "last=1001", "last=-1", "last=", "before=5", "last=1&before=0", "last=1&after=0", "last=1&limit=1", "limit=0", "after=x"} {
		c.expect(400, "GET", "/v1/keys/h?"+query, "")
	}
	for _, op := range []string{`"get", "last": 0`, `"get", "before": "5"`, `"trim"`, `"trim", "keep": 0`, `"trim", "keep": 1, "item": "1"`, `"insert", "value": ""`} {
		txn(400, `{"key": "l", "op": %s}`, op)
	}
	for _, op := range []string{`"trim", "keep": 1`, `"insert", "value": "", "keep": 1`, `"append", "value": ""`} {
		txn(400, `{"key": "h", "op": %s}`, op)
	}
	txn(412, `{"op": "trim", "key": "h", "item": "%d"}`, id<<8)
	txn(200, `{"op": "trim", "key": "h", "item": "%d"}`, id)
	require.Equal(t, `["3"]`, get("h"))
	require.Equal(t, `["2","3"]`, get("l"))
	txn(200, `{"op": "trim", "key": "l", "keep": 1}, {"op": "put", "key": "v", "value": ""}`)
	require.Equal(t, `["3"]`, get("l"))
	c.expect(400, "GET", "/v1/keys/v?last=1", "")
	c.expect(404, "GET", "/v1/keys/none?last=1", "")
}
