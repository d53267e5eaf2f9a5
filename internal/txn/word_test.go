package txn_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (a testArc) verdictOn(entry wire.Entry) wire.Verdict {
	return resultOf(a.Commit(entry)[0]).Verdict
}

// locked is an attempt that its signer may decide.
type locked struct {
	wire.Txn
	secrets []wire.ID
}

func lock(t wire.Txn) locked {
	l := locked{Txn: t}
	for i := range 1 + len(txn.Positions(&t)) {
		l.secrets = append(l.secrets, txntest.ID(1000*int(t.Born%1000)+i))
	}
	l.Hashlocks = txn.Hashlocks(l.secrets)
	return l
}

func (l locked) showing(entry wire.Entry, secrets ...wire.ID) wire.Entry {
	entry.Signed.Words = []wire.Word{{Body: l.Hash(), Secrets: secrets}}
	return entry
}

// outside has the secrets of the positions outside an arc.
func (l locked) outside(a testArc) (secrets []wire.ID) {
	for i, at := range txn.Positions(&l.Txn) {
		if !a.Context.Arc.Contains(at) {
			secrets = append(secrets, l.secrets[1+i])
		}
	}
	return secrets
}

func (l locked) lastVote(a testArc) wire.Entry { return l.showing(a.Vote(l.Txn), l.outside(a)...) }

func (l locked) resolution() wire.Entry {
	return l.showing(txn.Unsigned(wire.StepResolve, l.Txn), l.secrets[1:]...)
}

func (l locked) retraction() wire.Entry {
	return l.showing(txn.Unsigned(wire.StepProbe, l.Txn), l.secrets[0])
}

func TestAWordLeavesWhatACertificateWould(t *testing.T) {
	for name, ops := range map[string]func(x, y wire.Name) []wire.Op{
		"a transfer":     func(x, y wire.Name) []wire.Op { return []wire.Op{add(x, -1), add(y, 1), get(y)} },
		"a failed bound": func(x, y wire.Name) []wire.Op { return []wire.Op{add(x, 1), take(y, 1)} },
	} {
		var found [2][]any
		for i := range found {
			a, b, x, y := twoArcs(t)
			l := lock(a.request(ops(x, y)...))
			if i == 1 {
				l.Hashlocks = nil
			}
			yes, last := a.expect(wire.VerdictYes, l.Txn), l.lastVote(b)
			if i == 1 {
				last.Evidence = []wire.Receipt{txn.Evidence(&yes)}
			}
			receipts := b.Commit(last, last)
			if i == 0 && resultOf(receipts[0]).Verdict.Yes() {
				a.Commit(l.resolution())
			} else {
				a.resolve(l.Txn, receipts[0])
			}
			for _, receipt := range receipts {
				found[i] = append(found[i], resultOf(receipt).Verdict, resultOf(receipt).Ops)
			}
			found[i] = append(found[i], a.read(get(x)), b.read(get(y)))
		}
		require.Equal(t, found[1], found[0], name)
	}
}

func TestAWordCoversOnlyThePositionsWhoseSecretsItHas(t *testing.T) {
	a, b, x, _ := twoArcs(t)
	quarters := b.Context.Arc.Halves()
	y, z := b.NameIn(quarters[0], 0), b.NameIn(quarters[1], 0)
	together, apart := lock(a.request(add(x, -1), add(y, 1))), lock(a.request(add(x, -2), add(y, 1), add(z, 1)))
	words := []wire.Entry{together.lastVote(b), apart.lastVote(b)}
	require.Equal(t, wire.VerdictYes, a.verdictOn(words[0]), "it is not for this arc")

	half := testArc{b.Split()[0], a.requests}
	require.Equal(t, wire.VerdictCommitted, half.verdictOn(words[0]), "this half has all the keys that the whole had")
	require.Equal(t, wire.VerdictYes, half.verdictOn(words[1]), "the other half has not voted")
	txn.Intents(half.State, half.Context.Arc, nil, func(_ wire.Hash, request func() wire.Signed) bool {
		require.NoError(t, a.Admit(wire.Entry{Step: wire.StepVote, Signed: request()}), "a finisher can use what was stored")
		return true
	})
}

func TestOnlyTheSignerGivesAWordOrTakesAYesBack(t *testing.T) {
	a, b, x, y := twoArcs(t)
	l, other := lock(a.request(add(x, -1), add(y, 1))), lock(a.request(add(x, -2), add(y, 2)))
	guesses := slices.Concat(other.secrets, l.Hashlocks, []wire.ID{{}})
	require.Equal(t, wire.VerdictYes, b.verdictOn(l.showing(b.Vote(l.Txn), guesses...)))
	require.Equal(t, wire.VerdictYes, b.verdictOn(l.showing(txn.Unsigned(wire.StepProbe, l.Txn), slices.Concat(guesses, l.secrets[1:])...)))
	require.Error(t, b.Admit(l.showing(txn.Unsigned(wire.StepResolve, l.Txn), guesses...)))

	relocked := b.Vote(l.Txn)
	relocked.Signed.Txns[0].Hashlocks = other.Hashlocks
	require.Error(t, b.Admit(relocked), "the signature covers the locks")
	l.Hashlocks = l.Hashlocks[1:]
	require.Error(t, b.Admit(b.Vote(l.Txn)), "a lock is missing")
}

func TestAWordDoesNotCountWhereThePartsMustBalance(t *testing.T) {
	a, _, x, y := twoArcs(t)
	payer, payee := a.member(1), a.member(2)
	post := a.request(wire.Op{Kind: wire.OpAdd, Name: x, Label: txn.Byline{Author: 1}.Append(nil)}, get(y))
	post.ID, post.Acting = txn.OwnID(&payer.Grant, post.ID), payer.Acting()
	whole := testArc{a.NewArc(ring.Arc{}), a.requests}
	for _, request := range []wire.Txn{a.payment(payer, payee, 1), post} {
		require.NoError(t, whole.Admit(a.signedBy(payer, request)))
		require.Error(t, whole.Admit(a.signedBy(payer, lock(request).Txn)))
	}
	for name, request := range map[string]wire.Txn{
		"a loan":          a.request(txn.Lend(x.Group, y.Group, 1)...),
		"a pin":           a.pinRequest(1, wire.PinHeld),
		"members' money":  a.request(add(payer.record(txn.RecordFunds), -1), add(payee.record(txn.RecordFunds), 1)),
		"members' rights": a.request(payer.revoke(), put(y, "v")),
	} {
		require.NoError(t, whole.Admit(a.Vote(request)), name)
		require.Error(t, whole.Admit(a.Vote(lock(request).Txn)), name)
	}
}

func TestAWordGivesALimitedDeviceNoMoreGroups(t *testing.T) {
	a, b, x, y := twoArcs(t)
	a.asDevice(wire.Device{Groups: []wire.ID{y.Group}})
	require.Error(t, b.Admit(lock(a.request(add(x, -1), add(y, 1))).lastVote(b)))
}

func TestAWordExcusesNoDeadlineAndOutweighsNoNo(t *testing.T) {
	a, b, x, y := twoArcs(t)
	far := a.request(add(x, -1), add(y, 1))
	far.Deadline = far.Deadline.Add(time.Hour)
	require.Equal(t, wire.VerdictEarly, b.verdictOn(lock(far).lastVote(b)))

	overdrawn := lock(a.request(take(x, 1), add(y, 1)))
	entry := overdrawn.lastVote(b)
	entry.Evidence = []wire.Receipt{txn.Evidence(new(a.expect(wire.VerdictCheckFailed, overdrawn.Txn)))}
	require.Equal(t, wire.VerdictCheckFailed, b.verdictOn(entry))
}

// A coordinator runs each transaction alone, and its voters run them packed.
func TestAWordCountsOnlyForItsOwnAttemptInASharedEntry(t *testing.T) {
	a, b, x, y := twoArcs(t)
	first, twin := lock(a.request(add(x, -1), add(y, 1))), a.request(add(x, -2), add(y, 2))
	twin.Hashlocks = first.Hashlocks
	entry := first.showing(wire.Entry{Step: wire.StepVote, Signed: txn.Sign(a.Trust, a.Signer, &a.Grant, first.Txn, twin)}, first.outside(b)...)
	require.Empty(t, txn.Only(&entry, 1).Signed.Words)
	packed := txn.Pack(txn.Pack(nil, new(txn.Only(&entry, 0))), new(txn.Only(&entry, 1)))
	require.Len(t, packed, 1)
	receipts := b.Commit(packed...)
	require.Equal(t, wire.VerdictCommitted, resultOf(receipts[0]).Verdict)
	require.Equal(t, wire.VerdictYes, resultOf(receipts[1]).Verdict)
	txn.Intents(b.State, b.Context.Arc, nil, func(_ wire.Hash, request func() wire.Signed) bool {
		require.Empty(t, request().Words, "the coordinator would have stored none")
		return true
	})
}

func TestAProvisionalYesCommitsNothingElsewhereAndCanBeTakenBack(t *testing.T) {
	a, b, x, y := twoArcs(t)
	l := lock(a.request(add(x, -1), add(y, 1)))
	yes := a.expect(wire.VerdictYes, l.Txn)
	b.expect(wire.VerdictYes, l.Txn, yes)
	require.Error(t, b.Admit(txn.Unsigned(wire.StepResolve, l.Txn, txn.Evidence(&yes))))

	no := a.Commit(l.retraction())[0]
	require.True(t, txn.TakenBack(resultOf(no)))
	require.Zero(t, a.read(get(x)).Version)
	a.expect(wire.VerdictRetry, l.Txn)
	b.resolve(l.Txn, no)
	require.Zero(t, b.read(get(y)).Version)
}

func TestAYesIsFirmOnceEveryOtherArcHasAnswered(t *testing.T) {
	a, b, x, y := twoArcs(t)
	l := lock(a.request(add(x, -1), add(y, 1)))
	own := a.expect(wire.VerdictYes, l.Txn)
	a.expect(wire.VerdictYes, l.Txn, own)
	unvoted := b.Commit(txn.Unsigned(wire.StepProbe, l.Txn))[0]
	firm := a.expect(wire.VerdictFirm, l.Txn, unvoted)
	require.Equal(t, wire.VerdictFirm, a.verdictOn(l.retraction()))
	for _, half := range a.Split() {
		if half.Arc.Contains(x.Position(l.App)) {
			a.Arc = half
		}
	}
	require.Equal(t, wire.VerdictFirm, a.verdictOn(l.retraction()))

	a.resolve(l.Txn, b.expect(wire.VerdictCommitted, l.Txn, firm))
	require.EqualValues(t, -1, a.read(get(x)).Number)
	require.Equal(t, wire.VerdictCommitted, a.verdictOn(l.retraction()))
}

// Voters would refuse the block of a coordinator that kept only the first.
func TestAProvisionalYesHidesNoFirmOneInTheSameEvidence(t *testing.T) {
	a, b, x, y := twoArcs(t)
	l := lock(a.request(add(x, -1), add(y, 1)))
	yes := a.expect(wire.VerdictYes, l.Txn)
	firm := a.expect(wire.VerdictFirm, l.Txn, b.expect(wire.VerdictYes, l.Txn))
	entry := txn.Unsigned(wire.StepResolve, l.Txn, txn.Evidence(&yes), txn.Evidence(&firm))
	require.NoError(t, b.Admit(txn.Only(&entry, 0)))
}

func TestAGetSeesPastAProvisionalYesOnlyOnTheSignersWord(t *testing.T) {
	a, b, x, y := twoArcs(t)
	l := lock(a.request(add(x, -1), add(y, 1)))
	yes := a.expect(wire.VerdictYes, l.Txn)
	b.expect(wire.VerdictYes, l.Txn)
	seesPast := func(resolution wire.Entry) bool {
		require.NoError(t, a.Admit(resolution))
		view := txn.View{State: a.State, At: a.Context, Find: func(wire.Hash) (txn.Resolution, bool) {
			return txn.Resolution{Entry: &resolution, Txn: &l.Txn}, true
		}}
		_, ok := view.Answer(a.query(get(x)))
		return ok
	}
	require.False(t, seesPast(txn.Unsigned(wire.StepResolve, l.Txn, txn.Evidence(new(b.expect(wire.VerdictFirm, l.Txn, yes))))))
	require.True(t, seesPast(l.resolution()))
}
