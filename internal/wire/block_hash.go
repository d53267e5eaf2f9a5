package wire

import (
	"bytes"
	"crypto/sha256"

	"github.com/tinylib/msgp/msgp"
)

// Most of a block is its transactions, each of which a voter must hash anyway. So a block that is ByBodies is hashed with
// each one's body in its place. A body does not say which values are withheld, so each op's Apart follows it.

const txnLabel = "txn"

// Digest hashes and encodes a block in one pass. It gives the bodies only of one that is ByBodies.
func (b *Block) Digest() (hash Hash, bodies []Hash, encoded []byte) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	if !b.ByBodies {
		hash = s.sum("block", b)
		_, encoded, _ = msgp.ReadStringZC(s.buf) // it has just been written
		return hash, nil, bytes.Clone(encoded)
	}
	d := digester{whole: s.buf[:0], outline: msgp.AppendString(s.outline[:0], "block of bodies")}
	d.block(b)
	s.buf, s.outline = d.whole, d.outline
	return sha256.Sum256(d.outline), d.bodies, bytes.Clone(d.whole)
}

// digester encodes a block as its MarshalMsg does. outline has all but the transactions, up to copied.
type digester struct {
	whole, outline []byte
	copied         int
	bodies         []Hash
}

func (d *digester) block(b *Block) {
	bare, count := *b, 0
	for i := range b.Entries {
		count += len(b.Entries[i].Signed.Txns)
	}
	bare.Entries, d.bodies = nil, make([]Hash, 0, count)
	around := Bytes(&bare)
	_, rest, _ := msgp.ReadArrayHeaderBytes(around) // it has just been written
	for range fieldsBeforeEntries {
		rest, _ = msgp.Skip(rest)
	}
	d.whole = msgp.AppendArrayHeader(append(d.whole, around[:len(around)-len(rest)]...), uint32(len(b.Entries)))
	for i := range b.Entries {
		d.entry(&b.Entries[i])
	}
	d.whole = append(d.whole, rest[1:]...)
	d.outline = append(d.outline, d.whole[d.copied:]...)
}

func (d *digester) entry(e *Entry) {
	const entryFieldCount = 3
	signed := &e.Signed
	buf := msgp.AppendUint8(msgp.AppendArrayHeader(d.whole, entryFieldCount), uint8(e.Step))
	buf = msgp.AppendArrayHeader(buf, uint32(signedFieldCount-countOmitted(len(signed.Words) == 0)))
	buf = Append(Append(Append(buf, &signed.Grant), &signed.Bodies), &signed.Signature)
	d.whole = msgp.AppendArrayHeader(buf, uint32(len(signed.Txns)))
	d.outline = append(d.outline, d.whole[d.copied:]...)
	for i := range signed.Txns {
		d.txn(&signed.Txns[i])
	}
	if d.copied = len(d.whole); len(signed.Words) > 0 {
		d.whole = appendAll(d.whole, signed.Words)
	}
	d.whole = appendAll(d.whole, e.Evidence)
}

func appendAll[T any, R interface {
	*T
	Record
}](buf []byte, records []T) []byte {
	buf = msgp.AppendArrayHeader(buf, uint32(len(records)))
	for i := range records {
		buf = Append(buf, R(&records[i]))
	}
	return buf
}

// txn hashes the encoding where it lies, with its label laid over the bytes before it for a moment.
func (d *digester) txn(t *Txn) {
	var under [1 + len(txnLabel)]byte
	start := len(d.whole) - len(under)
	d.whole = Append(d.whole, t)
	if t.Has(HashedApart) {
		d.bodies = append(d.bodies, t.Hash())
	} else {
		copy(under[:], d.whole[start:])
		msgp.AppendString(d.whole[:start], txnLabel)
		d.bodies = append(d.bodies, sha256.Sum256(d.whole[start:]))
		copy(d.whole[start:], under[:])
	}
	d.outline = append(d.outline, d.bodies[len(d.bodies)-1][:]...)
	for i := range t.Ops {
		d.outline = append(d.outline, byte(t.Ops[i].Apart))
	}
}
