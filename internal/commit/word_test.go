package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// makeBusy has a key's coordinator see so many transactions on it that it goes last for the next seconds.
func (w *world) makeBusy(name wire.Name) {
	gate := w.arcAt(name.Position(w.Grant.Card.App)).gate
	for range 1000 {
		gate.traffic.count(appKey{w.Grant.Card.App, name}, useAdd, w.now)
	}
}

func hasWord(entry wire.Entry) bool { return len(entry.Signed.Words) > 0 }

func TestABusyKeysArcGetsAWordAndItsClientEveryCertificate(t *testing.T) {
	w := worldOf(t, 1, 2)
	x, y, busy := w.NameIn(w.arcs[0].Arc.Arc, 0), w.NameIn(w.arcs[1].Arc.Arc, 0), w.NameIn(w.arcs[2].Arc.Arc, 0)
	w.makeBusy(busy)
	outcome := w.await(w.newDriver(), txntest.ID(1), 5*time.Second, add(x, -1), add(y, -1), add(busy, 2))
	require.Equal(t, Committed, outcome.Code)
	require.Len(t, outcome.Proofs, 3)
	require.Equal(t, wire.VerdictCommitted, resultOf(&outcome.Proofs[2]).Verdict)
	last := w.arcs[2].seen[len(w.arcs[2].seen)-1]
	require.True(t, hasWord(last))
	require.Empty(t, last.Evidence)
	w.pass(time.Second)
	require.Zero(t, w.intents())
}

func TestNoWordIsGivenForAnArcWhoseOpDoesNotSuit(t *testing.T) {
	w := worldOf(t, 1, 2)
	x, y, busy := w.NameIn(w.arcs[0].Arc.Arc, 0), w.NameIn(w.arcs[1].Arc.Arc, 0), w.NameIn(w.arcs[2].Arc.Arc, 0)
	d := w.newDriver()
	require.Equal(t, Committed, w.await(d, txntest.ID(1), 5*time.Second, wire.Op{Kind: wire.OpPut, Name: y, Value: []byte("no counter")}).Code)
	w.makeBusy(busy)
	require.Equal(t, Invalid, w.await(d, txntest.ID(2), 5*time.Second, add(x, -1), add(y, -1), add(busy, 2)).Code)
	require.Zero(t, w.await(d, txntest.ID(3), 5*time.Second, get(busy)).Results[0].Number)
}

func TestABusyArcThatIsBehindGetsCertificates(t *testing.T) {
	w, x, busy := standstill(t)
	w.makeBusy(busy)
	require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{2}, 5*time.Second, add(x, -1), add(busy, 1)).Code)
	require.True(t, slices.ContainsFunc(w.arcs[1].seen, hasWord))
	require.NotEmpty(t, w.arcs[1].seen[len(w.arcs[1].seen)-1].Evidence)
}

func TestAGateTakesAShortcutOnlyWhereNoWordWillCome(t *testing.T) {
	w := newWorld(t, 1)
	first, last := w.arcs[0], w.arcs[1]
	x, busy := w.NameIn(first.Arc.Arc, 0), w.NameIn(last.Arc.Arc, 0)
	w.makeBusy(busy)
	released := func(id int, locks []wire.ID) int {
		vote := w.Vote(wire.Txn{App: w.Grant.Card.App, ID: txntest.ID(id), Deadline: first.Time.Add(minLife), Ops: []wire.Op{add(x, -1), add(busy, 1)}, Hashlocks: locks})
		require.Empty(t, last.gate.Sort(host.Sender{Grant: &w.Grant}, last.Arc.Arc, &wire.Submit{Entries: []wire.Entry{vote}}).Entries)
		return len(last.gate.Take(last.Arc.Arc, &wire.Shortcut{Votes: new(txn.Evidence(&first.Commit(vote)[0]))}))
	}
	require.Equal(t, 0, released(1, make([]wire.ID, 3)))
	require.Equal(t, 1, released(2, nil))
}

// A vote that came sooner could be relayed past the gate, and take an intent.
func TestAClientThatKnowsABusyKeySendsItsArcOnlyTheWord(t *testing.T) {
	w := newWorld(t, 1)
	x, busy, d := w.NameIn(w.arcs[0].Arc.Arc, 0), w.NameIn(w.arcs[1].Arc.Arc, 0), w.newDriver()
	w.makeBusy(busy)
	require.Equal(t, Committed, w.await(d, txntest.ID(1), 5*time.Second, add(x, -1), add(busy, 1)).Code)
	require.NotNil(t, w.sentBack)
	w.sentBack = nil
	require.Equal(t, Committed, w.await(d, txntest.ID(2), 5*time.Second, add(x, -1), add(busy, 1)).Code)
	require.Nil(t, w.sentBack)
	require.True(t, hasWord(w.arcs[1].seen[len(w.arcs[1].seen)-1]))
}

func TestWordsAloneKeepAKeyBusyAndAResendOffIt(t *testing.T) {
	w := newWorld(t, 1)
	last, from := w.arcs[1], host.Sender{Grant: &w.Grant}
	x, busy := w.NameIn(w.arcs[0].Arc.Arc, 0), w.NameIn(last.Arc.Arc, 0)
	request := func(id int) wire.Txn {
		return wire.Txn{App: w.Grant.Card.App, ID: txntest.ID(id), Ops: []wire.Op{add(x, -1), add(busy, 1)}, Hashlocks: make([]wire.ID, 3)}
	}
	passes := func(signed wire.Signed, insists bool) bool {
		return len(last.gate.Sort(from, last.Arc.Arc, &wire.Submit{Insists: insists, Entries: []wire.Entry{{Step: wire.StepVote, Signed: signed}}}).Entries) > 0
	}
	for id := range 100 {
		word := w.Vote(request(id)).Signed
		word.Words = []wire.Word{{Body: word.Bodies[0]}}
		require.True(t, passes(word, false))
	}
	plain := w.Vote(request(100)).Signed
	for range 2 {
		w.sentBack = nil
		require.False(t, passes(plain, false))
		require.True(t, w.sentBack.Requests[0].Crowded)
	}
	require.True(t, passes(plain, true))
}

// tappedPost shows a test each entry, and loses those that the tap refuses.
type tappedPost struct {
	worldPost
	tap func(wire.Entry) bool
}

func (p tappedPost) submit(at ring.Position, entry wire.Entry, insists bool, done func(courier.Delivery)) errand {
	if !p.tap(entry) {
		return p.begin(at, done, func(*trip, *worldArc) {})
	}
	return p.worldPost.submit(at, entry, insists, done)
}

func (w *world) tappedDriver(tap func(wire.Entry) bool) *Driver {
	return newDriver(w, tappedPost{w.newPost(true), tap}, w.Trust, w.Signer, &w.Grant)
}

// cutAfter gives a driver, and stops an arc as soon as that sends an entry which is picked.
func (w *world) cutAfter(a *worldArc, picks func(wire.Entry) bool) *Driver {
	return w.tappedDriver(func(entry wire.Entry) bool {
		a.out = picks(entry) || a.out
		return true
	})
}

func isVote(entry wire.Entry) bool { return entry.Step == wire.StepVote }

func TestATransferToAnArcThatHasJustGoneOutFreesItsOtherKey(t *testing.T) {
	for _, limit := range []time.Duration{time.Second, timeout} {
		w, _, x, y := bank(t)
		d := w.cutAfter(w.arcs[1], isVote)
		outcome := w.await(d, wire.ID{2}, limit, transfer(x, y, 30)...)
		require.Equal(t, map[bool]Code{true: Unavailable, false: Unknown}[limit == timeout], outcome.Code)
		require.Equal(t, w.arcs[1].Arc.Arc, outcome.Progress.Arc)
		w.pass(time.Second)
		require.Zero(t, w.intents())
		require.EqualValues(t, 1000, w.balance(x))
		require.Empty(t, w.arcs[0].finisher.jobs, "it would go on asking the silent arc")
	}
}

// The silent arc has voted, and its client was not told.
func TestATransferThatWasTakenBackIsDroppedWhereItHadAYes(t *testing.T) {
	w, _, x, y := bank(t)
	far := w.arcs[1]
	d := w.cutAfter(far, func(entry wire.Entry) bool {
		if isVote(entry) && !far.out {
			far.finisher.Committed([]wire.Result{far.Commit(entry)[0].Results[0].Result})
		}
		return isVote(entry)
	})
	before := w.balance(y)
	require.Equal(t, Unavailable, w.await(d, wire.ID{2}, timeout, transfer(x, y, 30)...).Code)
	require.Equal(t, 1, w.intents())
	far.out = false
	w.pass(3 * time.Second)
	require.Zero(t, w.intents())
	require.Equal(t, []int64{1000, before}, []int64{w.balance(x), w.balance(y)})
}

// The arc that has said yes goes out, and the other's yes comes after the client has given up on it.
func TestASlowArcsYesIsTakenBackThoughTheOtherArcIsOut(t *testing.T) {
	w, _, x, y := bank(t)
	slow, gone := w.arcs[0], w.arcs[1]
	var vote wire.Entry
	d := w.cutAfter(slow, func(entry wire.Entry) bool {
		if isVote(entry) {
			vote = entry
		} else if hasWord(entry) && !gone.out {
			gone.out, slow.out = true, false
			slow.Commit(vote)
		}
		return isVote(entry) && !gone.out
	})
	require.NotEqual(t, Committed, w.await(d, wire.ID{2}, timeout, transfer(x, y, 30)...).Code)
	w.pass(time.Second)
	require.EqualValues(t, 1000, w.balance(x))
}

func TestACallThatTimesOutTakesBackVotesThatAreStillQueued(t *testing.T) {
	w, d, x, y := bank(t)
	for _, a := range w.arcs {
		a.alarm.Close()
	}
	d.health.heard[w.arcs[0].Arc.Arc], d.health.heard[w.arcs[1].Arc.Arc] = w.now, w.now
	require.Equal(t, Unknown, w.await(d, wire.ID{2}, 200*time.Millisecond, transfer(x, y, 30)...).Code)
	w.pass(100 * time.Millisecond)
	for _, a := range w.arcs {
		w.propose(a)
	}
	require.Zero(t, w.intents())
	require.Equal(t, 2, w.verdicts[wire.VerdictRetry])
}

func TestACallThatTimesOutAfterItsWordStillResolves(t *testing.T) {
	w, _, x, busy := bank(t)
	w.makeBusy(busy)
	d := w.cutAfter(w.arcs[1], func(entry wire.Entry) bool { return isVote(entry) && hasWord(entry) })
	w.arcs[0].finisher.Stop()
	require.Equal(t, Unknown, w.await(d, wire.ID{2}, time.Second, transfer(x, busy, 30)...).Code)
	require.Equal(t, 1, w.intents())
	w.arcs[1].out = false
	w.pass(time.Second)
	require.EqualValues(t, 970, w.balance(x))
}

func TestNoWordRestsOnASignOfLifeFromBeforeALongWait(t *testing.T) {
	w, d, x, busy := bank(t)
	w.makeBusy(busy)
	w.arcs[0].out = true
	d.Run(wire.ID{2}, nil, transfer(x, busy, 30), timeout, func(Outcome) {})
	w.pass(time.Second)
	w.arcs[0].out, w.arcs[1].out = false, true
	w.pass(2 * timeout)
	require.Zero(t, w.intents())
}

func TestATransferThatIsTakenBackTooLateCommitsWithItsResults(t *testing.T) {
	w, _, x, y := bank(t)
	near, far := w.arcs[0], w.arcs[1]
	healed := false
	d := w.cutAfter(far, func(entry wire.Entry) bool {
		if t := entry.Signed.Txns[0]; hasWord(entry) && entry.Step == wire.StepProbe { // a finisher gets there first
			near.Commit(txn.Unsigned(wire.StepProbe, t, txn.Evidence(&far.Commit(txn.Unsigned(wire.StepProbe, t))[0])))
			far.out, healed = false, true
		}
		return isVote(entry) && !healed
	})
	outcome := w.await(d, wire.ID{2}, timeout, append(transfer(x, y, 30), get(x))...)
	require.Equal(t, Committed, outcome.Code)
	require.EqualValues(t, 1, outcome.Txn.Attempt)
	require.EqualValues(t, 970, outcome.Results[2].Number)
	w.pass(time.Second)
	require.Zero(t, w.intents())
}

// The first answer ends the retraction while the other arc's is on its way, which is a yes without results too.
func TestATransferThatBothArcsHoldFirmCommitsWithAllItsResults(t *testing.T) {
	w, _, x, y := bank(t)
	near, far := w.arcs[0], w.arcs[1]
	before, healed := w.balance(y), false
	var vote wire.Entry
	d := w.cutAfter(far, func(entry wire.Entry) bool {
		if t := entry.Signed.Txns[0]; isVote(entry) {
			vote = entry
		} else if hasWord(entry) && !healed { // finishers get there first
			firm := near.Commit(txn.Unsigned(wire.StepProbe, t, txn.Evidence(&far.Commit(vote)[0])))
			far.Commit(txn.Unsigned(wire.StepProbe, t, txn.Evidence(&firm[0])))
			far.out, healed = false, true
		}
		return isVote(entry) && !healed
	})
	outcome := w.await(d, wire.ID{2}, timeout, append(transfer(x, y, 30), get(x), get(y))...)
	require.Equal(t, Committed, outcome.Code)
	require.EqualValues(t, 1, outcome.Txn.Attempt)
	require.Equal(t, []int64{970, before + 30}, []int64{outcome.Results[2].Number, outcome.Results[3].Number})
}

func TestNoWordIsGivenToABusyArcThatHasJustGoneOut(t *testing.T) {
	w, d, x, busy := bank(t)
	w.makeBusy(busy)
	require.Equal(t, Committed, w.await(d, wire.ID{2}, timeout, transfer(x, busy, 30)...).Code)
	w.pass(2 * justNow)
	w.arcs[1].out = true
	require.Equal(t, Unavailable, w.await(d, wire.ID{3}, timeout, transfer(x, busy, 30)...).Code)
	require.Zero(t, w.intents())
	require.EqualValues(t, 970, w.balance(x))
}

func TestABusyClientStopsGivingWordsOnceOneIsOverdue(t *testing.T) {
	w, d, x, busy := bank(t)
	w.makeBusy(busy)
	const gap = 10 * time.Millisecond
	for i := range 400 {
		w.arcs[1].out = i >= 200
		d.Run(txntest.ID(100+i), nil, transfer(x, busy, 1), timeout, func(Outcome) {})
		w.pass(gap)
	}
	w.pass(2 * timeout)
	require.Less(t, time.Duration(w.intents())*gap, 300*time.Millisecond, "a vote takes about 150 ms here")
}

func TestFinishersCommitATransferWhoseClientDiedWithEveryYes(t *testing.T) {
	w := worldOf(t, 1, 2)
	var ops []wire.Op
	for _, a := range w.arcs[:3] {
		ops = append(ops, add(w.NameIn(a.Arc.Arc, 0), 1))
	}
	d := w.tappedDriver(func(entry wire.Entry) bool { return entry.Step != wire.StepResolve })
	require.Equal(t, Committed, w.await(d, wire.ID{2}, timeout, ops...).Code)
	require.Equal(t, 3, w.intents())
	w.pass(4 * time.Second)
	require.Zero(t, w.intents())
	require.Positive(t, w.verdicts[wire.VerdictFirm])
	for _, op := range ops {
		require.EqualValues(t, 1, w.balance(op.Name))
	}
}
