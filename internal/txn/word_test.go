package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// word is a vote with its signer's word for the arc.
func (a testArc) word(t wire.Txn) wire.Entry {
	return wire.Entry{Step: wire.StepVote, Signed: txn.Vouch(a.Trust, a.Signer, &a.Grant, t, a.Context.Arc)}
}

func (a testArc) verdictOn(entry wire.Entry) wire.Verdict {
	return resultOf(a.Commit(entry)[0]).Verdict
}

func TestAWordLeavesWhatACertificateWould(t *testing.T) {
	for name, ops := range map[string]func(x, y wire.Name) []wire.Op{
		"a transfer":     func(x, y wire.Name) []wire.Op { return []wire.Op{add(x, -1), add(y, 1), get(y)} },
		"a failed bound": func(x, y wire.Name) []wire.Op { return []wire.Op{add(x, 1), take(y, 1)} },
	} {
		var receipts [2][]wire.Receipt
		for i := range receipts {
			a, b, x, y := twoArcs(t)
			request := a.request(ops(x, y)...)
			yes, last := a.expect(wire.VerdictYes, request), b.word(request)
			if i == 1 {
				last = b.Vote(request)
				last.Evidence = []wire.Receipt{txn.Evidence(&yes)}
			}
			receipts[i] = b.Commit(last, last)
			a.resolve(request, receipts[i][0])
			receipts[i] = append(receipts[i], a.vote(a.request(get(x))))
		}
		require.Equal(t, receipts[1], receipts[0], name)
	}
}

func TestAWordCoversNothingInTheArcThatItNames(t *testing.T) {
	a, b, x, _ := twoArcs(t)
	quarters := b.Context.Arc.Halves()
	y, z := b.NameIn(quarters[0], 0), b.NameIn(quarters[1], 0)
	together, apart := a.request(add(x, -1), add(y, 1)), a.request(add(x, -2), add(y, 1), add(z, 1))
	words := []wire.Entry{b.word(together), b.word(apart)}
	require.Equal(t, wire.VerdictYes, a.verdictOn(words[0]), "it is not for this arc")

	half := testArc{b.Split()[0], a.requests}
	require.Equal(t, wire.VerdictCommitted, half.verdictOn(words[0]), "this half has all the keys that the whole had")
	require.Equal(t, wire.VerdictYes, half.verdictOn(words[1]), "the other half has not voted")
	txn.Intents(half.State, half.Context.Arc, nil, func(_ wire.Hash, request func() wire.Signed) bool {
		require.NoError(t, a.Admit(wire.Entry{Step: wire.StepVote, Signed: request()}), "a finisher can use what was stored")
		return true
	})
}

func TestOnlyTheSignerGivesAWord(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request, other := a.request(add(x, -1), add(y, 1)), a.request(add(x, -2), add(y, 2))
	word := b.word(request)
	require.NoError(t, b.Admit(word))

	added, moved, grafted, stripped := b.Vote(request), word, b.word(other), word
	added.Signed.Last, moved.Signed.Last, stripped.Signed.Last = word.Signed.Last, &wire.Arc{Arc: a.Context.Arc}, nil
	grafted.Signed.Signature = word.Signed.Signature
	probe := txn.Unsigned(wire.StepProbe, request)
	resolution := txn.Unsigned(wire.StepResolve, request, txn.Evidence(new(a.vote(request))))
	require.NoError(t, b.Admit(resolution))
	probe.Signed.Last, resolution.Signed.Last = word.Signed.Last, word.Signed.Last
	for _, forged := range []wire.Entry{added, moved, grafted, stripped, probe, resolution} {
		require.Error(t, b.Admit(forged))
	}
}

func TestAWordDoesNotCountWhereThePartsMustBalance(t *testing.T) {
	a, b, x, y := twoArcs(t)
	payer, payee := a.member(1), a.member(2)
	post := a.request(wire.Op{Kind: wire.OpAdd, Name: x, Label: txn.Byline{Author: 1}.Append(nil)}, get(y))
	post.ID, post.Acting = txn.OwnID(&payer.Grant, post.ID), payer.Acting()
	whole := testArc{a.NewArc(ring.Arc{}), a.requests}
	for _, request := range []wire.Txn{a.payment(payer, payee, 1), post} {
		require.NoError(t, whole.Admit(a.signedBy(payer, request)))
		require.Error(t, whole.Admit(wire.Entry{Step: wire.StepVote, Signed: txn.Vouch(a.Trust, payer.signer, &payer.Grant, request, b.Context.Arc)}))
	}
	for name, request := range map[string]wire.Txn{
		"a loan":          a.request(txn.Lend(x.Group, y.Group, 1)...),
		"a pin":           a.pinRequest(1, wire.PinHeld),
		"members' money":  a.request(add(payer.record(txn.RecordFunds), -1), add(payee.record(txn.RecordFunds), 1)),
		"members' rights": a.request(payer.revoke(), put(y, "v")),
		"a read":          a.request(get(x), get(y)),
	} {
		require.NoError(t, whole.Admit(a.Vote(request)), name)
		require.Error(t, whole.Admit(b.word(request)), name)
	}
}

func TestAWordGivesALimitedDeviceNoMoreGroups(t *testing.T) {
	a, b, x, y := twoArcs(t)
	a.asDevice(wire.Device{Groups: []wire.ID{y.Group}})
	require.Error(t, b.Admit(b.word(a.request(add(x, -1), add(y, 1)))))
}

func TestAWordExcusesNoDeadlineAndOutweighsNoNo(t *testing.T) {
	a, b, x, y := twoArcs(t)
	far := a.request(add(x, -1), add(y, 1))
	far.Deadline = far.Deadline.Add(time.Hour)
	require.Equal(t, wire.VerdictEarly, b.verdictOn(b.word(far)))

	overdrawn := a.request(take(x, 1), add(y, 1))
	entry := b.word(overdrawn)
	entry.Evidence = []wire.Receipt{txn.Evidence(new(a.expect(wire.VerdictCheckFailed, overdrawn)))}
	require.Equal(t, wire.VerdictCheckFailed, b.verdictOn(entry))
}

// A weak key has one signature for every message, so equal signatures do not show that two words are the same.
func TestWordsNeverShareAnEntry(t *testing.T) {
	a, b, x, y := twoArcs(t)
	word := b.word(a.request(add(x, -1), add(y, 1)))
	plain := word
	plain.Signed.Last = nil
	require.Len(t, txn.Pack(txn.Pack(txn.Pack(nil, &plain), &word), &plain), 3)
}
