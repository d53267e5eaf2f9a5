package wire

import (
	"reflect"
	"slices"
	"sync"
)

// layout says what decoding a type allocates. It is read from the type, so a new field counts by itself.
type layout struct {
	// ownBytes is what a pointer points to, and elementBytes is each element of a slice.
	ownBytes, elementBytes int
	// copied is set for strings and bytes, but not for a Blob.
	copied  bool
	element *layout
	fields  []*layout
}

// flat is the layout of whatever allocates nothing.
var flat = new(layout)

// part is the layout of an encoded array's element, which is a field if the array is a struct.
func (l *layout) part(index uint32) *layout {
	switch {
	case l.element != nil:
		return l.element
	case index < uint32(len(l.fields)):
		return l.fields[index]
	}
	return flat
}

// layouts has a *layout for each reflect.Type of record.
var layouts sync.Map

func layoutOf(r Record) *layout {
	t := reflect.TypeOf(r)
	l, known := layouts.Load(t)
	if !known {
		l = describe(t)
		layouts.Store(t, l)
	}
	return l.(*layout)
}

// describe relies on no record containing its own type.
func describe(t reflect.Type) *layout {
	switch t.Kind() {
	case reflect.Pointer:
		l := *describe(t.Elem())
		l.ownBytes += int(t.Elem().Size())
		return &l
	case reflect.String:
		return &layout{copied: true}
	case reflect.Slice:
		if t == reflect.TypeFor[Blob]() {
			return flat
		}
		return &layout{copied: true, element: describe(t.Elem()), elementBytes: int(t.Elem().Size())}
	case reflect.Array:
		if element := describe(t.Elem()); element != flat {
			return &layout{element: element}
		}
		return flat
	case reflect.Struct:
		l := new(layout)
		for field := range t.Fields() {
			if field.Tag.Get("msg") != "-" {
				l.fields = append(l.fields, describe(field.Type))
			}
		}
		if slices.ContainsFunc(l.fields, func(field *layout) bool { return field != flat }) {
			return l
		}
		return flat
	default:
		return flat
	}
}
