package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var queries = []wire.Query{{Nonce: wire.ID{1}}}

func unapplied(b safety.Block, touches bool) safety.Unapplied {
	return safety.Unapplied{Block: b, Touches: func(*wire.Query) bool { return touches }}
}

// state has applied nothing.
func (w *world) state(signed []safety.Block, certified ...safety.Unapplied) safety.State {
	return safety.State{Applied: []wire.Hash{w.ID}, Certified: certified, Signed: signed}
}

// ask asks for the signature of one answer. The signature comes at once, or with the next sync.
func (w *world) ask(state safety.State, height uint64, signature **wire.Signature) (safety.Reads, error) {
	return w.SignReads(state, height, queries, []wire.Answer{{Query: queries[0].Hash()}}, func(_ *wire.ReadVote, s wire.Signature) { *signature = &s })
}

func (w *world) signs(state safety.State, height uint64) bool {
	var signature *wire.Signature
	_, err := w.ask(state, height, &signature)
	w.disk.Sync()
	require.Equal(w.t, err == nil, signature != nil, "%v", err)
	return signature != nil
}

// signedAndCertified is a voter that has signed some first blocks, and then seen the last one's certificate.
func signedAndCertified(t *testing.T, count int) (*world, []safety.Block) {
	w := fresh(t)
	certs := w.Certs(8 + count)
	var blocks []safety.Block
	for i, cert := range certs[:8+count] {
		blocks = append(blocks, w.Child(cert, wire.Round{Step: uint64(i + 1)}))
		require.Equal(t, i >= 8, w.votes(cert, blocks[i], nil))
	}
	w.raise(certs[8+count])
	return w, blocks[8:]
}

// above has applied the blocks that a fresh voter sits out, up to height 8.
func above(signed []safety.Block, certified ...safety.Unapplied) safety.State {
	return safety.State{Height: 8, Applied: []wire.Hash{certified[0].Record().Parent}, Certified: certified, Signed: signed}
}

func TestAReadSignsTheAnswerToItsOwnQuery(t *testing.T) {
	w := fresh(t)
	answer, ignore := wire.Answer{Query: queries[0].Hash()}, func(*wire.ReadVote, wire.Signature) {}
	var signature *wire.Signature
	_, err := w.ask(w.state(nil), 0, &signature)
	require.NoError(t, err)
	vote := &wire.ReadVote{Cohort: w.ID, Block: w.ID, Answers: merkle.New([]wire.Hash{answer.Hash()}).Root(), Count: 1}
	require.True(t, w.signed(w.Trust.Digest(lineage.PurposeRead, vote), *signature), "a committed block needs no sync")

	signed, err := w.SignReads(w.state(nil), 0, queries, []wire.Answer{{Query: wire.Hash{1}}}, ignore)
	require.NoError(t, err)
	require.Equal(t, *vote, signed.Vote, "whichever query the caller names")
	_, err = w.SignReads(w.state(nil), 0, queries, []wire.Answer{answer, {}}, ignore)
	require.Error(t, err)
}

func TestAReadNamesItsBlock(t *testing.T) {
	w, blocks := signedAndCertified(t, 2)
	state := above(blocks, unapplied(blocks[0], false), unapplied(blocks[1], false))
	state.Applied = []wire.Hash{{7}, state.Applied[0]}
	for height, hash := range map[uint64]wire.Hash{7: {7}, 8: state.Applied[1], 9: blocks[0].Hash(), 10: blocks[1].Hash()} {
		signed, err := w.ask(state, height, new(*wire.Signature))
		require.NoError(t, err)
		require.Equal(t, hash, signed.Vote.Block)
	}
	require.False(t, w.signs(state, 6), "its hash is forgotten")
	require.False(t, w.signs(state, 11), "it is not certified")
}

func TestNoReadIsSignedPastACertifiedWrite(t *testing.T) {
	w, blocks := signedAndCertified(t, 3)
	state := above(blocks, unapplied(blocks[0], true), unapplied(blocks[1], true), unapplied(blocks[2], false))
	require.False(t, w.signs(state, 8))
	require.False(t, w.signs(state, 9), "the write is not the newest block")
	require.True(t, w.signs(state, 10))
}

func TestNoReadIsSignedAtOrPastTheEndOfTheEpoch(t *testing.T) {
	w := fresh(t)
	cert := w.Certs(8)[8]
	b := edited(w.Child(cert, wire.Round{Step: 9}), func(b *wire.Block) { b.Next = []wire.Cohort{{}} })
	require.True(t, w.votes(cert, b, nil))
	w.raise(w.Certify(b, nil))
	require.False(t, w.signs(above([]safety.Block{b}, unapplied(b, false)), 8))
	require.False(t, w.signs(above([]safety.Block{b}, unapplied(b, false)), 9))
}

func TestAReadAccountsForEveryCertifiedBlock(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(2)
	first, second := unapplied(w.Child(nil, wire.Round{Step: 1}), false), unapplied(w.Child(certs[1], wire.Round{Step: 2}), false)
	w.raise(certs[2])
	require.False(t, w.signs(w.state(nil, first), 0))
	require.False(t, w.signs(w.state(nil, second), 0))
	require.True(t, w.signs(w.state(nil, first, second), 0))
}

func TestAReadOfAnUncommittedBlockWaitsForItsCertificateToBeSynced(t *testing.T) {
	w, blocks := signedAndCertified(t, 1)
	state := above(blocks, unapplied(blocks[0], true))
	var signature *wire.Signature
	_, err := w.ask(state, 9, &signature)
	require.NoError(t, err)
	require.Nil(t, signature)
	w.disk.Sync()
	require.NotNil(t, signature)
	require.Equal(t, blocks[0].Hash(), w.disk.Synced.High.Vote.Block)

	signature = nil
	_, err = w.ask(state, 9, &signature)
	require.NoError(t, err)
	require.NotNil(t, signature, "the next needs no sync")
}

func TestAnUncommittedBlockIsReadOnlyInItsOwnTerm(t *testing.T) {
	w, blocks := signedAndCertified(t, 1)
	first := unapplied(blocks[0], false)
	require.NoError(t, w.Leave(w.End(1)))
	require.False(t, w.signs(above(blocks, first), 9), "the voter has left it")
	require.True(t, w.signs(above(blocks, first), 8))

	w, blocks = signedAndCertified(t, 1)
	opening := w.Child(w.High(), wire.Round{Term: 1})
	w.raise(w.Certify(opening, nil))
	require.False(t, w.signs(above(blocks, first, unapplied(opening, false)), 9), "a later one has begun without it")
}

func TestAnUncommittedBlockIsReadOnlyByThoseThatSignedItsChain(t *testing.T) {
	w := fresh(t)
	cert := w.Certs(8)[8]
	b := w.Child(cert, wire.Round{Step: 9})
	rival := edited(b, func(b *wire.Block) { b.Time++ })
	require.True(t, w.votes(cert, rival, nil))
	w.raise(w.Certify(b, nil))
	require.False(t, w.signs(above([]safety.Block{rival}, unapplied(b, false)), 9))
	require.False(t, w.signs(above([]safety.Block{b}, unapplied(b, false)), 9), "whatever its caller says")

	child := w.Child(w.High(), wire.Round{Step: 10})
	require.True(t, w.votes(w.High(), child, nil))
	require.True(t, w.signs(above([]safety.Block{b, child}, unapplied(b, false)), 9))
}
