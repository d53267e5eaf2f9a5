package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/flynn/noise"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A door proves nothing, so the two ends run Noise XX inside its stream, with their cards' keys. That takes one round trip,
// as TLS does, and needs no code that a page does not have for packets. The first message is a fresh key and sealed
// questions, so it may travel in the request that opens the stream. The others have any answers, and their sender's
// protocol, ring, run and grant.

const (
	// doorPrologue names no release and no ring, so that two ends which differ in those can say so.
	doorPrologue = "ringcohort door"
	// A record is its length in two bytes, and a handshake message or up to recordBytes sealed. An empty one ends the stream.
	recordBytes = 16 << 10

	// OtherRing is in the error of a client that has met a door of another ring, and none of its own.
	OtherRing = "belongs to another ring than this device's file"
)

var errOtherRing = errors.New("it " + OtherRing)

func (l *Loop) shakeNoise(ctx context.Context, k *connection, dialled *host.Addr, _ []string) error {
	handshake, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: suite, Pattern: noise.HandshakeXX, Prologue: []byte(doorPrologue), Initiator: dialled != nil, StaticKeypair: l.staticKey(),
	})
	if err != nil {
		return err
	}
	conn := &noiseConn{raw: k.raw}
	if dialled != nil {
		conn.answerBytes = host.MaxAnswerBytes
	}
	k.conn = conn
	greeting := introduce(slices.Concat([]byte(mainProtocol+" "), l.config.Trust.Ring[:]), l.thisRun, l.config.Grant)
	var answers [][]byte
	knock := func() error {
		message, _, _, err := handshake.WriteMessage(make([]byte, 2), nil)
		if err != nil {
			return err
		}
		return conn.writeRecord(append(message, l.sealQuestions(ctx, &conn.questions, *dialled, message[2:])...))
	}
	hearKnock := func() error {
		message, err := conn.readRecord()
		if err != nil {
			return err
		}
		fresh := message[:min(len(message), suite.DHLen())]
		if _, _, _, err = handshake.ReadMessage(nil, fresh); err == nil {
			answers = l.answerQuestions(ctx, message[len(fresh):], fresh)
		}
		return err
	}
	greet := func() (err error) {
		var message []byte
		if message, conn.send, conn.receive, err = handshake.WriteMessage(make([]byte, 2), append(packParts(answers), greeting...)); err != nil {
			return err
		}
		return conn.writeRecord(message)
	}
	hearGreeting := func() error {
		message, err := conn.readRecord()
		if err != nil {
			return err
		}
		if message, conn.receive, conn.send, err = handshake.ReadMessage(nil, message); err != nil {
			return err
		}
		parts, heard := unpackParts(message)
		conn.questions.hear(parts)
		return l.identifyNoise(k, handshake, heard, dialled)
	}
	steps := []func() error{hearKnock, greet, hearGreeting}
	if dialled != nil {
		steps = []func() error{knock, hearGreeting, greet}
	}
	return until(ctx, k.raw, func() (err error) {
		for i := 0; i < len(steps) && err == nil; i++ {
			err = steps[i]()
		}
		return err
	})
}

func (l *Loop) identifyNoise(k *connection, handshake *noise.HandshakeState, greeting []byte, dialled *host.Addr) error {
	protocol, rest, _ := bytes.Cut(greeting, []byte(" "))
	rest, ours := bytes.CutPrefix(rest, l.config.Trust.Ring[:])
	if !ours {
		if dialled != nil {
			l.foreign.CompareAndSwap(nil, &dialled.Dial)
		}
		return errOtherRing
	}
	grant, run, err := introduced(handshake, rest)
	if err != nil {
		return err
	}
	l.foreign.Store(new(""))
	k.run, k.speaks, k.cardBytes = run, string(protocol), 2*len(greeting)+k.raw.(doorway).heldBytes
	return l.identify(k, grant, l.config.Trust.CheckGrant(grant, wire.TimeOf(l.Now())), dialled)
}

// foreignDoor is only a stranger's word, and so only ever explains a failure.
func (l *Loop) foreignDoor() []string {
	if addr := l.foreign.Load(); addr != nil && *addr != "" {
		return []string{"the peer at " + *addr + " " + OtherRing}
	}
	return nil
}

// noiseConn seals a stream. One goroutine may read while another writes.
type noiseConn struct {
	raw           io.ReadWriter
	send, receive *noise.CipherState
	unread        []byte
	questions     questions
	// answerBytes is how much larger a record may be at the end that dialled.
	answerBytes int
}

// writeRecord fills in the first two bytes.
func (c *noiseConn) writeRecord(record []byte) error {
	binary.BigEndian.PutUint16(record, uint16(len(record)-2))
	_, err := c.raw.Write(record)
	return err
}

func (c *noiseConn) readRecord() ([]byte, error) {
	var header [2]byte
	if _, err := io.ReadFull(c.raw, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(header[:]))
	if size > maxCertificateBytes+c.answerBytes { // which is more than any sealed record
		return nil, errLargeCard
	}
	record := make([]byte, size)
	_, err := io.ReadFull(c.raw, record)
	return record, err
}

func (c *noiseConn) seal(data []byte) error {
	record, err := c.send.Encrypt(make([]byte, 2, len(data)+32), nil, data)
	if err != nil {
		return err
	}
	return c.writeRecord(record)
}

func (c *noiseConn) Write(data []byte) (written int, err error) {
	for part := range slices.Chunk(data, recordBytes) {
		if err := c.seal(part); err != nil {
			return written, err
		}
		written += len(part)
	}
	return written, nil
}

func (c *noiseConn) CloseWrite() error { return c.seal(nil) }

func (c *noiseConn) Read(into []byte) (int, error) {
	if len(c.unread) == 0 {
		record, err := c.readRecord()
		if err != nil {
			return 0, err
		}
		if c.unread, err = c.receive.Decrypt(record[:0], nil, record); err != nil {
			return 0, err
		}
		if len(c.unread) == 0 {
			return 0, io.EOF
		}
	}
	n := copy(into, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}
