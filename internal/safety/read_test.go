package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var query = &wire.Query{Nonce: wire.ID{1}}

func unapplied(b safety.Block, touches bool) safety.Unapplied {
	return safety.Unapplied{Block: b, Touches: func(*wire.Query) bool { return touches }}
}

func (w *world) signs(question safety.Question, blocks ...safety.Unapplied) bool {
	state := safety.State{Applied: wire.BlockName{Hash: w.ID}, Unapplied: blocks}
	_, err := w.SignReads(state, []safety.Question{question}, []wire.Answer{{Query: query.Hash()}})
	return err == nil
}

func TestAReadSignsTheAnswerToItsOwnQuestion(t *testing.T) {
	w := fresh(t)
	questions, answer := []safety.Question{w.Ask(query)}, wire.Answer{Query: query.Hash()}
	signed, err := w.SignReads(safety.State{}, questions, []wire.Answer{answer})
	require.NoError(t, err)
	vote := &wire.ReadVote{Cohort: w.ID, Answers: merkle.New([]wire.Hash{answer.Hash()}).Root(), Count: 1}
	require.True(t, w.signed(w.Trust.Digest(lineage.PurposeRead, vote), signed.Signature))

	_, err = w.SignReads(safety.State{}, questions, []wire.Answer{{}})
	require.Error(t, err)
	_, err = w.SignReads(safety.State{}, questions, []wire.Answer{answer, {}})
	require.Error(t, err)
}

func TestNoReadIsSignedPastACertifiedWrite(t *testing.T) {
	w := fresh(t)
	b, early := w.Child(nil, wire.Round{Step: 1}), w.Ask(query)
	w.raise(w.Certify(b, nil))
	require.False(t, w.signs(w.Ask(query), unapplied(b, true)))
	require.True(t, w.signs(w.Ask(query), unapplied(b, false)))
	require.True(t, w.signs(early, unapplied(b, true)), "the read began first")
}

func TestNoReadIsSignedPastTheEndOfTheEpoch(t *testing.T) {
	w := fresh(t)
	b := edited(w.Child(nil, wire.Round{Step: 1}), func(b *wire.Block) { b.Next = []wire.Cohort{{}} })
	w.raise(w.Certify(b, nil))
	require.False(t, w.signs(w.Ask(query), unapplied(b, false)))
}

func TestAReadAccountsForEveryCertifiedBlock(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(2)
	first, second := unapplied(w.Child(nil, wire.Round{Step: 1}), false), unapplied(w.Child(certs[1], wire.Round{Step: 2}), false)
	w.raise(certs[2])
	require.False(t, w.signs(w.Ask(query), first))
	require.False(t, w.signs(w.Ask(query), second))
	require.True(t, w.signs(w.Ask(query), first, second))
}

func TestAReadThatCameDuringARestartIsJudgedByWhatThatTaught(t *testing.T) {
	w := restarted(t, wire.Safety{})
	b, early := w.Child(nil, wire.Round{Step: 1}), w.Ask(query)
	w.recover(w.Certify(b, nil))
	require.False(t, w.signs(early, unapplied(b, true)))
}
