package wire

import (
	"maps"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
)

// populate gives every pointer a value and every slice one element, so that a seed reaches all of
// a record's decoders.
func populate(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		populate(v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		populate(v.Index(0))
	case reflect.Struct:
		for i := range v.NumField() {
			populate(v.Field(i))
		}
	default:
	}
}

func samples() (encoded [][]byte) {
	for _, kind := range slices.Sorted(maps.Keys(typeOfKind)) {
		m := reflect.New(typeOfKind[kind])
		populate(m.Elem())
		encoded = append(encoded, Append([]byte{Version, kind}, m.Interface().(Message)))
	}
	return encoded
}

// expectFrugal decodes, and fails if that allocates out of proportion to the input.
func expectFrugal(t *testing.T, data []byte) (Message, error) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	m, err := Decode(data)
	runtime.ReadMemStats(&after)
	size := len(data)
	if data[0]&compressedBit != 0 {
		size *= maxExpansion
	}
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2<<20+32*size), "kind %d", data[1])
	return m, err
}

func FuzzDecode(f *testing.F) {
	for _, sample := range samples() {
		f.Add(sample)
	}
	f.Add(Encode(nil, roundOf(4, func(int) ID { return ID{} })))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < 2 {
			data = []byte{Version, 0}
		}
		m, err := expectFrugal(t, data)
		if err != nil {
			return
		}
		canonical := Encode(nil, m)
		require.LessOrEqual(t, len(canonical), 2+m.Msgsize())
		again, err := Decode(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, Encode(nil, again), "a record has one encoding")
	})
}

func TestEveryKindDecodesAndNoPrefixDoes(t *testing.T) {
	for _, sample := range samples() {
		_, err := Decode(sample)
		require.NoError(t, err, "kind %d", sample[1])
		for end := range sample {
			_, err := Decode(sample[:end])
			require.Error(t, err)
		}
	}
}

// Every slice in every message in turn claims to be long, with or without one byte an element.
func TestLongArraysOfNothingAllocateLittle(t *testing.T) {
	const oneElement, null = 0x91, 0xc0
	for _, sample := range samples() {
		for at := 2; at < len(sample); at++ {
			if sample[at] != oneElement {
				continue
			}
			rest, err := msgp.Skip(sample[at:])
			require.NoError(t, err)
			for _, count := range []int{smallArray, 1 << 16, 1 << 20} {
				header := msgp.AppendArrayHeader(slices.Clone(sample[:at]), uint32(count))
				_, err := expectFrugal(t, header)
				require.Error(t, err)
				_, _ = expectFrugal(t, slices.Concat(header, slices.Repeat([]byte{null}, min(count, 1<<16)), rest))
			}
		}
	}
	_, err := expectFrugal(t, append([]byte{Version, 1}, slices.Repeat([]byte{oneElement}, 1<<20)...))
	require.ErrorIs(t, err, errShape)
}
