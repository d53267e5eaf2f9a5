package wire

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func roundOf(queries int, key func(i int) ID) *Read {
	random, m := rand.NewChaCha8([32]byte{}), &Read{Queries: make([]Query, queries)}
	for i := range m.Queries {
		m.Queries[i].Ops = []Op{{Kind: OpGet, Name: Name{Group: key(i)}}}
		_, _ = random.Read(m.Queries[i].Nonce[:8])
		_, _ = random.Read(m.Queries[i].Nonce[8:])
	}
	return m
}

func TestAMessageCarriesWhatItRepeatsOnce(t *testing.T) {
	m := roundOf(100, func(int) ID { return ID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16} })
	encoded := Encode([]byte("header"), m)
	require.Equal(t, "header", string(encoded[:6]))
	require.Less(t, len(encoded), len(Bytes(m))/3)
	decoded, err := Decode(encoded[6:])
	require.NoError(t, err)
	require.Equal(t, Bytes(m), Bytes(decoded))
	for end := 6; end < len(encoded); end++ {
		_, err := Decode(encoded[6:end])
		require.Error(t, err)
	}
}

func TestAMessageThatWouldExpandTooFarIsRefused(t *testing.T) {
	for _, m := range []Message{&ParcelPiece{Data: make([]byte, 64<<10)}, roundOf(2000, func(i int) ID { return ID{byte(i)} })} {
		plain := Encode(nil, m)
		require.EqualValues(t, Version, plain[0], "its sender leaves it as it is")
		_, err := Decode(slices.Concat([]byte{Version | compressedBit, plain[1]}, s2.Encode(nil, plain[2:])))
		require.ErrorIs(t, err, errExpansion)
	}
}

func chainOf(blocks int) *Chain {
	random, chain := rand.NewChaCha8([32]byte{}), &Chain{Blocks: make([]Block, blocks)}
	var entry Entry
	_, _ = random.Read(entry.Signed.Grant.Card.Signature[:])
	for i := range chain.Blocks {
		for range 20 {
			_, _ = random.Read(entry.Signed.Signature[:])
			chain.Blocks[i].Entries = append(chain.Blocks[i].Entries, entry)
		}
	}
	return chain
}

func TestLongChainsAreCompressedUpToABound(t *testing.T) {
	chain := chainOf(300)
	record, encoded := Bytes(chain), Encode(nil, chain)
	require.Greater(t, len(record), 8*maxCompressed)
	require.Less(t, len(encoded), len(record)/2)
	require.Equal(t, len(record), ExpandedBytes(encoded), "a receiver can find room first")
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, record, Bytes(decoded))

	plain := Encode(nil, chainOf(1500))
	require.Greater(t, len(plain), maxCompressedChain)
	require.Zero(t, ExpandedBytes(plain))
	tooLong := slices.Concat([]byte{Version | compressedBit, plain[1]}, s2.Encode(nil, plain[2:]))
	require.Zero(t, ExpandedBytes(tooLong))
	_, err = Decode(tooLong)
	require.ErrorIs(t, err, errExpansion)
}
