package commit

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func appendTo(name wire.Name, bytes int) wire.Op {
	return wire.Op{Kind: wire.OpAppend, Name: name, Value: make(wire.Blob, bytes)}
}

// freeRoom is the sum of what the arcs say that they have left.
func (w *world) freeRoom(arcs []*worldArc) (bytes int64) {
	d := w.newDriver()
	for _, a := range arcs {
		outcome := w.await(d, host.NewID(w), timeout, txn.AskRoom(w.NameIn(a.Context.Arc, 0).Group)...)
		require.Equal(w.T, Committed, outcome.Code, outcome.Detail)
		bytes += outcome.Results[0].Number
	}
	return bytes
}

func (w *world) splitAll() {
	for _, a := range slices.Clone(w.arcs) {
		a.Commit(txn.Unsigned(wire.StepCensus, wire.Txn{}))
		w.split(a)
	}
}

// crowd has each of some clients append items, one after another, and counts the outcomes.
func (w *world) crowd(clients, items int, op func(client int) wire.Op, meanwhile func()) map[Code]int {
	codes, left := map[Code]int{}, clients*items
	for c := range clients {
		d := w.newDriver()
		var next func(i int)
		next = func(i int) {
			d.Run(host.NewID(w), nil, []wire.Op{op(c)}, 2*timeout, func(o Outcome) {
				codes[o.Code]++
				if left--; i < items {
					next(i + 1)
				}
			})
		}
		next(1)
	}
	for ; left > 0; w.pass(100 * time.Millisecond) {
		meanwhile()
	}
	return codes
}

// They use three quarters of the quota. On two arcs, the first few of them borrow all that there is for the rest.
func TestClientsThatBorrowAtOnceAreNeverToldFull(t *testing.T) {
	for _, depth := range []uint8{1, 2, 6} {
		codes := quotaWorld(t, depth, 16_000_000).crowd(30, 10, func(int) wire.Op { return appendTo(list(1), 40_000) }, func() {})
		require.Equal(t, map[Code]int{Committed: 300}, codes, "depth %d", depth)
	}
}

func TestAShortTimeoutIsNotTakenForAFullQuota(t *testing.T) {
	for _, short := range []time.Duration{400 * time.Millisecond, 500 * time.Millisecond, 600 * time.Millisecond} {
		w := quotaWorld(t, 4, 4_000_000)
		outcome := w.await(w.newDriver(), wire.ID{1}, short, appendTo(list(1), 500_000))
		require.NotEqual(t, Full, outcome.Code, short)
	}
}

func TestAnArcThatIsCountingAfreshBorrowsOnceItHas(t *testing.T) {
	w := quotaWorld(t, 0, 64_000_000)
	d, group := w.newDriver(), list(1).Group
	for i := range byte(40) {
		put := wire.Op{Kind: wire.OpPut, Name: wire.Name{Group: group, Key: wire.ID{1, i}}, Value: make(wire.Blob, 1_000_000)}
		require.Equal(t, Committed, w.await(d, host.NewID(w), timeout, put).Code)
	}
	for len(w.arcs) < 8 {
		w.splitAll()
	}
	for range 10 {
		outcome := w.await(d, host.NewID(w), 2*timeout, appendTo(list(1), 100_000))
		require.Equal(t, Committed, outcome.Code, outcome.Detail)
	}
}

// Messages are lost and entries repeated, and every arc splits twice while loans are under way.
func TestLoansNeitherMakeNorLoseRoomThroughSplits(t *testing.T) {
	const quota, item = 4_000_000, 20_000
	w := quotaWorld(t, 2, quota)
	w.rough = true
	ticks := 0
	w.crowd(4, 30, func(c int) wire.Op { return appendTo(list(1+c/3), item) }, func() {
		if ticks++; ticks == 40 || ticks == 60 {
			w.splitAll()
		}
	})
	w.rough = false
	w.pass(time.Minute)
	require.Greater(t, len(w.arcs), 12)
	d := w.newDriver()
	for n := 1; n <= 2; n++ {
		require.Equal(t, Committed, w.await(d, host.NewID(w), timeout, wire.Op{Kind: wire.OpDelete, Name: list(n)}).Code)
	}
	require.InDelta(t, quota-5_000, w.freeRoom(w.arcs), 5_000, "only the loans' records are left")
	for _, a := range w.arcs {
		ask := w.await(d, host.NewID(w), timeout, txn.AskRoom(w.NameIn(a.Context.Arc, 0).Group)...)
		for _, loan := range ask.Results[0].Keys {
			require.True(t, a.Context.Arc.Contains(wire.Name{Group: loan.Name.Group}.Position(w.Grant.Card.App)), "it lists a loan of its sibling's")
		}
	}
}

// It lends all that it may, to its own group and to another, from groups that no client would think of.
func TestRoomThatADeviceTookAndDoesNotUseComesBack(t *testing.T) {
	const quota = 4_000_000
	w := quotaWorld(t, 4, quota)
	own, stranger := w.NameIn(w.arcs[0].Context.Arc, 0).Group, w.NameIn(w.arcs[1].Context.Arc, 0).Group
	w.Grant.Device = new(identity.AdmitDevice(w.Trust.Ring, w.Signer, wire.Device{Key: w.Signer.Key(), Groups: []wire.ID{own}}))
	d := w.newDriver()
	for _, a := range w.arcs[2:] {
		from, parts := w.NameIn(a.Context.Arc, 1).Group, int64(txn.WholeQuota/16*7/8)
		require.NotEqual(t, Committed, w.await(d, host.NewID(w), timeout, txn.Lend(from, stranger, parts)...).Code, "it borrows only for its groups")
		require.Equal(t, Committed, w.await(d, host.NewID(w), timeout, txn.Lend(from, own, parts)...).Code)
	}
	w.Grant.Device = nil
	name := w.NameIn(w.arcs[5].Context.Arc, 0)
	require.Greater(t, w.fill(w.newDriver(), 50_000, func(int) wire.Name { return name }), quota*3/4)
}

// greedyPost has one arc's voters sign that the app is far over its allowance there, whatever they have been lent.
type greedyPost struct {
	worldPost
	liar *worldArc
	full wire.Result
}

func (p greedyPost) submit(at ring.Position, entry wire.Entry, insists bool, done func(courier.Delivery)) errand {
	return p.worldPost.submit(at, entry, insists, func(d courier.Delivery) {
		result, op := *resultOf(&d), entry.Signed.Txns[0].Ops[0]
		switch {
		case d.Cohort != p.liar.Cohort || entry.Step != wire.StepVote:
		case op.Kind == wire.OpAppend:
			result.Verdict, result.Detail = p.full.Verdict, p.full.Detail
			d.Receipt.Results = []wire.Proven{{Result: result}}
		case op.Kind == wire.OpWithdraw:
			result.Verdict = wire.VerdictRetry
			d.Receipt.Results = []wire.Proven{{Result: result}}
		case op.Amount == 0:
			result.Ops = []wire.OpResult{{Number: math.MinInt64 / 2, More: true}}
			d.Receipt.Results = []wire.Proven{{Result: result}}
		}
		done(d)
	})
}

// takenByALiar is how many other arcs' shares, of 256, a captured arc gets by refusing some small writes.
func takenByALiar(t *testing.T, writes int) float64 {
	const share = 100_000
	w := quotaWorld(t, 8, 256*share)
	liar := w.arcs[0]
	name := w.NameIn(liar.Context.Arc, 0)
	tooLarge := wire.Txn{App: w.Grant.Card.App, Deadline: liar.Time, Ops: []wire.Op{appendTo(name, 2*share)}}
	post := greedyPost{w.newPost(true), liar, liar.Commit(w.Vote(tooLarge))[0].Results[0].Result}
	d := newDriver(w, post, w.Trust, w.Signer, &w.Grant)
	for range writes {
		require.NotEqual(t, Committed, w.await(d, host.NewID(w), 2*timeout, appendTo(name, 10)).Code)
	}
	w.pass(time.Minute)
	return 255 - float64(w.freeRoom(w.arcs[1:]))/share
}

func TestOneWriteMovesOnlyAFewSharesToACapturedArc(t *testing.T) {
	require.InDelta(t, 4, takenByALiar(t, 1), 0.1)
}

func TestACapturedArcTakesAtMostFourSharesForEachWrite(t *testing.T) {
	require.Less(t, takenByALiar(t, 3), 3*4.1)
}

func TestACapturedArcTakesNoRoomFromOthers(t *testing.T) {
	if openbug.Fails(t, "R212", "shares that the captured arc took") {
		return
	}
	require.Less(t, takenByALiar(t, 3), 1.0, "shares that the captured arc took")
}

// loseLoans has a borrower go on from a copy that was made before its loans, as a recovery that accepts a loss may have it.
func (w *world) loseLoans() wire.Name {
	a := w.arcs[0]
	name := w.NameIn(a.Context.Arc, 0)
	w.fill(w.newDriver(), 100_000, func(int) wire.Name { return name })
	w.pass(time.Minute)
	var lost []kv.Change
	for _, within := range txn.Ranges(a.Context.Arc) {
		w.State.Scan(within, func(key, _ []byte) bool {
			lost = append(lost, kv.Change{Key: key})
			return true
		})
	}
	w.State.Write(lost)
	a.Tally = wire.Tally{}
	return name
}

func TestAnArcThatLosesItsLoansLosesNoQuota(t *testing.T) {
	const quota = 4_000_000
	w := quotaWorld(t, 2, quota)
	name := w.loseLoans()
	require.Greater(t, w.fill(w.newDriver(), 100_000, func(int) wire.Name { return name }), quota*3/4)
}

// debtlessPost loses each question about a debt.
type debtlessPost struct{ worldPost }

func (p debtlessPost) submit(at ring.Position, entry wire.Entry, insists bool, done func(courier.Delivery)) errand {
	if slices.ContainsFunc(entry.Signed.Txns, func(t wire.Txn) bool {
		return reflect.DeepEqual(t.Ops, txn.AskDebt(t.Ops[0].Name.Key, t.Ops[0].Name.Group)) && t.Ops[0].Name.Key != wire.ID{}
	}) {
		return p.begin(at, done, func(*trip, *worldArc) {})
	}
	return p.worldPost.submit(at, entry, insists, done)
}

func TestAnUnansweredAuditIsNotTakenForAFullQuota(t *testing.T) {
	w := quotaWorld(t, 2, 4_000_000)
	op := appendTo(w.loseLoans(), 1_000_000)
	outcome := w.await(newDriver(w, debtlessPost{w.newPost(true)}, w.Trust, w.Signer, &w.Grant), host.NewID(w), 4*timeout, op, op)
	require.Equal(t, Unavailable, outcome.Code, outcome.Detail)
	outcome = w.await(w.newDriver(), host.NewID(w), 4*timeout, op, op)
	require.Equal(t, Committed, outcome.Code, outcome.Detail)
}

// They take the last of the room from each other, which can outlast a timeout.
func TestWritersThatShareTheLastRoomAreToldFullInTheEnd(t *testing.T) {
	w, lists := quotaWorld(t, 2, 400_000), 0
	op := func(int) wire.Op { lists++; return appendTo(list(lists), 20_000) }
	require.Positive(t, w.crowd(6, 6, op, func() {})[Full])
	require.Equal(t, map[Code]int{Full: 6}, w.crowd(6, 1, op, func() {}))
}

// The arcs that answer have lent all that they can, and the rest of the quota lies in those that are out.
func TestSilentLendersAreNotTakenForAFullQuota(t *testing.T) {
	for _, out := range []int{1, 3} {
		w := quotaWorld(t, 2, 8_000_000)
		name := w.NameIn(w.arcs[0].Context.Arc, 0)
		for _, a := range w.arcs[4-out:] {
			a.out = true
		}
		d, op := w.newDriver(), appendTo(name, 200_000)
		outcome := Outcome{Code: Committed}
		for outcome.Code == Committed {
			outcome = w.await(d, host.NewID(w), 6*timeout, op)
		}
		require.Equal(t, Unavailable, outcome.Code, outcome.Detail)
		for wait := time.Second; wait < 2*timeout; wait += wait / 4 {
			require.Equal(t, Unavailable, w.await(w.newDriver(), host.NewID(w), wait, op).Code, "%d out, %v", out, wait)
		}
		for _, a := range w.arcs {
			a.out = false
		}
		require.Equal(t, Committed, w.await(d, host.NewID(w), timeout, op).Code)
	}
}

// It has seen one half of the arcs run out, and another client has used the rest. Then its own list is deleted.
func TestAClientFindsRoomWhereItOnceFoundNone(t *testing.T) {
	const quota, item = 16_000_000, 400_000
	w := quotaWorld(t, 9, quota)
	d, name := w.newDriver(), func(arc int) wire.Name { return w.NameIn(w.arcs[arc].Context.Arc, 0) }
	first, second, third := name(0), name(1), name(2)
	for range quota / item * 2 / 5 {
		require.Equal(t, Committed, w.await(d, host.NewID(w), timeout, appendTo(first, item)).Code)
	}
	w.fill(w.newDriver(), item/4, func(int) wire.Name { return second })
	require.Equal(t, Committed, w.await(d, host.NewID(w), timeout, wire.Op{Kind: wire.OpDelete, Name: first}).Code)
	for range 100 { // its items are swept
		w.arcs[0].Commit()
	}
	w.pass(time.Minute)
	outcome := w.await(d, host.NewID(w), 2*timeout, appendTo(third, item))
	require.Equal(t, Committed, outcome.Code, outcome.Detail)
}

func spread(keys, bytes int) (ops []wire.Op) {
	for i := range keys {
		ops = append(ops, wire.Op{Kind: wire.OpPut, Name: list(i + 1), Value: make(wire.Blob, bytes)})
	}
	return ops
}

// Each of its eight arcs would store the whole request twice until it is resolved.
func TestATransactionWhoseArcsCannotAllHaveRoomIsToldFull(t *testing.T) {
	w := quotaWorld(t, 3, 8_000_000)
	d := w.newDriver()
	outcome := w.await(d, wire.ID{1}, 4*timeout, spread(100, 30_000)...)
	require.Equal(t, Full, outcome.Code, outcome.Detail)
	require.Contains(t, outcome.Detail, "split")
	w.pass(time.Minute)
	outcome = w.await(d, wire.ID{2}, 4*timeout, spread(30, 30_000)...)
	require.Equal(t, Committed, outcome.Code, outcome.Detail)
}

// It is a third of the quota, and each of its arcs needs room for a tenth of it.
func TestAnArcBorrowsOnlyForItsOwnPartOfATransaction(t *testing.T) {
	w := quotaWorld(t, 6, 3_000_000)
	outcome := w.await(w.newDriver(), wire.ID{1}, 6*timeout, spread(10, 100_000)...)
	require.Equal(t, Committed, outcome.Code, outcome.Detail)
}

// A lender is silent for longer than one ask waits, as on a busy machine, and the write has time to spare.
func TestASlowLenderIsAskedAgainWhileTheWriteHasTime(t *testing.T) {
	for _, want := range []Code{Full, Committed} {
		w := quotaWorld(t, 1, 1_000_000)
		name := w.NameIn(w.arcs[0].Context.Arc, 0)
		w.arcs[1].out = want == Committed
		w.fill(w.newDriver(), 100_000, func(int) wire.Name { return name })
		w.arcs[1].out = true
		w.After(map[Code]time.Duration{Full: 3 * time.Second, Committed: 20 * time.Second}[want], func() { w.arcs[1].out = false })
		outcome := w.await(w.newDriver(), host.NewID(w), 6*timeout, appendTo(name, 100_000))
		require.Equal(t, want, outcome.Code, outcome.Detail)
	}
}

// Each of its eight arcs needs about 2.3 MB, for its own keys and for what two copies of the request take beyond the overdraft.
func TestALargeTransactionThatJustFitsIsNotToldFull(t *testing.T) {
	w := quotaWorld(t, 3, 19_000_000)
	outcome := w.await(w.newDriver(), wire.ID{1}, 4*timeout, spread(100, 30_000)...)
	require.Equal(t, Committed, outcome.Code, outcome.Detail)
}

// Some of the arcs have none of the usual lenders, and the last to have room are hard to find.
func TestARestoreCanGatherAllOfTheQuotaInOneArc(t *testing.T) {
	const quota, item = 256 * 100_000, 50_000
	w := quotaWorld(t, 8, quota)
	d := w.newDriver()
	for i := range quota * 995 / 1000 / item {
		require.Equal(t, Committed, w.restore(d, appendTo(list(1), item)), "after %d bytes", i*item)
	}
}

// About 500 kB are left, and a client in each of four arcs wants most of that, or more.
func TestWritersAtTheQuotaDoNotTakeEachOthersLoansForEver(t *testing.T) {
	for size, fit := range map[int]int{900_000: 0, 400_000: 1, 200_000: 2} {
		for seed := range uint64(2) {
			w := worldOf(t, seed, 2)
			w.Carry(wire.Card{Role: wire.RoleApp, Key: w.Signer.Key(), App: wire.ID{7}, QuotaBytes: 6_000_000, WholeRing: true})
			inEachArc := func(bytes int) func(int) wire.Op {
				return func(c int) wire.Op { return appendTo(w.NameIn(w.arcs[c].Context.Arc, 0), bytes) }
			}
			require.Equal(t, map[Code]int{Committed: 8}, w.crowd(4, 2, inEachArc(687_500), func() {}))
			codes := w.crowd(4, 1, inEachArc(size), func() {})
			require.Equal(t, fit, codes[Committed], "%d bytes: %v", size, codes)
			require.True(t, fit > 0 || codes[Full] == 4, "%v", codes) // a late winner leaves the others no time to learn that
		}
	}
}

func TestLoansRecordsDoNotPileUp(t *testing.T) {
	const quota = 1_000_000
	w := quotaWorld(t, 3, quota)
	d := w.newDriver()
	for n := range 200 {
		require.Equal(t, Committed, w.await(d, host.NewID(w), 4*timeout, appendTo(list(1+n), 300_000)).Code)
		require.Equal(t, Committed, w.await(d, host.NewID(w), timeout, wire.Op{Kind: wire.OpDelete, Name: list(1 + n)}).Code)
	}
	require.InDelta(t, quota, w.freeRoom(w.arcs), quota/100)
}
