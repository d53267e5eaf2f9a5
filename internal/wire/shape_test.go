package wire

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// allocated adds up what a decoded value points to, apart from the message's own bytes.
func allocated(v reflect.Value) (bytes int) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			bytes = int(v.Type().Elem().Size()) + allocated(v.Elem())
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice && v.Type() != reflect.TypeFor[Blob]() {
			bytes = v.Len() * int(v.Type().Elem().Size())
		}
		for i := range v.Len() {
			bytes += allocated(v.Index(i))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += allocated(v.Field(i))
		}
	default:
	}
	return bytes
}

func TestEveryKindWeighsWhatItTakesOnceDecoded(t *testing.T) {
	for _, sample := range samples() {
		weighed, err := Weigh(sample)
		require.NoError(t, err)
		m, err := weighed.Decode()
		require.NoError(t, err)
		taken := allocated(reflect.ValueOf(m))
		require.GreaterOrEqual(t, weighed.ParsedBytes, taken, "%T", m)
		require.LessOrEqual(t, weighed.ParsedBytes, taken+taken/10, "%T", m)
	}
}

func TestManySmallArraysOfNothingAreRefusedUndecoded(t *testing.T) {
	lists := slices.Repeat(OpResults{{Items: make([]Item, smallArray)}}, 2750)
	data := Encode(nil, &Submit{Entries: []Entry{{Evidence: []Receipt{{Results: []Proven{{Result: Result{Ops: lists}}}}}}}})
	require.Less(t, len(data), MaxMessageBytes)
	_, err := Weigh(data)
	require.ErrorIs(t, err, errSwells)
}

func TestTheLongestMessageOfGetsDecodes(t *testing.T) {
	gets := Txn{Ops: make([]Op, 256)}
	txns := slices.Repeat([]Txn{gets}, MaxMessageBytes/len(Bytes(&gets)))
	_, err := Decode(Encode(nil, &Proposal{Block: Block{Entries: []Entry{{Signed: Signed{Txns: txns}}}}}))
	require.NoError(t, err)
}
