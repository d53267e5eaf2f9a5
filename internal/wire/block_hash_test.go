package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func fullBlock() *Block {
	b := new(Block)
	populate(reflect.ValueOf(b).Elem())
	value := bytes.Repeat([]byte{7}, 2*StubBytes)
	apart := Txn{Ops: []Op{{Kind: OpPut, Value: value, Apart: HashedApart}, {Kind: OpPut, Value: value}}}
	b.Entries = append(b.Entries, Entry{Step: StepVote, Signed: Signed{Txns: slices.Repeat([]Txn{apart, {Attempt: 1}}, 9)}}, Entry{})
	b.ByBodies = true
	return b
}

func TestADigestHasTheBlocksOwnEncodingAndBodies(t *testing.T) {
	for _, b := range []*Block{fullBlock(), {ByBodies: true}} {
		want := []Hash{}
		for _, entry := range b.Entries {
			for _, txn := range entry.Signed.Txns {
				want = append(want, txn.Hash())
			}
		}
		_, bodies, encoded := b.Digest()
		require.Equal(t, Bytes(b), encoded)
		require.Equal(t, want, bodies)

		b.ByBodies = false
		hash, _, encoded := b.Digest()
		require.Equal(t, Sum("block", b), hash, "stored blocks keep their hashes")
		require.Equal(t, Bytes(b), encoded)
	}
}

func TestNoOtherBlockHasTheSameDigest(t *testing.T) {
	seen := map[Hash]string{}
	note := func(b *Block) {
		hash, _, encoded := b.Digest()
		if other, ok := seen[hash]; ok {
			require.Equal(t, other, string(encoded))
		}
		seen[hash] = string(encoded)
	}
	withheld := fullBlock()
	withheld.Entries[1].Signed.Txns[0] = *withheld.Entries[1].Signed.Txns[0].Withholding()
	note(withheld)
	whole := Bytes(fullBlock())
	for at := range whole {
		for _, flip := range []byte{0, 1, 3} {
			changed := bytes.Clone(whole)
			changed[at] ^= flip
			if b := new(Block); ParseUntrusted(changed, b) == nil {
				note(b)
			}
		}
	}
	require.Greater(t, len(seen), len(whole))
}
