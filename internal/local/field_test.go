package local

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
)

func FuzzAFieldIsWhatADecoderFinds(f *testing.F) {
	for _, value := range []string{
		` { "b" : [1, {"a": "]}"}], "\u0061": {"x": "\\", "b" : -1.5e3 } } `, `{"a":{"b":"q\"\n\ud83c\udfbb"}}`, `{"a":{"b":[true,null,["x"]]}}`,
		`{"a":"b"}`, `{"a":{"b":"`, `{"a":{"b"`, `["a",{"b":1}]`, `{"a":{"b":"\`, `{"a":{}}`, `{"":{},"a":{"b":false}}`,
	} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		got := fieldOf(value, "a.b")
		column{path: "a.b", folded: true}.appendCell(nil, value)
		if !jsontext.Value(value).IsValid() {
			return
		}
		var outer, inner map[string]json.RawMessage
		_ = json.Unmarshal([]byte(value), &outer) // what is not an object has no fields
		_ = json.Unmarshal(outer["a"], &inner)
		require.Equal(t, string(inner["b"]), got)
		if text, _ := textOf(got); strings.HasPrefix(got, `"`) {
			var want string
			require.NoError(t, json.Unmarshal(inner["b"], &want))
			require.Equal(t, want, text)
		}
	})
}
