// Package wire declares every record that is sent, signed or stored, and their encoding.
//
// Records are MessagePack arrays with a fixed number of fields, so each has exactly one encoding
// and can be hashed by encoding it again. A record that needs another field becomes a new kind
// of message. Decoded messages are shared and must not be changed.
//
// A generated encoder first walks its whole record to make room, at every level. Pooled buffers have room already, so
// go generate takes that out of the commonest records.
package wire

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"sync"

	"github.com/tinylib/msgp/msgp"
)

// Version is the first byte of every encoded message, but for compressedBit.
const Version = 2

// MaxMessageBytes bounds an encoded message: the largest block, with room for its proofs.
const MaxMessageBytes = 12 << 20

// Record is anything that this package can encode.
type Record interface {
	msgp.Marshaler
	msgp.Unmarshaler
	msgp.Sizer
}

// Message is a pointer to a record whose kind is registered, so that it can be sent.
type Message = Record

// ErrUnknownKind marks a message from a newer release, which a receiver skips.
var ErrUnknownKind = errors.New("unknown kind of message")

var (
	typeOfKind = map[byte]reflect.Type{}
	kindOfType = map[reflect.Type]byte{}
)

// inPage leaves messages that only peers use out of a web page's download. A page skips them as unknown.
const inPage = runtime.GOOS == "js"

// register gives a type of message its number on the wire. A number is never used again.
func register(kind byte, sample Message) {
	if typeOfKind[kind] != nil {
		panic(fmt.Sprintf("wire: kind %d is registered twice", kind))
	}
	typeOfKind[kind] = reflect.TypeOf(sample).Elem()
	kindOfType[reflect.TypeOf(sample)] = kind
}

// Encode appends a message, with its version and kind, to buf.
func Encode(buf []byte, m Message) []byte {
	kind, ok := kindOfType[reflect.TypeOf(m)]
	if !ok {
		panic(fmt.Sprintf("wire: %T is not a registered message", m))
	}
	start := len(buf)
	buf = Append(append(buf, Version, kind), m)
	return buf[:start+compress(buf[start:])]
}

// Decode reads a message. The result points into data, which must not be reused.
func Decode(data []byte) (Message, error) {
	w, err := Weigh(data)
	if err != nil {
		return nil, err
	}
	return w.Decode()
}

// Weighed is a message whose shape is sound, and for which a receiver can find room before decoding it.
type Weighed struct {
	// RecordBytes is what the message will point into, and ParsedBytes is what decoding will allocate.
	RecordBytes, ParsedBytes int

	empty  Message
	record []byte
}

// Weigh is the first half of Decode.
func Weigh(data []byte) (w Weighed, err error) {
	if w.empty, w.record, err = Unwrap(data); err != nil {
		return w, err
	}
	w.RecordBytes = len(w.record)
	w.ParsedBytes, err = weigh(w.record, w.empty)
	return w, err
}

// Decode is the second half.
func (w Weighed) Decode() (Message, error) {
	if err := Parse(w.record, w.empty); err != nil {
		return nil, err
	}
	return w.empty, nil
}

// Unwrap gives an empty message of the kind that data holds, and the record that would fill it.
func Unwrap(data []byte) (empty Message, record []byte, err error) {
	if len(data) < 2 || data[0]&^compressedBit != Version {
		return nil, nil, fmt.Errorf("message is not in version %d of the protocol", Version)
	}
	t := typeOfKind[data[1]]
	if t == nil {
		return nil, nil, fmt.Errorf("%w: %d", ErrUnknownKind, data[1])
	}
	if record = data[2:]; data[0]&compressedBit != 0 {
		record, err = expand(data)
	}
	return reflect.New(t).Interface().(Message), record, err
}

// ParseUntrusted is Parse for bytes that may be shaped to take far more memory than their length.
func ParseUntrusted(data []byte, into Record) error {
	if _, err := weigh(data, into); err != nil {
		return err
	}
	return Parse(data, into)
}

// Append appends a bare record to buf.
func Append(buf []byte, r Record) []byte {
	buf, err := r.MarshalMsg(buf)
	if err != nil {
		panic(err) // no record has a field that can fail to encode
	}
	return buf
}

// Parse reads a bare record. The result points into data, which must not be reused.
func Parse(data []byte, into Record) error {
	rest, err := into.UnmarshalMsg(data)
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("%d stray bytes after a record", len(rest))
	}
	return err
}

// scratch is room to hash in without allocating.
type scratch struct {
	buf, outline []byte
	bare         Result
	digest       Hash
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) sum(label string, r Record) Hash {
	s.buf = Append(msgp.AppendString(s.buf[:0], label), r)
	return sha256.Sum256(s.buf)
}

// Sum hashes a record under a label, so that records of different types never share a hash.
func Sum(label string, r Record) Hash {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	return s.sum(label, r)
}

// Bytes encodes a bare record into no more memory than it needs. Msgsize may be half as much again.
func Bytes(r Record) []byte {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.buf = Append(s.buf[:0], r)
	return bytes.Clone(s.buf)
}
