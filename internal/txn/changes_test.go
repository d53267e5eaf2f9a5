package txn_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// follower keeps a copy of a group that fitted one page when it began.
type follower struct {
	op     wire.Op
	copy   map[wire.Name]wire.Listed
	resets int
}

func follow(group wire.ID) *follower {
	return &follower{op: wire.Op{Kind: wire.OpList, Name: wire.Name{Group: group}, Amount: wire.WantChanges}}
}

// step reads one page, and reports whether the copy is then whole.
func (f *follower) step(a testArc, limit uint32) (keys int, whole bool) {
	f.op.Limit = limit
	answer, ok := txn.Answer(a.State, a.Context.Arc, a.query(f.op))
	if ok && answer.Ops[0].Item == 0 {
		f.op.Limit = txn.MaxPage
		answer, ok = txn.Answer(a.State, a.Context.Arc, a.query(f.op))
	}
	if !ok {
		return 0, false
	}
	page := answer.Ops[0]
	if page.Item == 0 {
		f.resets += int(min(f.op.Item, 1))
		f.copy, f.op.Awaits, page.Item, page.After.Key = map[wire.Name]wire.Listed{}, 0, page.Version, wire.ID{}
	}
	f.op.Item, f.op.Name.Key = page.Item, page.After.Key
	for _, key := range page.Keys {
		if f.copy[key.Name] = key; key.Kind == wire.KindAbsent {
			delete(f.copy, key.Name)
		}
		if key.Name.Key == key.Name.Group {
			f.op.Awaits = key.Version
		}
	}
	return len(page.Keys), !page.More
}

func (a testArc) listing(group wire.ID) map[wire.Name]wire.Listed {
	keys := map[wire.Name]wire.Listed{}
	for _, key := range a.read(wire.Op{Kind: wire.OpList, Name: wire.Name{Group: group}, Limit: txn.MaxPage}).Keys {
		keys[key.Name] = key
	}
	return keys
}

func TestAFollowersCopyIsTheGroupThroughIntentsAnUpgradeAndSplits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b, x, y := twoArcs(t)
		someOp := func() wire.Op {
			n := random.IntN(12)
			name := wire.Name{Group: x.Group, Key: txntest.ID(1000 + n)}
			if n == 1 {
				name.Key = x.Group
			}
			if random.IntN(3) == 0 {
				return remove(name)
			}
			return []wire.Op{add(name, 1+random.Int64N(9)), put(name, string(rune('a'+random.IntN(26))))}[n%2]
		}
		a.Rules = 5
		for range seed % 3 * 5 {
			a.do(someOp())
		}
		a.Upgrade()
		followers, compared := []*follower{follow(x.Group), follow(x.Group), follow(x.Group)}, 0
		var pending []wire.Txn
		for step := range 300 {
			switch roll := random.IntN(4); {
			case roll == 0:
				other := []wire.Op{add(y, 1), take(b.NameIn(b.Context.Arc, 1), 1)}[random.IntN(2)]
				if request := a.request(someOp(), other); resultOf(a.vote(request)).Verdict == wire.VerdictYes {
					pending = append(pending, request)
				}
			case roll < 3 && len(pending) > 0:
				random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
				a.resolve(pending[0], b.vote(pending[0]))
				pending = pending[1:]
			default:
				a.Commit(a.Vote(a.request(someOp(), someOp())), a.Vote(a.request(someOp())))
			}
			if step%100 == 99 && len(pending) == 0 {
				for _, half := range a.Split() {
					if half.Arc.Contains(x.Position(a.Grant.Card.App)) {
						a.Arc = half
					}
				}
			}
			for i, f := range followers {
				if random.IntN(1+i*i*3) > 0 {
					continue
				}
				if _, whole := f.step(a, 1+random.Uint32N(8)); whole {
					require.Equal(t, a.listing(x.Group), f.copy)
					again, _ := f.step(a, 1)
					require.Zero(t, again*int(min(f.op.Item, 1)))
					compared++
				}
				require.LessOrEqual(t, f.resets, int(min(seed%3, 1)), "only keys of earlier rules cause one")
			}
		}
		require.Greater(t, compared, 30)
	}
}

func (a testArc) fillGroup(group wire.ID, from, count int, op func(wire.Name) wire.Op) {
	for ; count > 0; from, count = from+txn.MaxKeys, count-txn.MaxKeys {
		var ops []wire.Op
		for i := range min(count, txn.MaxKeys) {
			ops = append(ops, op(wire.Name{Group: group, Key: txntest.ID(1000 + from + i)}))
		}
		a.do(ops...)
	}
}

func putNamed(labelBytes int) func(wire.Name) wire.Op {
	return func(name wire.Name) wire.Op {
		return wire.Op{Kind: wire.OpPut, Name: name, Value: []byte("v"), Label: make([]byte, labelBytes)}
	}
}

func TestAFollowerStartsAgainOnlyOnceADeletionIsForgotten(t *testing.T) {
	t.Parallel()
	group := txntest.ID(1)
	churn := func(a testArc, group wire.ID, count, labelBytes int) {
		a.fillGroup(group, 10, count, putNamed(labelBytes))
		a.fillGroup(group, 10, count, remove)
	}
	for name, c := range map[string]struct {
		then   func(testArc)
		resets int
	}{
		"six days":          {func(a testArc) { a.sweepAfter(tombstoneLife - 24*time.Hour) }, 0},
		"a week":            {func(a testArc) { a.sweepAfter(tombstoneLife + time.Minute) }, 1},
		"10,000 deletions":  {func(a testArc) { churn(a, group, 9_999, 60) }, 0},
		"one more":          {func(a testArc) { churn(a, group, 10_000, 60) }, 1},
		"megabytes of them": {func(a testArc) { churn(a, group, 4_000, 1000) }, 1},
		"another group's":   {func(a testArc) { churn(a, txntest.ID(2), 4_000, 1000); a.fillGroup(group, 1, 1, remove) }, 0},
		"a full arc":        {func(a testArc) { a.Full = true; a.fillGroup(group, 1, 1, remove) }, 1},
		"emptied and refilled": {func(a testArc) {
			a.fillGroup(group, 0, 5, remove)
			a.sweepAfter(tombstoneLife + time.Minute)
			require.Zero(t, a.changeLogs())
			a.fillGroup(group, 7, 1, putNamed(60))
		}, 1},
		"emptied and given a member": {func(a testArc) {
			a.fillGroup(group, 0, 5, remove)
			a.sweepAfter(tombstoneLife + time.Minute)
			a.do(put(txn.RecordName(group, txn.RecordGrant, 1), "rights"))
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			a, f := newArc(t, ring.Arc{}), follow(group)
			a.fillGroup(group, 0, 5, putNamed(60))
			f.step(a, 0)
			a.fillGroup(group, 0, 1, remove)
			c.then(a)
			for whole := false; !whole; {
				_, whole = f.step(a, txn.MaxPage)
			}
			require.Equal(t, a.listing(group), f.copy)
			require.Equal(t, c.resets, f.resets)
			require.Less(t, a.changeLogs(), 4<<20+2000)
			stored := 0
			a.State.Scan(kv.Prefixed([]byte("d")), func(key, value []byte) bool { stored += len(key) + len(value); return true })
			require.EqualValues(t, stored, a.Tally.Bytes)
		})
	}
}

func TestOneChangeToALargeGroupIsCheapToRead(t *testing.T) {
	a, group := newArc(t, ring.Arc{}), txntest.ID(1)
	a.fillGroup(group, 0, 5000, putNamed(60))
	op := follow(group).op
	op.Item = a.read(op).Version
	a.fillGroup(group, 77, 1, putNamed(60))
	store := &countedStore{Reader: a.State}
	answer, _ := txn.Answer(store, a.Context.Arc, a.query(op))
	require.Len(t, answer.Ops[0].Keys, 1)
	require.Less(t, store.bytes, 1000)
}

func TestAnIdleArcLearnsThatItsTombstonesAreOld(t *testing.T) {
	a, group := newArc(t, ring.Arc{}), txntest.ID(1)
	a.fillGroup(group, 0, 5000, putNamed(60))
	a.fillGroup(group, 0, 5000, remove)
	require.False(t, txn.HasOldTombstones(a.State, a.Context.Arc, a.Time))
	a.Pass(tombstoneLife + 2*time.Hour)
	for chores := 0; txn.HasOldTombstones(a.State, a.Context.Arc, a.Time); chores++ {
		require.Less(t, chores, 5)
		a.Commit(txn.Unsigned(wire.StepForget, wire.Txn{}))
	}
	require.Zero(t, a.changeLogs())
}

// A locked key has an entry, which lets its group keep tombstones, even if it is never made.
func TestKeysThatWereOnlyLockedEarnNoTombstones(t *testing.T) {
	t.Parallel()
	a, b, _, y := twoArcs(t)
	for i := range 300 {
		group := a.NameIn(a.Context.Arc, i).Group
		doomed := a.request(take(y, 1))
		for key := range txn.MaxKeys - 1 {
			doomed.Ops = append(doomed.Ops, put(wire.Name{Group: group, Key: txntest.ID(5000 + key)}, "v"))
		}
		require.Equal(t, wire.VerdictYes, resultOf(a.vote(doomed)).Verdict)
		a.fillGroup(group, 9000, 20, putNamed(1000))
		a.fillGroup(group, 9000, 20, remove)
		a.resolve(doomed, b.vote(doomed))
	}
	require.Less(t, a.changeLogs(), 4<<20+50_000)
}

func TestAFewDeletionsInAFullArcDropOnlySoManyTombstones(t *testing.T) {
	t.Parallel()
	a := newArc(t, ring.Arc{})
	var ops []wire.Op
	for i := range 4 {
		a.fillGroup(txntest.ID(i+1), 0, 3001, putNamed(60))
		a.fillGroup(txntest.ID(i+1), 1, 3000, remove)
		ops = append(ops, remove(wire.Name{Group: txntest.ID(i + 1), Key: txntest.ID(1000)}))
	}
	before := a.changeLogs()
	a.Full = true
	a.do(ops...)
	require.InDelta(t, txn.RunSteps, (before-a.changeLogs())/(before/12_000), 20)
}

func TestALastPageOfLargeValuesStillWaitsForAnOverdueKey(t *testing.T) {
	t.Parallel()
	group := txntest.ID(1)
	a, f := newArc(t, ring.Arc{}), follow(group)
	for i, ttl := range []time.Duration{time.Hour, time.Second} {
		a.fillGroup(group, i, 1, func(name wire.Name) wire.Op { return lasting(ttl, put(name, "v")) })
	}
	f.step(a, 0)
	for i := range 4 {
		a.fillGroup(group, 2+i, 1, func(name wire.Name) wire.Op { return put(name, string(make([]byte, 1<<20))) })
	}
	f.op.Amount = wire.WantChangedNames
	for _, overdue := range []bool{false, true} {
		view := txn.View{State: a.State, At: a.At()}
		_, ok := view.Answer(a.query(f.op))
		require.Equal(t, overdue, !ok)
		a.Pass(2 * time.Second)
	}
}

func TestALastPageWaitsForAnOverdueKeyAmongAnyNumberOfTTLs(t *testing.T) {
	underRulesFrom(t, 6, func(t *testing.T, storedUnder uint32) {
		a, group := newArc(t, ring.Arc{}), wire.ID{1}
		a.Rules = storedUnder
		a.fillGroup(group, 1, txn.RunSteps+100, func(name wire.Name) wire.Op { return lasting(time.Hour, put(name, "v")) })
		brief := wire.Name{Group: group, Key: wire.ID{0xf0}}
		a.do(lasting(time.Second, put(brief, "v")))
		a.Upgrade()
		a.do(put(wire.Name{}, "any block"))
		poll := follow(group).op
		poll.Item = a.Height
		_, answered := a.View().Answer(a.query(poll))
		require.True(t, answered)

		a.Time = a.Time.Add(2 * time.Second)
		view, pool := a.View(), txn.NewPool()
		_, answered = view.Answer(a.query(poll))
		require.False(t, answered)
		pool.Lapse(view.Overdue)
		a.Fill(pool, 0)
		answer, answered := a.View().Answer(a.query(poll))
		require.True(t, answered)
		require.Len(t, answer.Ops[0].Keys, 1)
		require.Equal(t, brief, answer.Ops[0].Keys[0].Name)
		a.requireTrueTally()
	})
}

func TestALastPageHasAnIdleArcListTheTTLsOfEarlierRules(t *testing.T) {
	t.Parallel()
	a, group := newArc(t, ring.Arc{}), wire.ID{1}
	a.Rules = 6
	a.fillGroup(group, 1, 5*txn.RunSteps, func(name wire.Name) wire.Op { return lasting(time.Hour, put(name, "v")) })
	brief := wire.Name{Group: group, Key: wire.ID{0xf0}}
	a.do(lasting(time.Second, put(brief, "v")))
	poll := follow(group).op
	poll.Item = a.Height + 1
	a.do(put(wire.Name{}, "any block"))
	a.Upgrade()
	a.Time = a.Time.Add(2 * time.Second)
	for blocks := 0; ; blocks++ {
		view, pool := a.View(), txn.NewPool()
		if answer, answered := view.Answer(a.query(poll)); answered {
			require.Len(t, answer.Ops[0].Keys, 1)
			require.Equal(t, brief, answer.Ops[0].Keys[0].Name)
			break
		}
		require.Less(t, blocks, 3)
		pool.Lapse(view.Overdue)
		require.NotEmpty(t, a.Fill(pool, 0))
	}
	a.requireTrueTally()
}

func TestAFullArcKeepsEnoughDeletionsForAReaderToFinishItsListing(t *testing.T) {
	t.Parallel()
	group := txntest.ID(1)
	a, f := newArc(t, ring.Arc{}), follow(group)
	a.fillGroup(group, 0, 900, putNamed(60))
	f.step(a, 0)
	a.Full = true
	for i := range 30 {
		a.fillGroup(group, i, 1, remove)
	}
	for whole := false; !whole; {
		_, whole = f.step(a, txn.MaxPage)
	}
	require.Equal(t, a.listing(group), f.copy)
	require.Zero(t, f.resets)
	a.fillGroup(group, 30, 870, remove)
	require.Zero(t, a.changeLogs(), "deleting every key frees all their room")
}
