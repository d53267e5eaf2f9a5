package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func lasting(ttl time.Duration, op wire.Op) wire.Op {
	op.TTL = wire.Time(ttl.Milliseconds())
	return op
}

// reap runs the chores that one search finds.
func (a testArc) reap() (chores int) {
	var search txn.ExpirySearch
	for more := true; more; more = search.Cursor != nil {
		if ops := search.Advance(a.State, a.Context.Arc, a.At().Clocks, txn.RunSteps); len(ops) > 0 {
			a.Commit(txn.Unsigned(wire.StepForget, wire.Txn{Ops: ops}))
			chores++
		}
	}
	return chores
}

func TestWhichOpsSetKeepAndClearAnExpiry(t *testing.T) {
	k := wire.Name{Group: txntest.ID(1)}
	push, keep, dated := wire.Op{Kind: wire.OpAppend, Name: k}, put(k, "v"), put(k, "v")
	keep.TTL, dated.Until = wire.KeepTTL, txntest.Epoch.Add(time.Hour)
	expire := lasting(time.Hour, wire.Op{Kind: wire.OpExpire, Name: k})
	for name, c := range map[string]struct {
		first, second wire.Op
		want          time.Duration
	}{
		"a put clears":               {lasting(time.Minute, put(k, "v")), put(k, "w"), 0},
		"a put renews":               {lasting(time.Minute, put(k, "v")), lasting(time.Hour, put(k, "w")), time.Hour + time.Second},
		"a put keeps":                {lasting(time.Minute, put(k, "v")), keep, time.Minute},
		"a put gives a date":         {put(k, "v"), dated, time.Hour},
		"an add keeps":               {lasting(time.Minute, add(k, 1)), lasting(time.Hour, add(k, 1)), time.Minute},
		"an add gives an old none":   {add(k, 1), lasting(time.Hour, add(k, 1)), 0},
		"an append keeps":            {lasting(time.Minute, push), push, time.Minute},
		"expire takes any kind":      {push, expire, time.Hour + time.Second},
		"persist takes it away":      {lasting(time.Minute, add(k, 1)), wire.Op{Kind: wire.OpPersist, Name: k}, 0},
		"expire makes no key appear": {wire.Op{Kind: wire.OpDelete, Name: k}, expire, 0},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArc(t, ring.Arc{})
			a.do(c.first)
			before := a.read(get(k))
			a.Pass(time.Second)
			a.do(c.second)
			got := a.read(get(k))
			require.Equal(t, before.Kind, got.Kind)
			require.Equal(t, got.Kind != wire.KindAbsent, got.Version > before.Version)
			require.Equal(t, c.want != 0, txn.HasExpiries(a.State, ring.Arc{}))
			require.EqualValues(t, c.want.Milliseconds(), max(got.Expires-txntest.Epoch, 0))
		})
	}
}

func TestABadExpiryIsRefused(t *testing.T) {
	for _, op := range []wire.Op{
		{Kind: wire.OpPut, TTL: -2}, {Kind: wire.OpPut, Until: -1}, {Kind: wire.OpPut, TTL: 1, Until: 1}, {Kind: wire.OpPut, Until: txn.LastExpiry + 1},
		lasting(txn.MaxTTL+time.Millisecond, wire.Op{Kind: wire.OpPut}), {Kind: wire.OpAdd, TTL: wire.KeepTTL},
		{Kind: wire.OpExpire}, {Kind: wire.OpPersist, TTL: 1}, {Kind: wire.OpGet, TTL: 1}, {Kind: wire.OpDelete, Until: 1},
	} {
		require.ErrorContains(t, txn.Validate(&wire.Txn{Ops: []wire.Op{op}}), "ttl", "%+v", op)
	}
}

func TestAnExpiryIsADeleteThatNoClockOrResendUndoes(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	mark := a.read(wire.Op{Kind: wire.OpGet, Name: x, Amount: wire.WantMark}).Item
	write := a.request(lasting(2*time.Second, put(x, "v")))
	first := a.expect(wire.VerdictCommitted, write)
	a.Pass(time.Second)
	require.Equal(t, resultOf(first).Ops[0].Expires, resultOf(a.vote(write)).Ops[0].Expires)

	a.Time = a.Time.Add(time.Hour)
	require.Zero(t, resultOf(a.expect(wire.VerdictRead, a.request(get(x)))).Ops[0].Kind)
	a.Time = a.Time.Add(-time.Hour)
	a.vote(write)
	require.Zero(t, a.read(get(x)).Kind)
	require.NotEqual(t, mark, a.read(wire.Op{Kind: wire.OpGet, Name: x, Amount: wire.WantMark}).Item, "a read across arcs must see that it came and went")
	scan, _ := a.View().Answer(a.query(wire.Op{Kind: wire.OpScan}))
	require.EqualValues(t, 1, scan.Erasures.Keys)
}

func TestAListThatIsMadeAsTheLastOneLapsesKeepsItsItem(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.do(lasting(time.Second, wire.Op{Kind: wire.OpAppend, Name: x, Value: wire.Blob("old")}))
	a.Pass(time.Second)
	a.do(wire.Op{Kind: wire.OpAppend, Name: x, Value: wire.Blob("new")})
	a.sweepAfter(time.Minute)
	got := a.read(get(x))
	require.Len(t, got.Items, 1)
	require.EqualValues(t, "new", got.Items[0].Value)
	require.Zero(t, got.Expires)
}

func TestALockedKeyExpiresOnceItsIntentsHaveEnded(t *testing.T) {
	a, b, x, y := twoArcs(t)
	a.do(lasting(time.Second, add(x, 10)))
	transfer := a.request(take(x, 3), add(y, 3))
	a.expect(wire.VerdictYes, transfer)
	yes := b.expect(wire.VerdictYes, transfer)
	a.Pass(2 * time.Second)
	a.reap()
	a.expect(wire.VerdictRetry, a.request(take(x, 3), add(y, 3)))
	a.expect(wire.VerdictWait, a.request(add(x, 1)))

	_, ok := a.View(txn.Unsigned(wire.StepResolve, transfer, txn.Evidence(&yes))).Answer(a.query(get(x)))
	require.False(t, ok, "it is overdue, and has yet to be deleted")
	a.resolve(transfer, yes)
	require.EqualValues(t, 7, a.read(get(x)).Number)
	a.reap()
	require.Zero(t, a.read(get(x)).Kind)
}

func TestAnIntentsTTLCountsFromItsVote(t *testing.T) {
	a, b, x, y := twoArcs(t)
	limit := a.request(add(y, 1), lasting(time.Minute, add(x, 1)))
	voted := resultOf(a.expect(wire.VerdictYes, limit)).Ops[0].Expires
	require.Equal(t, a.Time.Add(time.Minute), voted)
	a.expect(wire.VerdictRetry, a.request(add(x, 1), add(y, 1))) // it could be resolved first, and create the key
	yes := b.expect(wire.VerdictYes, limit)
	a.Pass(5 * time.Second)
	early, ok := a.View(txn.Unsigned(wire.StepResolve, limit, txn.Evidence(&yes))).Answer(a.query(get(x)))
	require.True(t, ok)
	a.resolve(limit, yes)
	require.Equal(t, early.Ops[0], a.read(get(x)))
	require.Equal(t, voted, early.Ops[0].Expires)
}

func TestAReadOfAnOverdueKeyWaitsForOneBlock(t *testing.T) {
	for _, kind := range []wire.OpKind{wire.OpGet, wire.OpList, wire.OpScan} {
		a := newArc(t, ring.Arc{})
		k := wire.Name{Group: txntest.ID(1), Key: txntest.ID(2)}
		a.do(lasting(time.Second, put(k, "v")))
		query := a.query(map[wire.OpKind]wire.Op{wire.OpGet: get(k), wire.OpList: {Kind: kind, Name: wire.Name{Group: k.Group}}, wire.OpScan: {Kind: kind}}[kind])
		a.Pass(time.Second)
		view, pool := a.View(), txn.NewPool()
		_, ok := view.Answer(query)
		require.False(t, ok)
		for _, entries := range []int{1, 0} {
			pool.Lapse(view.Overdue)
			require.Len(t, a.Fill(pool, 0), entries)
			require.Zero(t, pool.Len())
		}
		answer, ok := a.View().Answer(query)
		require.True(t, ok)
		require.Zero(t, answer.Ops[0].Kind)
		require.Empty(t, answer.Ops[0].Keys)
	}
}

type scanCounter struct {
	kv.Reader
	scans int
}

func (c *scanCounter) Scan(within kv.Range, visit func(key, value []byte) bool) {
	c.scans++
	c.Reader.Scan(within, visit)
}

// A scan sorts the changes of every block in flight, and passes over all the keys that have gone.
func TestGetsOfOverdueKeysCostNoScansAndMakeChoresYield(t *testing.T) {
	a, pool := newArc(t, ring.Arc{}), txn.NewPool()
	var queries []*wire.Query
	for i := range 300 {
		k := wire.Name{Group: txntest.ID(1), Key: txntest.ID(i)}
		a.do(lasting(time.Second, put(k, "v")))
		queries = append(queries, a.query(get(k)))
	}
	a.Pass(time.Second)
	view := a.View()
	for _, query := range queries[:256] {
		_, ok := view.Answer(query)
		require.False(t, ok)
	}
	scansOf := func(ops []wire.Op) int {
		state := &scanCounter{Reader: a.State}
		txn.Execute(kv.NewLayer(state), a.At(), []wire.Entry{txn.Unsigned(wire.StepForget, wire.Txn{Ops: ops})})
		return state.scans
	}
	runs := view.Overdue.Ops(func([]byte) bool { return true })
	require.Equal(t, scansOf(runs[:1]), scansOf(runs))

	pool.Lapse(view.Overdue)
	require.True(t, txn.ServesRequest(resultOf(a.Fill(pool, time.Minute)[0])), "the search for expiries goes gently then")
	for i, query := range queries {
		_, ok := a.View().Answer(query)
		require.Equal(t, i < 256, ok)
	}
	for _, entries := range []int{1, 0} {
		require.NoError(t, pool.Add(txn.Unsigned(wire.StepForget, a.request()), time.Minute))
		require.Len(t, a.Fill(pool, time.Minute), entries, "a second chore waits for the first")
	}
}

func TestExpiriesFollowASplitAndLeaveNothingBehind(t *testing.T) {
	a := newArc(t, ring.Arc{})
	for batch := range 80 {
		var ops []wire.Op
		for i := range txn.MaxKeys {
			ops = append(ops, lasting(time.Minute, put(wire.Name{Group: txntest.ID(batch + 1), Key: txntest.ID(1000 + i)}, "v")))
		}
		a.do(ops...)
	}
	require.Zero(t, a.reap())
	halves := a.Split()
	require.Len(t, halves, 2)
	for _, arc := range halves {
		half := testArc{arc, a.requests}
		half.Pass(time.Minute)
		require.LessOrEqual(t, half.reap(), 3)
		require.False(t, txn.HasExpiries(half.State, half.Context.Arc))
		half.sweepAfter(2 * time.Hour)
		require.Less(t, int(half.Tally.Bytes)-half.changeLogs(), 1000)
		half.sweepAfter(tombstoneLife)
		require.Less(t, half.Tally.Bytes, uint64(1000))
	}
	require.Less(t, a.stored(), 1000)
}

func TestATTLThatWrongClocksCountedIsCountedAgain(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Clock = a.Time.Add(365 * 24 * time.Hour)
	a.do(lasting(time.Minute, put(x, "lock")))
	a.Clock = 0
	a.reap()
	require.Equal(t, a.Time.Add(time.Minute), a.read(get(x)).Expires)
	a.Pass(time.Minute)
	a.reap()
	require.Zero(t, a.read(get(x)).Kind)
}

func TestVotersHoldABlocksClocksToTheirOwn(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	takes := func(slow, fast time.Duration) bool {
		return txn.CheckClock(&wire.Block{Time: a.Time, Slow: a.Time.Add(slow), Fast: a.Time.Add(fast)}, a.Time) == nil
	}
	require.True(t, takes(2*time.Second, -3*time.Second))
	require.True(t, takes(-txn.MaxSkew, txn.MaxSkew))
	require.False(t, takes(2001*time.Millisecond, 0))
	require.False(t, takes(0, -3001*time.Millisecond))
	require.False(t, takes(-txn.MaxSkew-time.Second, 0))
	require.False(t, takes(0, txn.MaxSkew+time.Second))

	without := func(op wire.Op) error {
		entries := []wire.Entry{a.Vote(a.request(op))}
		_, err := txn.Check(kv.NewLayer(a.State), a.Context, entries, txn.Digests{Bodies: txn.Bodies(entries)})
		return err
	}
	require.NoError(t, without(put(x, "v")))
	require.ErrorIs(t, without(lasting(time.Hour, put(x, "v"))), txn.ErrClocks)
	a.do(lasting(time.Hour, put(x, "v")))
	require.ErrorIs(t, without(get(x)), txn.ErrClocks)
}

func TestAPinSeesNoExpiryAfterItsInstant(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.do(lasting(time.Second, put(x, "v")))
	move := func(phase wire.PinPhase) uint64 {
		op := wire.Op{Kind: wire.OpPin, Name: x, Item: 1, Limit: uint32(phase), Amount: 10_000}
		return resultOf(a.expect(wire.VerdictCommitted, a.request(op))).Ops[0].Version
	}
	move(wire.PinHeld)
	a.Pass(2 * time.Second)
	a.reap()
	held, ok := a.View().Answer(a.query(get(x)))
	require.True(t, ok)
	require.Equal(t, wire.KindValue, held.Ops[0].Kind, "another arc may not be held yet")
	stamp := move(wire.PinReleased)
	a.reap()
	require.Zero(t, a.read(get(x)).Kind)
	past, ok := a.View().Answer(a.query(wire.Op{Kind: wire.OpGet, Name: x, Label: txn.PinLabel(1, stamp)}))
	require.True(t, ok)
	require.Equal(t, held.Ops, past.Ops)
}

func TestAnImportCannotBringAKeyBackUnderSlowClocks(t *testing.T) {
	underLiveRules(t, func(t *testing.T, rules uint32) {
		a, _, x, _ := twoArcs(t)
		a.Rules = rules
		a.do(lasting(time.Second, put(x, "v")))
		restore := put(x, "v")
		restore.Until, restore.Awaits = a.read(get(x)).Expires, wire.RestoredDate
		a.Pass(time.Second)
		a.reap()
		a.Clock = a.Time.Add(-txn.MaxSkew)
		a.do(restore)
		require.Zero(t, resultOf(a.expect(wire.VerdictRead, a.request(get(x)))).Ops[0].Kind)
	})
}

func TestNoCoordinatorLetsADateThatHasPassedComeAgain(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.do(lasting(time.Second, put(x, "v")))
	restore := put(x, "v")
	restore.Until = a.read(get(x)).Expires
	a.Pass(time.Second)
	a.reap()
	late, layer := a.At(), kv.NewLayer(a.State)
	late.Height, late.Clocks = late.Height+1, wire.Clocks{Slow: a.Time.Add(-txn.MaxSkew), Fast: a.Time.Add(-txn.MaxEarly)} // no voter takes less
	txn.Execute(layer, late, []wire.Entry{a.Vote(a.request(restore))})
	a.State.Write(layer.Changes())
	require.Equal(t, wire.KindValue, a.read(get(x)).Kind, "it is stored")
	a.Height, a.Clock = late.Height, late.Clocks.Slow
	require.Zero(t, resultOf(a.expect(wire.VerdictRead, a.request(get(x)))).Ops[0].Kind)
}

func TestATTLThatIsCountedAfreshGivesItsKeyANewVersion(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Clock = a.Time.Add(24 * time.Hour)
	a.do(lasting(time.Minute, put(x, "v")))
	misdated := a.read(get(x))
	a.Clock = 0
	a.reap()
	require.Less(t, a.read(get(x)).Expires, misdated.Expires)
	require.Greater(t, a.read(get(x)).Version, misdated.Version)
}

func TestAHoldFromAFalseLeapLetsNoGetSeeAnOverdueKey(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.do(lasting(time.Second, put(x, "v")))
	right := a.Time.Add(2 * time.Second)
	a.Time = right.Add(24 * time.Hour)
	a.movePin(1, wire.PinHeld, wire.PinHeld)
	a.Time = right
	a.Commit()
	_, answered := a.View().Answer(a.query(get(x)))
	require.False(t, answered)
}

func TestAShortLeapThatIsUndoneMakesNoNewDateOverdue(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Clock = a.Time.Add(10 * time.Minute)
	a.do(lasting(time.Second, put(x, "v")))
	a.Clock = a.Clock.Add(time.Second)
	a.reap()
	a.Clock = 0
	dated := put(x, "v")
	dated.Until = a.Time.Add(5 * time.Minute)
	a.do(dated)
	require.Equal(t, dated.Until, a.read(get(x)).Expires)
}
