package txn

import (
	"encoding/binary"
	"errors"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Most requests name one position, commit at once and return no values. No other arc can ever ask about such a one, so its
// memo need only answer its own resends. It is packed: its hashes are cut short, and what only a pending yes needs is left out.
//
// A short body stands only for an attempt that names one position too. So whoever could find two that collide would gain no
// yes that another arc acts on. The other two hashes only tell an app that it has used one of its own ids twice.

const (
	shortBodyBytes    = 16
	shortShapeBytes   = 8
	shortOutlineBytes = 4
)

// A packed memo has a byte that says which of its numbers are not 0, those numbers, and the three hashes. Then each op has
// such a byte, with its Kind above presentBits, and its numbers. The first byte is below that of any array.
const (
	presentBits = 4
	firstArray  = 0x90
)

func isPacked(value []byte) bool { return len(value) > 0 && value[0] < firstArray }

func shortBody(body wire.Hash) wire.Hash {
	clear(body[shortBodyBytes:])
	return body
}

func shortShape(shape wire.ID) wire.ID {
	clear(shape[shortShapeBytes:])
	return shape
}

func isShape(stored, shape wire.ID) bool { return stored == shape || stored == shortShape(shape) }

func isOutline(stored, outline uint64) bool {
	return stored == outline || stored == uint64(uint32(outline))
}

func (p *part) hasOnePosition() bool { return len(p.memos)+len(p.others) == 1 }

// restoreBody follows the loading of a part's memos.
func (p *part) restoreBody() {
	if p.hasOnePosition() && len(p.memos) == 1 && p.memos[0].Body == shortBody(p.body) {
		p.memos[0].Body = p.body
	}
}

// encodeMemo packs it if that loses nothing which is still needed.
func (p *part) encodeMemo(m *wire.Memo) []byte {
	plain := m.Verdict == wire.VerdictCommitted && m.Body == p.body && p.hasOnePosition() && !p.reads &&
		m.Floor == 0 && m.Era == 0 && rentOf(m, 1) == 0 && !HoldValues(m.Ops)
	if !plain {
		return p.encode(m)
	}
	buf := appendPresent(p.scratch[:0], 0, uint64(m.Expires), m.Secret, m.Tag)
	buf = append(append(buf, m.Body[:shortBodyBytes]...), m.Shape[:shortShapeBytes]...)
	buf = binary.BigEndian.AppendUint32(buf, uint32(m.Outline))
	for i := range m.Ops {
		r := &m.Ops[i]
		if int(r.Op) != i || r.More || r.TooLarge || len(r.Keys) > 0 || r.Pending != 0 {
			return p.encode(m)
		}
		buf = appendPresent(buf, byte(r.Kind), r.Version, uint64(r.Number), r.Item, uint64(r.Expires))
	}
	p.scratch = buf
	return append([]byte(nil), buf...)
}

func appendPresent(buf []byte, above byte, numbers ...uint64) []byte {
	at := len(buf)
	buf = append(buf, above<<presentBits)
	for i, n := range numbers {
		if n != 0 {
			buf[at] |= 1 << i
			buf = binary.AppendUvarint(buf, n)
		}
	}
	return buf
}

var errPacked = badRecord{errors.New("a packed memo does not decode")}

// readPresent undoes appendPresent.
func readPresent(buf []byte) (above byte, numbers [presentBits]uint64, rest []byte) {
	rest = buf[1:]
	for i := range numbers {
		if buf[0]&(1<<i) != 0 {
			n, size := binary.Uvarint(rest)
			if size <= 0 {
				panic(errPacked)
			}
			numbers[i], rest = n, rest[size:]
		}
	}
	return buf[0] >> presentBits, numbers, rest
}

// parseMemo reads either form, and leaves m alone if there is none.
func parseMemo(value []byte, m *wire.Memo) {
	if !isPacked(value) {
		decode(value, m)
		return
	}
	_, n, rest := readPresent(value)
	if len(rest) < shortBodyBytes+shortShapeBytes+shortOutlineBytes {
		panic(errPacked)
	}
	*m = wire.Memo{Verdict: wire.VerdictCommitted, Expires: wire.Time(n[0]), Secret: n[1], Tag: n[2]}
	m.Deadline = m.Expires.Add(-Memory) // so that it pays no rent
	rest = rest[copy(m.Body[:shortBodyBytes], rest):]
	rest = rest[copy(m.Shape[:shortShapeBytes], rest):]
	m.Outline, rest = uint64(binary.BigEndian.Uint32(rest)), rest[shortOutlineBytes:]
	for len(rest) > 0 {
		var kind byte
		kind, n, rest = readPresent(rest)
		m.Ops = append(m.Ops, wire.OpResult{Op: uint16(len(m.Ops)), Kind: wire.Kind(kind), Version: n[0], Number: int64(n[1]), Item: n[2], Expires: wire.Time(n[3])})
	}
}
