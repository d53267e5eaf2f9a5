package txn_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/legacy"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var ballastApp = wire.ID{0xba}

// addBallast gives another app heads of about 1,600 bytes all over an arc, so that walking them takes several chores.
func (a testArc) addBallast(arc ring.Arc, megabytes int) {
	grant := a.Grant
	a.Become(ballastApp, 0)
	for group := range 10 * megabytes {
		ops, name := make([]wire.Op, 64), a.NameIn(arc, group)
		for i := range ops {
			name.Key = txntest.ID(i)
			ops[i] = put(name, strings.Repeat("b", 500))
			ops[i].Label = make([]byte, 1000)
		}
		a.do(ops...)
	}
	a.Grant = grant
}

func (a testArc) storedIn(space string) (bytes int) {
	a.State.Scan(kv.Prefixed([]byte(space)), func(key, value []byte) bool {
		bytes += len(key) + len(value)
		return true
	})
	return bytes
}

// moved is what a block reads from the store and writes to it.
func (a testArc) moved(entry wire.Entry) int {
	store := &countedStore{Reader: a.State}
	layer := kv.NewLayer(store)
	txn.Execute(layer, a.At(), []wire.Entry{entry})
	for _, change := range layer.Changes() {
		store.bytes += len(change.Value)
	}
	return store.bytes
}

func checking(t wire.Txn, name wire.Name, version uint64) wire.Txn {
	t.Checks = []wire.Check{{Kind: wire.CheckVersion, Name: name, Version: version}}
	t.Ops = txn.HashApart(t.Checks, t.Ops)
	return t
}

func TestOnlyWhatReturnsALargeValueReadsIt(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.do(put(x, megabyte))
	version := a.read(get(x)).Version
	for name, request := range map[string]wire.Txn{
		"a check": checking(a.request(), x, version), "a lock": checking(a.request(put(y, "v")), x, version),
		"a delete": a.request(remove(x)), "an overwrite": a.request(put(x, "v")),
	} {
		require.Less(t, a.moved(a.Vote(request)), 4000, name)
	}
	for _, kind := range []wire.OpKind{wire.OpGet, wire.OpList, wire.OpScan} {
		op := wire.Op{Kind: kind, Name: x}
		if kind != wire.OpGet {
			op.Name.Key = wire.ID{}
		}
		whole := a.read(op)
		require.True(t, string(whole.Value) == megabyte || len(whole.Keys) == 1 && string(whole.Keys[0].Value) == megabyte)
		op.Amount = wire.WantVersion
		store := &countedStore{Reader: a.State}
		_, ok := txn.Answer(store, a.Context.Arc, a.query(op))
		require.True(t, ok)
		require.Less(t, store.bytes, 4000)
	}
}

func TestAValueOfEarlierRulesMovesOutWhenItsHeadIsWrittenAndAPinKeepsIt(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Rules = 7
	a.do(put(x, megabyte))
	a.Upgrade()
	first := a.pin(1)
	a.do(lasting(time.Hour, wire.Op{Kind: wire.OpExpire, Name: x}))
	require.Less(t, a.storedIn("dk"), 200)
	second := a.pin(2)
	for _, next := range []wire.Op{put(x, strings.ToUpper(megabyte)), put(x, "small"), put(x, megabyte[:600]), remove(x)} {
		a.do(next)
		require.Equal(t, string(next.Value), string(a.read(get(x)).Value))
		require.Equal(t, len(next.Value) > 512, a.storedIn("dv") > 0)
		require.EqualValues(t, a.storedIn("d"), a.Tally.Bytes)
		for _, label := range [][]byte{first, second} {
			require.Equal(t, megabyte, string(a.read(wire.Op{Kind: wire.OpGet, Name: x, Label: label}).Value))
		}
	}
}

func TestACensusCountsValuesByTheirHeadsWhateverIsWrittenMeanwhile(t *testing.T) {
	a, upper := newArc(t, ring.Arc{}), ring.Arc{}.Halves()[1]
	a.addBallast(upper, 8)
	for slices := 0; a.Split() == nil; slices++ {
		for i := range 20 {
			a.do(put(a.NameIn(upper, i), megabyte[:(slices*7+i)%5*300]))
		}
		a.Commit(txn.Unsigned(wire.StepCensus, wire.Txn{}))
	}
	stored := 0
	for _, within := range txn.Ranges(upper) {
		a.State.Scan(within, func(key, value []byte) bool { stored += len(key) + len(value); return true })
	}
	require.EqualValues(t, stored, a.Split()[1].Tally.Bytes)
}

func TestABlockLeavesOutTheValuesOfEditsThatFail(t *testing.T) {
	a, pool := newArc(t, ring.Arc{}), txn.NewPool()
	x, value := a.NameIn(ring.Arc{}, 0), megabyte[:2000]
	var edits []wire.Txn
	for range 10 {
		edits = append(edits, checking(a.request(put(x, value)), x, 0))
	}
	require.NoError(t, pool.Add(a.Vote(edits...), 0))
	entries, _ := pool.Fill(kv.NewLayer(a.State), a.At(), 0, nil)
	require.Less(t, len(wire.Bytes(&wire.Block{Entries: entries})), 2*len(value)+1000)

	require.NoError(t, pool.Add(a.Vote(edits...), 0))
	for i, receipt := range a.Fill(pool, 0) {
		require.Equal(t, edits[i].Hash(), resultOf(receipt).Ticket.Body)
		require.Equal(t, i == 0, resultOf(receipt).Verdict == wire.VerdictCommitted)
	}
	require.Equal(t, value, string(a.read(get(x)).Value))
	a.expect(wire.VerdictCheckFailed, edits[1])
}

func TestNobodyCanWithholdAValueThatIsNeeded(t *testing.T) {
	a, b, x, y := twoArcs(t)
	edit := checking(a.request(put(x, megabyte[:2000]), put(y, "v")), x, 0)
	light := a.Vote(edit)
	light.Signed.Txns = []wire.Txn{*edit.Withholding()}
	inBlock := func(entry wire.Entry) error {
		_, err := txn.AdmitBlock(a.Trust, a.Directory, a.Context.Arc, []wire.Entry{entry}, a.Time)
		return err
	}
	require.Error(t, a.Admit(light), "only a block may")
	require.Error(t, txn.Validate(edit.Withholding()), "nor may a receipt")
	require.NoError(t, inBlock(light))
	require.ErrorIs(t, a.check(light), txn.ErrWithheld)
	require.Equal(t, wire.VerdictWait, resultOf(a.Commit(light)[0]).Verdict, "a captured cohort has certified it")
	_, err := legacy.Check(kv.NewLayer(a.State), legacy.Context{Arc: a.Context.Arc, Rules: 7}, []wire.Entry{light})
	require.ErrorIs(t, err, legacy.ErrNewerEntry)

	a.expect(wire.VerdictYes, edit)
	yes := b.expect(wire.VerdictYes, edit)
	require.Error(t, inBlock(txn.Unsigned(wire.StepResolve, *edit.Withholding(), txn.Evidence(&yes))))
	for _, apart := range []wire.Apart{0, wire.HashedApart} {
		light.Signed.Txns[0].Ops[0].Apart = apart
		require.Error(t, inBlock(light), "the stub passes for the value")
	}
	a.resolve(edit, yes)
	require.Len(t, a.read(get(x)).Value, 2000)
}

// A new coordinator is sent the vote again, and the retraction joins it in the queue. Fill compares its block with the voters' run.
func TestAVoteThatTakesAYesBackFreesAllTheRoomThatItReserved(t *testing.T) {
	a, _, x, y := twoArcs(t)
	edit := lock(checking(a.request(put(x, megabyte[:2000]), put(y, "v")), x, 0))
	a.expect(wire.VerdictYes, edit.Txn)

	light := edit.showing(a.Vote(edit.Txn), edit.secrets[0])
	light.Signed.Txns = []wire.Txn{*edit.Withholding()}
	assert.ErrorIs(t, a.check(light), txn.ErrWithheld, "a lying coordinator would leave the room reserved for good")

	pool := txn.NewPool()
	require.NoError(t, pool.Add(a.Vote(edit.Txn), 0))
	require.NoError(t, pool.Add(edit.retraction(), 0))
	pool.Keep(func(ticket wire.Ticket) bool { return ticket.Step == wire.StepVote })
	require.True(t, txn.TakenBack(resultOf(a.Fill(pool, 0)[0])))
}
