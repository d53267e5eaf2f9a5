package wire

import (
	"crypto/sha256"
	"slices"
)

// A value's stub stands for it wherever its contents are not needed: in a transaction's hash, in a block that it
// would change nothing in, and in its key's head.

const (
	// clearBytes is the start of a sealed value that voters read: its byline, or its secret's generation and note.
	clearBytes = 25
	// StubBytes is the length of a stub.
	StubBytes = clearBytes + sha256.Size
)

// Stub is the first bytes of a value that is longer than StubBytes, and the hash of all of it.
func Stub(value []byte) Blob {
	sum := sha256.Sum256(value)
	return slices.Concat(value[:min(len(value), clearBytes)], sum[:])
}

// Has reports whether any of the transaction's ops is so marked.
func (t *Txn) Has(apart Apart) bool {
	for i := range t.Ops {
		if t.Ops[i].Apart == apart {
			return true
		}
	}
	return false
}

// Withholding is the transaction without the values that are hashed apart. It has the same hash.
func (t *Txn) Withholding() *Txn {
	if !t.Has(HashedApart) {
		return t
	}
	light := *t
	light.Ops = slices.Clone(t.Ops)
	for i := range light.Ops {
		if op := &light.Ops[i]; op.Apart == HashedApart {
			op.Value, op.Apart = Stub(op.Value), Withheld
		}
	}
	return &light
}
