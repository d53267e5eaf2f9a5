package wire

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// A gatherer keeps only a plain get's name, amount and limit, so a new field must make a get not plain.
func TestAnyOtherFieldMakesAGetNotPlain(t *testing.T) {
	require.Equal(t, 4, reflect.TypeFor[Query]().NumField())
	require.True(t, (&Query{Ops: []Op{{Kind: OpGet, Amount: WantEdited}}}).IsPlainGet())
	for field := range reflect.TypeFor[Op]().Fields() {
		if field.Name == "Name" || field.Name == "Amount" || field.Name == "Limit" {
			continue
		}
		q := Query{Ops: []Op{{Kind: OpGet}}}
		switch value := reflect.ValueOf(&q.Ops[0]).Elem().FieldByName(field.Name); {
		case value.CanInt():
			value.SetInt(2)
		case value.CanUint():
			value.SetUint(2)
		case value.Kind() == reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		default:
			value.SetBytes([]byte{1})
		}
		require.False(t, q.IsPlainGet(), field.Name)
	}
}
