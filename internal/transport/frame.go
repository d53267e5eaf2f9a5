package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A frame is a four-byte length and then a message, or a signal of one byte.
const headerBytes = 4

// The signals, which links handle themselves.
const (
	signalPing byte = iota + 1
	signalPong
	// signalBye says that the link is ending though its peer is not.
	signalBye
	// signalWantBulk asks a peer that only dials out to open the connection for copies.
	signalWantBulk
)

// smallFrameBytes is the most that a length prefix alone can make a reader allocate.
const smallFrameBytes = 128 << 10

func signalFrame(signal byte) []byte { return []byte{0, 0, 0, 1, signal} }

// encoded remembers the last message sent, so that a broadcast is encoded once.
type encoded struct {
	message wire.Message
	frame   []byte
}

// drafts are buffers to encode in. A frame is then copied to its own size, since queues count only its length.
var drafts = sync.Pool{New: func() any { return new(make([]byte, headerBytes)) }}

func (e *encoded) frameOf(m wire.Message) []byte {
	if m == e.message {
		return e.frame
	}
	draft := drafts.Get().(*[]byte)
	defer drafts.Put(draft)
	*draft = wire.Encode((*draft)[:headerBytes], m)
	frame := bytes.Clone(*draft)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-headerBytes))
	if _, warns := m.(*wire.Heartbeat); !warns { // one goes before each copy of a long message
		*e = encoded{message: m, frame: frame}
	}
	return frame
}

func readSize(r io.Reader, header *[headerBytes]byte) (int, error) {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size == 0 || size > wire.MaxMessageBytes {
		return 0, fmt.Errorf("a frame of %d bytes", size)
	}
	return int(size), nil
}

// readBody allocates at most eight times what has really arrived, and asks holds for each size first.
func readBody(r io.Reader, size int, holds func(bytes int) error) ([]byte, error) {
	var body []byte
	for len(body) < size {
		next := min(size, max(smallFrameBytes, 8*len(body)))
		if err := holds(next); err != nil {
			return nil, err
		}
		grown := make([]byte, next)
		if _, err := io.ReadFull(r, grown[copy(grown, body):]); err != nil {
			return nil, err
		}
		body = grown
	}
	return body, nil
}
