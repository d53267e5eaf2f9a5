package wire

import "github.com/tinylib/msgp/msgp"

// A stored record can gain one last field if that is left out while it is zero or empty, when it takes one byte.

func appendOptional(buf []byte, fields Record, leaveOut bool) ([]byte, error) {
	header := len(buf)
	buf, err := fields.MarshalMsg(buf)
	if err == nil && leaveOut {
		buf[header]-- // a short array's length is in its first byte
		buf = buf[:len(buf)-1]
	}
	return buf, err
}

func parseOptional(data []byte, fields Record, count uint32) ([]byte, error) {
	got, _, err := msgp.ReadArrayHeaderBytes(data)
	if err != nil {
		return data, err
	}
	if got != count && got != count-1 {
		return data, msgp.ArrayError{Wanted: count, Got: got}
	}
	return fields.UnmarshalMsg(data)
}
