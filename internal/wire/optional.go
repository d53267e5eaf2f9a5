package wire

import "github.com/tinylib/msgp/msgp"

// A stored record can gain last fields if each is left out while it and those after it are zero or empty,
// when it takes one byte.

// appendOptional is told, in order, whether each of the optional fields is empty.
func appendOptional(buf []byte, fields Record, empty ...bool) ([]byte, error) {
	header := len(buf)
	buf, err := fields.MarshalMsg(buf)
	return trimOptional(buf, header, empty...), err
}

// trimOptional and checkFields are for records that are too common to go through an interface, which allocates.
func trimOptional(buf []byte, header int, empty ...bool) []byte {
	omitted := countOmitted(empty...)
	buf = buf[:len(buf)-omitted]
	const longArray = 0xdc
	if buf[header] != longArray {
		buf[header] -= byte(omitted) // a short array's length is in its first byte
		return buf
	}
	count, fields, _ := msgp.ReadArrayHeaderBytes(buf[header:]) // it has just been written
	return append(msgp.AppendArrayHeader(buf[:header], count-uint32(omitted)), fields...)
}

func countOmitted(empty ...bool) (count int) {
	for count < len(empty) && empty[len(empty)-1-count] {
		count++
	}
	return count
}

func checkFields(data []byte, least, most uint32) error {
	got, _, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil && (got < least || got > most) {
		return msgp.ArrayError{Wanted: most, Got: got}
	}
	return err
}

func parseOptional(data []byte, fields Record, count uint32) ([]byte, error) {
	return parseFields(data, fields, count-1, count)
}

func parseFields(data []byte, fields Record, least, most uint32) ([]byte, error) {
	if err := checkFields(data, least, most); err != nil {
		return data, err
	}
	return fields.UnmarshalMsg(data)
}
