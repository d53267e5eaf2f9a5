package search

import (
	"fmt"
	"math"
	"reflect"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// purposes are those under which a peer signs a record that holds its own signature.
var purposes = []string{"contact", "invite", "readiness", "seat report", "no room", "standing", "witness"}

// field is one part of a message, and the records around it, innermost first.
type field struct {
	name    string
	value   reflect.Value
	holders []reflect.Value
}

func fieldsOf(name string, v reflect.Value, holders []reflect.Value) (fields []field) {
	switch {
	case v.Type() == reflect.TypeFor[wire.Signature](), v.Type() == reflect.TypeFor[wire.Card](), !v.CanSet():
	case v.Kind() == reflect.Pointer && !v.IsNil():
		return fieldsOf(name, v.Elem(), holders)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fields = append(fields, fieldsOf(name+"."+v.Type().Field(i).Name, v.Field(i), append([]reflect.Value{v}, holders...))...)
		}
	case v.Kind() == reflect.Slice && v.Len() > 0:
		return append(fieldsOf(name+"[0]", v.Index(0), holders), field{name, v, holders})
	default:
		return []field{{name, v, holders}}
	}
	return fields
}

// mutate copies a message with one field changed, and signs again whatever the liar had signed
// around it. Messages with different twists get different values.
func (w *world) mutate(d dice, liar *simring.Peer, m wire.Message, twist int) (changed wire.Message, what string) {
	changed, err := wire.Decode(wire.Encode(nil, m))
	if err != nil {
		return m, "nothing"
	}
	f := anyOf(d, fieldsOf(kindOf(m), reflect.ValueOf(changed).Elem(), nil))
	if f.name == "" {
		return m, "nothing"
	}
	signedFor := make([]string, len(f.holders))
	for i, holder := range f.holders {
		signedFor[i] = purposeOf(liar, holder)
	}
	how := d.IntN(4)
	w.alter(f.value, how, twist)
	for i, holder := range f.holders {
		if signedFor[i] != "" {
			holder.FieldByName("Signature").SetZero()
			holder.FieldByName("Signature").Set(reflect.ValueOf(w.sign(liar, signedFor[i], holder.Addr().Interface().(wire.Record))))
		}
	}
	// A link delivers only what decodes.
	if _, err := wire.Decode(wire.Encode(nil, changed)); err != nil {
		return m, "nothing"
	}
	return changed, fmt.Sprintf("%s, in way %d,", f.name, how)
}

// purposeOf is empty unless the record holds the liar's signature of the rest of it.
func purposeOf(liar *simring.Peer, holder reflect.Value) string {
	unsigned := reflect.New(holder.Type())
	unsigned.Elem().Set(holder)
	record, isRecord := unsigned.Interface().(wire.Record)
	slot := unsigned.Elem().FieldByName("Signature")
	if !isRecord || !slot.IsValid() {
		return ""
	}
	signature := slot.Interface().(wire.Signature)
	slot.SetZero()
	for _, purpose := range purposes {
		if liar.Trust.Verify(identity.Claim{Key: liar.ID(), Digest: liar.Trust.Digest(purpose, record), Signature: signature}) {
			return purpose
		}
	}
	return ""
}

// alter gives a value one of four kinds of other value: the least, the greatest, or one on either side.
func (w *world) alter(v reflect.Value, how, twist int) {
	switch {
	case v.Kind() == reflect.Bool:
		v.SetBool(v.Bool() == (twist%2 == 1))
	case how == 0:
		v.SetZero()
	case v.Type() == reflect.TypeFor[wire.Key]():
		v.Set(reflect.ValueOf(w.Peers[(how*7+twist)%len(w.Peers)].ID()))
	case v.CanUint():
		v.SetUint([]uint64{math.MaxUint64, v.Uint() + 1, v.Uint() - 1}[how-1] - uint64(twist))
	case v.CanInt():
		v.SetInt([]int64{math.MaxInt64, v.Int() + 1, math.MinInt64}[how-1] - int64(twist))
	case v.CanFloat():
		v.SetFloat([]float64{math.Inf(1), math.NaN(), -1}[how-1])
	case v.Kind() == reflect.String:
		v.SetString(w.Peers[(how*7+twist)%len(w.Peers)].Addr().Dial)
	case v.Kind() == reflect.Slice && how == 1:
		v.Set(reflect.AppendSlice(v, v))
	case v.Kind() == reflect.Slice:
		v.SetLen(v.Len() / 2)
	case v.Kind() == reflect.Array:
		v.Index(0).SetUint(v.Index(0).Uint() + uint64(how+twist))
	}
}
