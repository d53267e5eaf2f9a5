package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const timeout = 5 * time.Second

// bank is a world where x, in the first arc, has 1000, and y lies in the second.
func bank(t *testing.T) (w *world, d *Driver, x, y wire.Name) {
	w = newWorld(t, 1)
	d, x, y = w.newDriver(), w.NameIn(w.arcs[0].Context.Arc, 0), w.NameIn(w.arcs[1].Context.Arc, 0)
	require.Equal(t, Committed, w.await(d, wire.ID{1}, timeout, add(x, 1000), add(y, 0)).Code)
	w.pass(time.Second)
	return w, d, x, y
}

func (w *world) balance(name wire.Name) int64 {
	answer, ok := txn.Answer(w.State, ring.Arc{}, &wire.Query{App: w.Grant.Card.App, Ops: []wire.Op{get(name)}})
	require.True(w.T, ok, "the key is locked")
	return answer.Ops[0].Number
}

// assumeLife spares a driver the probes that follow a rest.
func (w *world) assumeLife(d *Driver) {
	for _, a := range w.arcs {
		d.health.heard[a.Context.Arc] = w.now
	}
}

// abandon leaves an intent in the first arc that the second has never heard of.
func (w *world) abandon(d *Driver, ops []wire.Op) {
	w.arcs[1].out = true
	cancel := d.Run(wire.ID{2}, nil, ops, timeout, func(Outcome) { w.T.Errorf("a cancelled run ended") })
	w.pass(300 * time.Millisecond)
	cancel()
	w.arcs[1].out = false
	require.Equal(w.T, 1, w.intents())
}

func TestAnArcFinishesWhatItsClientLeft(t *testing.T) {
	w, d, x, y := bank(t)
	w.abandon(d, transfer(x, y, 30))
	w.pass(2 * time.Second)
	require.EqualValues(t, 970, w.balance(x))
	require.EqualValues(t, 30, w.balance(y))
}

func TestTheWaitForSlowClientsPassesWithThem(t *testing.T) {
	for name, idle := range map[string]bool{"idle": true, "quiet": false} {
		t.Run(name, func(t *testing.T) {
			w, d, x, y := bank(t)
			f := w.arcs[0].finisher
			report := func(count int, step wire.Step, verdict wire.Verdict) {
				for i := range count {
					f.Committed([]wire.Result{{Ticket: wire.Ticket{Body: wire.Hash{byte(i)}, Step: step}, Verdict: verdict}})
				}
			}
			resolveIn := func(count int, took time.Duration) {
				report(count, wire.StepVote, wire.VerdictYes)
				w.pass(took)
				report(count, wire.StepResolve, wire.VerdictDone)
			}
			resolveIn(200, 1400*time.Millisecond)
			require.Greater(t, f.wait(), 4*time.Second)
			for range 5 {
				if w.pass(2 * time.Second); !idle {
					resolveIn(1, 200*time.Millisecond)
				}
			}
			w.assumeLife(d)
			w.abandon(d, transfer(x, y, 30))
			w.pass(2 * time.Second)
			require.EqualValues(t, 970, w.balance(x))
		})
	}
}

func TestAnIntentIsFreedAfterItsSignersCardExpires(t *testing.T) {
	w, d, x, y := bank(t)
	device := identity.AdmitDevice(w.Trust.Ring, w.Signer, wire.Device{Key: w.Signer.Key(), Expires: wire.TimeOf(w.Now().Add(time.Second))})
	w.Grant.Device = &device
	w.abandon(d, transfer(x, y, 30))
	w.pass(time.Second)
	for _, a := range w.arcs {
		a.Time = wire.TimeOf(w.Now())
	}
	w.pass(timeout + 2*time.Second)
	require.EqualValues(t, 1000, w.balance(x))
	require.Zero(t, w.balance(y))
	require.Equal(t, Denied, w.await(d, wire.ID{3}, timeout, add(x, 1)).Code)
}

func TestNoIntentIsPlacedWhileAnotherArcIsOut(t *testing.T) {
	w, d, x, y := bank(t)
	w.arcs[1].out = true
	outcome := w.await(d, wire.ID{2}, timeout, add(y, 1))
	require.Equal(t, Unknown, outcome.Code)
	require.Equal(t, w.arcs[1].Context.Arc, outcome.Progress.Arc)
	require.Equal(t, Unavailable, w.await(d, wire.ID{3}, timeout, transfer(x, y, 1)...).Code)
	require.EqualValues(t, 1000, w.balance(x))
	w.arcs[1].out = false
	require.Equal(t, Committed, w.await(d, wire.ID{3}, timeout, transfer(x, y, 1)...).Code)
}

func TestAnIdleClientPlacesNoIntentLateInAnOutage(t *testing.T) {
	w, d, x, y := bank(t)
	require.Equal(t, Committed, w.await(d, wire.ID{2}, timeout, transfer(x, y, 1)...).Code)
	w.pass(time.Second)
	w.arcs[1].out = true
	w.pass(10 * time.Second)
	require.Equal(t, Unavailable, w.await(d, wire.ID{3}, timeout, transfer(x, y, 1)...).Code)
	require.Zero(t, w.intents())
}

// showingPost has a holder of each arc show that arc's last block.
type showingPost struct{ worldPost }

func (p showingPost) ShownTime(at ring.Position) courier.ShownTime {
	return courier.ShownTime{Time: p.arcAt(at).Time, At: p.now}
}

func TestAnOldBlockThatOneHolderShowsSparesNoProbe(t *testing.T) {
	w, d, x, y := bank(t)
	require.Equal(t, Committed, w.await(d, wire.ID{2}, timeout, transfer(x, y, 1)...).Code)
	w.pass(time.Second)
	w.arcs[1].out = true
	w.pass(15 * time.Second)
	call := CallNow(w)
	call.NewID = true
	d = newDriver(w, showingPost{w.newPost(true)}, w.Trust, w.Signer, &w.Grant)
	require.Equal(t, Unavailable, w.awaitAs(d, call, wire.ID{3}, timeout, transfer(x, y, 1)...).Code)
	require.Zero(t, w.intents())
}

// Each payment comes from a client of its own, so only the arcs can know that the keys are busy.
func TestAHotListAndAccountDoNotQueue(t *testing.T) {
	w, _, x, y := bank(t)
	history, committed := w.NameIn(w.arcs[1].Context.Arc, 1), 0
	pay := func(i int) {
		ops := append(transfer(x, y, 1), wire.Op{Kind: wire.OpAppend, Name: history})
		w.newDriver().Run(txntest.ID(i), nil, ops, timeout, func(outcome Outcome) {
			require.Equal(t, Committed, outcome.Code)
			committed++
		})
	}
	for i := range 20 {
		pay(i)
		w.pass(100 * time.Millisecond)
	}
	clear(w.verdicts)
	for i := range 200 {
		pay(20 + i)
		w.pass(5 * time.Millisecond)
		w.balance(history) // it is never locked
	}
	w.pass(timeout)
	require.Equal(t, 220, committed)
	require.Zero(t, w.verdicts[wire.VerdictWait]+w.verdicts[wire.VerdictRetry])
	require.EqualValues(t, 220, w.balance(y))
}

type missetHost struct {
	host.Host
	by time.Duration
}

func (h missetHost) Now() time.Time { return h.Host.Now().Add(h.by) }

// misset steps the wall clock of a driver's host.
func misset(d *Driver, by time.Duration) { d.host = missetHost{d.host, by} }

// fallBehind has the arcs' clocks lose some time, which no client can tell from its own.
func (w *world) fallBehind(by time.Duration) {
	w.pass(by)
	for _, a := range w.arcs {
		a.wrong -= by
	}
}

// fallBehindUnseen is fallBehind for a driver that takes its count of the arcs' time for fresh word, and so does not ask again.
func (w *world) fallBehindUnseen(d *Driver, by time.Duration) {
	w.fallBehind(by)
	for _, r := range d.clock.readings {
		r.time, r.pace.at = r.counted(CallNow(d.host)), CallNow(d.host)
	}
}

func TestAWrongClockCostsOneAttempt(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Minute, 10 * time.Minute} {
		w, d, x, y := bank(t)
		misset(d, min(wrong, 0))
		w.fallBehindUnseen(d, max(wrong, 0))
		w.assumeLife(d)
		outcome := w.await(d, wire.ID{2}, timeout, transfer(x, y, 1)...)
		require.Equal(t, Committed, outcome.Code, wrong)
		require.EqualValues(t, 2, outcome.Txn.Attempt)
	}
}

func TestAClockThatIsFarOutCostsNoAttempt(t *testing.T) {
	for _, wrong := range []time.Duration{-48 * time.Hour, 10 * time.Minute, 48 * time.Hour} {
		w, d, x, y := bank(t)
		misset(d, wrong)
		outcome := w.await(d, wire.ID{2}, timeout, transfer(x, y, 1)...)
		require.Equal(t, Committed, outcome.Code)
		require.EqualValues(t, 1, outcome.Txn.Attempt)
	}
	for _, newID := range []bool{false, true} {
		w, d, x, y := bank(t)
		w.fallBehind(time.Hour) // both of the client's clocks gain
		w.assumeLife(d)
		call := CallNow(w)
		call.NewID = newID
		outcome := w.awaitAs(d, call, wire.ID{2}, timeout, transfer(x, y, 1)...)
		require.Equal(t, Committed, outcome.Code)
		require.EqualValues(t, 1, outcome.Txn.Attempt)
	}
}

// The sender dies as soon as its first attempt is out, and a lying voter keeps that for later.
func TestAnAttemptFromAFastClockCannotOutliveTheMemoryOfItsResend(t *testing.T) {
	for _, ahead := range []time.Duration{2 * time.Minute, 29 * time.Minute, 62 * time.Minute, 48 * time.Hour} {
		w, _, _, _ := bank(t)
		a, fast := w.arcs[0], w.newDriver()
		key := w.NameIn(a.Context.Arc, 1)
		w.pass(3 * time.Hour)
		a.seen = nil
		misset(fast, ahead)
		die := fast.Run(wire.ID{2}, nil, []wire.Op{add(key, 1)}, timeout, func(Outcome) {})
		isVote := func(e wire.Entry) bool { return e.Step == wire.StepVote }
		for !slices.ContainsFunc(a.seen, isVote) {
			w.pass(100 * time.Microsecond)
		}
		die()
		kept := a.seen[slices.IndexFunc(a.seen, isVote)]
		require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{2}, timeout, add(key, 1)).Code)

		w.pass(max(0, time.Duration(kept.Signed.Txns[0].Deadline-wire.TimeOf(w.Now()))*time.Millisecond-time.Second))
		a.Pass(time.Duration(wire.TimeOf(w.Now())-a.Time) * time.Millisecond)
		a.Commit(kept)
		require.EqualValues(t, 1, w.balance(key), ahead)
	}
}

func TestOldVotesAreForgottenAndTheTimersStop(t *testing.T) {
	w, d, x, y := bank(t)
	memos := func() (count int) {
		w.State.Scan(kv.Prefixed([]byte("dr")), func(_, _ []byte) bool { count++; return true })
		return count
	}
	w.pass(txn.Memory)
	require.Equal(t, 2, memos())
	require.Equal(t, Committed, w.await(d, wire.ID{1}, timeout, add(x, 1000), add(y, 0)).Code)
	require.EqualValues(t, 1000, w.balance(x))
	w.pass(3 * txn.Memory)
	require.Zero(t, memos())
	require.Empty(t, w.events)
}

func TestACardThatExpiresBeforeALostReceiptHidesNoWrite(t *testing.T) {
	w, d, x, _ := bank(t)
	device := identity.AdmitDevice(w.Trust.Ring, w.Signer, wire.Device{Key: w.Signer.Key(), Expires: wire.TimeOf(w.Now().Add(300 * time.Millisecond))})
	w.Grant.Device = &device
	var outcome Outcome
	d.Run(wire.ID{2}, nil, []wire.Op{add(x, 1)}, timeout, func(o Outcome) { outcome = o })
	for w.balance(x) == 1000 {
		clear(w.arcs[0].waiting) // the receipt is lost
		w.pass(100 * time.Microsecond)
	}
	w.arcs[0].Time = device.Expires + 1
	w.pass(timeout)
	require.Equal(t, Unknown, outcome.Code)
	require.Contains(t, outcome.Detail, "expired")
	require.EqualValues(t, 1001, w.balance(x))
}

// An arc does not remember that it was full, so the attempt that was early can still apply.
func TestFullIsNotFinalWhileAnEarlyAttemptIsAbroad(t *testing.T) {
	w, d, _, _ := bank(t)
	a := w.arcs[0]
	key, seen := w.NameIn(a.Context.Arc, 1), len(a.seen)
	w.fallBehind(2 * time.Minute)
	a.Full = true
	call := CallNow(w)
	call.NewID = true
	outcome := w.awaitCall(d, call, add(key, 1))
	w.pass(2*time.Minute - timeout)
	a.Time, a.Full = wire.TimeOf(w.Now().Add(a.wrong)), false
	a.Commit(a.seen[seen])
	require.EqualValues(t, 1, w.balance(key))
	require.Equal(t, Unknown, outcome.Code)
}

func TestAClientCanWaitForItsKeysToBeUnlocked(t *testing.T) {
	w, d, x, y := bank(t)
	left := -1
	d.Run(wire.ID{2}, nil, transfer(x, y, 30), timeout, func(Outcome) {
		require.Equal(t, 2, w.intents())
		d.AfterResolving(func() { left = w.intents() })
	})
	w.pass(timeout)
	require.Zero(t, left)
}

func TestAnIdleArcForgetsTheValuesThatAWriteReadOnTime(t *testing.T) {
	w, d, x, _ := bank(t)
	key := wire.Name{Group: x.Group, Key: wire.ID{1}}
	w.pass(5 * time.Hour)
	require.Equal(t, Committed, w.await(d, wire.ID{2}, timeout, wire.Op{Kind: wire.OpPut, Name: key, Value: wire.Blob("v")}, get(key)).Code)
	w.pass(95 * time.Minute)
	votes, _ := txn.SharedVotes(w.State, ring.Arc{}, nil, txn.MaxBatch)
	require.Empty(t, votes)
	w.pass(2 * time.Hour)
	require.Empty(t, w.events)
}

func TestALargeTransactionIsFinishedWhetherOrNotTheOtherArcHasIt(t *testing.T) {
	for _, has := range []bool{false, true} {
		w, d, x, y := bank(t)
		for _, a := range w.arcs {
			a.finisher.post.(worldPost).known.Add(a.Cohort) // a peer knows its own
		}
		ops := append(transfer(x, y, 30), wire.Op{Kind: wire.OpPut, Name: wire.Name{Group: x.Group}, Value: make([]byte, 1<<20)})
		w.arcs[1].out, w.arcs[1].seen = !has, nil
		cancel := d.Run(wire.ID{3}, nil, ops, timeout, func(Outcome) {})
		w.pass(time.Millisecond)
		cancel()
		w.pass(time.Second)
		w.arcs[1].out = false
		w.pass(timeout)
		require.EqualValues(t, 970, w.balance(x))
		require.EqualValues(t, 30, w.balance(y))
		asks := slices.DeleteFunc(w.arcs[1].seen, func(e wire.Entry) bool { return e.Step != wire.StepVote })
		require.EqualValues(t, 1, len(asks), "the arc is asked in full only once")
	}
}

func TestARestedClientsWrongClockCostsAtMostOneAttempt(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Minute, 10 * time.Minute} {
		w, d, x, y := bank(t)
		w.pass(2 * doubtEvery)
		misset(d, min(wrong, 0))
		w.fallBehind(max(wrong, 0))
		outcome := w.await(d, wire.ID{2}, timeout, transfer(x, y, 1)...)
		require.Equal(t, Committed, outcome.Code, wrong)
		require.LessOrEqual(t, outcome.Txn.Attempt, uint32(2))
	}
}
