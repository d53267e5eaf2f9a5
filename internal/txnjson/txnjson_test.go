package txnjson

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
)

func TestNumbersAndBytesStayExact(t *testing.T) {
	txn, err := ReadTxn(strings.NewReader(ByteOrderMark + `{"checks": [{"key": "k", "version": "18446744073709551615"}], "ops": [
		{"op": "add", "key": "n", "amount": -9223372036854775807, "min": "0"},
		{"op": "put", "key": "k", "value_base64": "/wA="},
		{"op": "put", "key": "k", "value_base64": ""},
		{"op": "get", "key": "l", "after": 9007199254740993, "limit": 2}]}` + "\r\n"))
	require.NoError(t, err)
	assert.Equal(t, ringcohort.Txn{
		Checks: []ringcohort.Check{{Key: "k", Version: new(uint64(math.MaxUint64))}},
		Ops: []ringcohort.Op{
			{Kind: ringcohort.OpAdd, Key: "n", Amount: -math.MaxInt64, Min: new(int64(0))},
			{Kind: ringcohort.OpPut, Key: "k", Value: []byte{255, 0}},
			{Kind: ringcohort.OpPut, Key: "k", Value: []byte{}},
			{Kind: ringcohort.OpGet, Key: "l", Item: 1<<53 + 1, Limit: 2},
		},
	}, txn)
}

func TestErrorsNameTheField(t *testing.T) {
	for op, want := range map[string]string{
		`"op":"add","key":"k","amount":1,"mni":0`:                "ops[0].mni is not a known field",
		`"op":"add","key":"k","Amount":1`:                        "ops[0].Amount is not a known field",
		`"op":"add","key":"k","amount":1.5`:                      "ops[0].amount must be a whole number",
		`"op":"add","key":"k","amount":9223372036854775808`:      "ops[0].amount must be a whole number",
		`"op":"add","key":"k","amount":1,"amount":2`:             "ops[0].amount is not valid",
		`"op":"add","key":"k","amount":1,"min":null`:             "ops[0].min is null",
		`"op":"get","key":"k","key_base64":"/w=="`:               `or else a "key_base64"`,
		`"op":"get","blinded":"00"`:                              "only a delete",
		`"op":"add","key":"k"`:                                   `needs "amount"`,
		`"op":"put","key":"k","value":"v","min":0`:               `takes no "min"`,
		`"op":"put","key":"k","value":7`:                         "ops[0].value must be a string",
		`"op":"put","key":"k","value_base64":"?"`:                "ops[0].value_base64 must be a string of standard",
		`"op":"put","key":"k","value":"v","value_base64":"dg=="`: "exactly one",
		`"op":"get","key":"\ud800"`:                              "ops[0].key is not valid",
		`"op":"get"`:                                             `needs a "key"`,
		`"op":"swap","key":"k"`:                                  `"swap"`,
		`"op":"get","key":"k"}]}{"ops":[{`:                       "not valid",
	} {
		_, err := ReadTxn(strings.NewReader(`{"ops":[{` + op + `}]}`))
		assert.ErrorIs(t, err, ringcohort.ErrInvalid, op)
		assert.ErrorContains(t, err, want, op)
	}
	for _, body := range []string{"", "null", "[]", "{}", `{"checks":[{"key":"k"}]}`} {
		_, err := ReadTxn(strings.NewReader(body))
		assert.ErrorIs(t, err, ringcohort.ErrInvalid, body)
	}
}

func TestEmptyContentsAreStillGiven(t *testing.T) {
	for kind, want := range map[ringcohort.Kind]string{"value": `"value":""`, "counter": `"number":0`, "list": `"items":[]`} {
		var out strings.Builder
		require.NoError(t, Write(&out, Got("k", ringcohort.Result{Found: true, Kind: kind})))
		assert.Contains(t, out.String(), want)
	}
}
