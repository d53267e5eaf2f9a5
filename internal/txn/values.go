package txn

import (
	"errors"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A large value is stored apart from its head, which keeps its stub and its size. So checks, locks, recounts and listings
// of names neither read nor rewrite it. One that earlier rules stored in its head moves out when the head is next written.

// largestInlineBytes keeps what a second record costs, about 130 bytes, under a quarter of the value.
const largestInlineBytes = 512

func valueBytes(head *wire.Head) int { return max(len(head.Value), int(head.Apart)) }

// apartBytes is what a head's value counts for in the Tally, if it is stored apart.
func apartBytes(key []byte, head *wire.Head) int {
	if head.Apart == 0 {
		return 0
	}
	return len(key) + int(head.Apart)
}

func valueOf(state kv.Reader, key []byte, head *wire.Head) wire.Blob {
	if head.Apart == 0 {
		return head.Value
	}
	value := state.Get(valueKey(key))
	if len(value) != int(head.Apart) {
		panic(badRecord{errors.New("a head's value is missing")})
	}
	return value
}

// saveValue comes before a cell is saved. Until then, a value that it has been given lies in its head.
func (b *block) saveValue(c *cell) {
	switch head, stored := &c.head, apartBytes(c.key, &c.before); {
	case len(head.Value) > largestInlineBytes && !IsRecord(c.name):
		b.set(valueKey(c.key), stored, head.Value)
		head.Value, head.Apart = wire.Stub(head.Value), uint32(len(head.Value))
	case head.Apart == 0 && stored > 0:
		b.set(valueKey(c.key), stored, nil)
	}
}

// IsApart reports whether a stored key is that of a value which its head has the stub of.
func IsApart(key []byte) bool { return len(key) > 1 && key[0] == 'd' && space(key[1]) == spaceValue }

// ScanStubs visits a range of such keys, and reads only their heads. It passes over any that do not decode. visit must keep no bytes.
func ScanStubs(state kv.Reader, within kv.Range, visit func(key, stub []byte, valueBytes int) bool) {
	heads := kv.Range{Start: spaceHead.twin(within.Start), End: spaceHead.twin(within.End), Borrows: true}
	heads.End[1] += within.End[1] - byte(spaceValue) // the last arc's ends with the space
	var key []byte
	var head wire.Head
	state.Scan(heads, func(headKey, value []byte) bool {
		if _, err := head.UnmarshalMsg(value); err != nil || head.Apart == 0 {
			return true
		}
		key = append(append(key[:0], 'd', byte(spaceValue)), headKey[2:]...)
		return visit(key, head.Value, int(head.Apart))
	})
}
