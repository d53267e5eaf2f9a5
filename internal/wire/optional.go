package wire

import "github.com/tinylib/msgp/msgp"

// A stored record can gain last fields if each is left out while it and those after it are zero or empty,
// when it takes one byte.

// appendOptional is told, in order, whether each of the optional fields is empty.
func appendOptional(buf []byte, fields Record, empty ...bool) ([]byte, error) {
	header := len(buf)
	buf, err := fields.MarshalMsg(buf)
	for i := len(empty) - 1; err == nil && i >= 0 && empty[i]; i-- {
		buf[header]-- // a short array's length is in its first byte
		buf = buf[:len(buf)-1]
	}
	return buf, err
}

func parseOptional(data []byte, fields Record, count uint32) ([]byte, error) {
	return parseFields(data, fields, count-1, count)
}

func parseFields(data []byte, fields Record, least, most uint32) ([]byte, error) {
	got, _, err := msgp.ReadArrayHeaderBytes(data)
	if err != nil {
		return data, err
	}
	if got < least || got > most {
		return data, msgp.ArrayError{Wanted: most, Got: got}
	}
	return fields.UnmarshalMsg(data)
}
