package txn_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (a testArc) pinRequest(id uint64, want wire.PinPhase) wire.Txn {
	return a.request(wire.Op{Kind: wire.OpPin, Name: a.NameIn(a.Context.Arc, 0), Item: id, Limit: uint32(want), Amount: time.Hour.Milliseconds()})
}

// movePin gives the label that reads the pin.
func (a testArc) movePin(id uint64, want, expected wire.PinPhase) []byte {
	got := resultOf(a.expect(wire.VerdictCommitted, a.pinRequest(id, want))).Ops[0]
	require.EqualValues(a.T, expected, got.Number)
	return txn.PinLabel(id, got.Version)
}

func (a testArc) pin(id uint64) []byte {
	a.movePin(id, wire.PinHeld, wire.PinHeld)
	return a.movePin(id, wire.PinReleased, wire.PinReleased)
}

func (a testArc) pinLasts(label []byte) bool {
	answer, ok := txn.Answer(a.State, a.Context.Arc, a.query(wire.Op{Kind: wire.OpScan, Item: uint64(a.Context.Arc.Start), Label: label}))
	require.True(a.T, ok)
	return len(answer.Ops) > 0
}

// everything reads all of the app's keys and items in short pages, as a pin has them or as they are.
func (a testArc) everything(label []byte) (keys []wire.Listed, items []wire.Item) {
	for page := (wire.OpResult{More: true, Item: uint64(a.Context.Arc.Start)}); page.More; {
		page = a.read(wire.Op{Kind: wire.OpScan, Item: page.Item, Name: page.After, Limit: 7, Label: label})
		keys = append(keys, page.Keys...)
	}
	for _, key := range keys {
		for page, after := (wire.OpResult{More: true}), uint64(0); page.More; {
			page = a.read(wire.Op{Kind: wire.OpGet, Name: key.Name, Item: after, Limit: 5, Label: label})
			require.Equal(a.T, key.Version, page.Version)
			if items = append(items, page.Items...); page.More {
				after = items[len(items)-1].ID
			}
		}
	}
	return keys, items
}

func (a testArc) pinBytes() (bytes int) {
	a.State.Scan(kv.Prefixed([]byte("du")), func(key, value []byte) bool {
		if len(key) > 10 && (key[10] == 'p' || key[10] == 'k') {
			bytes += len(key) + len(value)
		}
		return true
	})
	return bytes
}

func TestAPinKeepsItsStateWhateverFollows(t *testing.T) {
	for seed := range uint64(4) {
		a, b, _, y := twoArcs(t)
		random := rand.New(rand.NewPCG(seed, 0))
		var names []wire.Name
		for i := range 30 {
			names = append(names, a.NameIn(a.Context.Arc, i))
		}
		write := func() {
			i := random.IntN(len(names))
			op := put(names[i], strings.Repeat("v", random.IntN(30_000)))
			switch items := a.read(get(op.Name)).Items; {
			case random.IntN(20) == 0:
				op = wire.Op{Kind: wire.OpDelete, Name: op.Name}
			case i%3 == 0:
				op = add(op.Name, 1)
			case i%3 == 1 && len(items) > 0 && random.IntN(3) == 0:
				op.Kind, op.Item = []wire.OpKind{wire.OpRemove, wire.OpReplace, wire.OpTrim}[random.IntN(3)], items[random.IntN(len(items))].ID
			case i%3 == 1:
				op.Kind = wire.OpAppend
			}
			if across := a.request(op, add(y, 1)); random.IntN(3) == 0 {
				a.resolve(across, b.expect(wire.VerdictCommitted, across, a.expect(wire.VerdictYes, across)))
			} else {
				a.do(op)
			}
		}
		type pinned struct {
			label []byte
			keys  []wire.Listed
			items []wire.Item
		}
		var pins []pinned
		for id := range uint64(4) {
			keys, items := a.everything(nil)
			pins = append(pins, pinned{a.pin(id), keys, items})
			for range 250 {
				write()
			}
		}
		a.expect(wire.VerdictYes, a.request(put(names[2], "locked"), add(y, 1)))
		for _, pin := range pins {
			keys, items := a.everything(pin.label)
			require.Equal(t, pin.keys, keys)
			require.Equal(t, pin.items, items)
		}
		a.sweepAfter(91 * time.Minute)
		require.Zero(t, a.pinBytes(), "a reader that has gone leaves nothing")
		require.False(t, a.pinLasts(pins[0].label))
	}
}

func TestAPinWaitsForIntentsAndHoldsWritesUntilItIsReleased(t *testing.T) {
	a, b, x, y := twoArcs(t)
	other := a.NameIn(a.Context.Arc, 1)
	payment := a.request(add(x, -1), add(y, 1))
	yes := a.expect(wire.VerdictYes, payment)
	a.movePin(1, wire.PinHeld, wire.PinDraining)
	a.movePin(1, wire.PinReleased, wire.PinDraining)
	a.expect(wire.VerdictWait, a.request(put(other, "v")))
	a.expect(wire.VerdictRetry, a.request(put(other, "v"), add(y, 1)))
	last := a.request(put(other, "v"), put(b.NameIn(b.Context.Arc, 1), "v"))
	a.expect(wire.VerdictRetry, last, b.expect(wire.VerdictYes, last))
	a.expect(wire.VerdictYes, a.request(get(other), get(b.NameIn(b.Context.Arc, 2))))

	a.resolve(payment, b.expect(wire.VerdictCommitted, payment, yes))
	label := a.movePin(1, wire.PinHeld, wire.PinHeld)
	require.False(t, a.pinLasts(label), "it may yet turn out not to be of the instant")
	a.expect(wire.VerdictWait, a.request(add(x, 5)))
	a.movePin(1, wire.PinReleased, wire.PinReleased)
	a.do(add(x, 5))
	require.EqualValues(t, -1, a.read(wire.Op{Kind: wire.OpGet, Name: x, Label: label}).Number)
	require.False(t, a.pinLasts(txn.PinLabel(1, 5)))
}

func TestAPinConcernsOnlyItsApp(t *testing.T) {
	a, _, x, y := twoArcs(t)
	app := a.Grant.Card.App
	a.expect(wire.VerdictYes, a.request(add(x, -1), add(y, 1)))
	a.Become(txntest.ID(99), 0)
	label := a.pin(1)
	a.movePin(2, wire.PinHeld, wire.PinHeld)
	a.Become(app, 0)
	a.do(put(a.NameIn(a.Context.Arc, 1), "v"))
	require.False(t, a.pinLasts(label))
}

func TestAHoldThatIsNotReleasedEndsAndCannotBePlayedAgain(t *testing.T) {
	for name, wait := range map[string]func(testArc){
		"time passes":       func(a testArc) { a.Time = a.Time.Add(txn.MaxHold) },
		"time stands still": func(a testArc) { a.sweepAfter(0) },
	} {
		t.Run(name, func(t *testing.T) {
			a, _, x, _ := twoArcs(t)
			hold := a.pinRequest(1, wire.PinHeld)
			hold.Deadline = a.Time.Add(txn.MaxLife)
			a.expect(wire.VerdictCommitted, hold)
			wait(a)
			a.do(put(x, "v"))
			require.False(t, a.pinLasts(a.movePin(1, wire.PinReleased, wire.PinEnded)))
			a.sweepAfter(0)
			a.vote(hold)
			a.do(put(x, "w"))
		})
	}
}

func TestAPinIsChargedToItsAppAndGivesWayToWrites(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		quota uint64
		full  bool
		keeps int
	}{"room in the quota": {quota: 12*mib + mib/2, keeps: 4}, "none": {quota: 8*mib + mib/2, keeps: 1}, "a full arc": {full: true, keeps: 1}} {
		t.Run(name, func(t *testing.T) {
			a := newArc(t, ring.Arc{})
			a.Become(txntest.ID(5), c.quota)
			rewrite := func(i int) { a.do(put(a.NameIn(ring.Arc{}, i), strings.Repeat("v", mib))) }
			for i := range 8 {
				rewrite(i)
			}
			for id := range uint64(3) { // each finds the room that the last gave back
				label := a.pin(id)
				a.Full = c.full
				for i := range 8 {
					rewrite(i)
					rewrite(i)
					require.Equal(t, i < c.keeps, a.pinLasts(label), i)
				}
				require.Zero(t, a.pinBytes())
			}
		})
	}
}

func TestAnAppHasAtMostFourPins(t *testing.T) {
	a := newArc(t, ring.Arc{})
	oldest, second := a.pin(0), a.pin(1)
	a.pin(2)
	a.pin(3)
	a.movePin(4, wire.PinHeld, wire.PinDraining)
	newest := a.pin(4)
	require.Equal(t, []bool{false, true, true}, []bool{a.pinLasts(oldest), a.pinLasts(second), a.pinLasts(newest)})
}

func TestASplitEndsAPinAndAChoreSweepsIt(t *testing.T) {
	a := newArc(t, ring.Arc{})
	for i := range 8 {
		a.do(put(a.NameIn(ring.Arc{}, i), "old"))
	}
	label := a.pin(1)
	for i := range 8 {
		a.do(put(a.NameIn(ring.Arc{}, i), "new"))
	}
	halves := a.Split()
	for _, half := range halves {
		require.False(t, testArc{half, a.requests}.pinLasts(label))
	}
	require.True(t, txn.HasDeadItems(a.State, halves[0].Arc))
	halves[0].Commit(txn.Unsigned(wire.StepForget, wire.Txn{}))
	require.Zero(t, a.pinBytes())
}

func TestAPinnedPageIsNotFreshWhileThePinsEndIsUnapplied(t *testing.T) {
	a := newArc(t, ring.Arc{})
	label := a.pin(1)
	layer, next := kv.NewLayer(a.State), a.Context
	next.Height++
	txn.Execute(layer, next, []wire.Entry{a.Vote(a.pinRequest(1, wire.PinEnded))})
	require.True(t, txn.Touches(layer, next.Arc, a.query(wire.Op{Kind: wire.OpScan, Item: math.MaxUint64, Label: label})))
}

func TestWhoMayPin(t *testing.T) {
	a := newArc(t, ring.Arc{})
	hold := a.pinRequest(1, wire.PinHeld)
	for _, device := range []wire.Device{{ReadOnly: true}, {Groups: []wire.ID{hold.Ops[0].Name.Group}}} {
		require.Error(t, txn.Permits(&wire.Grant{Card: a.Grant.Card, Device: &device}, &hold))
	}
	require.Error(t, a.Admit(a.Vote(a.request(hold.Ops[0], put(hold.Ops[0].Name, "v")))))
	require.NoError(t, a.Admit(a.Vote(hold)))
}

func TestAPinEndsRatherThanMakeOneBlockCopyWithoutBound(t *testing.T) {
	a := newArc(t, ring.Arc{})
	var deletes []wire.Op
	for i := range 50 {
		a.do(put(a.NameIn(ring.Arc{}, i), strings.Repeat("v", 1<<20)))
		deletes = append(deletes, wire.Op{Kind: wire.OpDelete, Name: a.NameIn(ring.Arc{}, i)})
	}
	label := a.pin(1)
	a.do(deletes...)
	require.False(t, a.pinLasts(label))
	require.Less(t, a.pinBytes(), 45<<20)
}

func TestAnotherAppsIntentsDoNotKeepAPinFromBeingFixed(t *testing.T) {
	a, b, x, y := twoArcs(t)
	app := a.Grant.Card.App
	payment := a.request(add(x, -1), add(y, 1))
	yes := a.expect(wire.VerdictYes, payment)
	a.Become(txntest.ID(99), 0)
	for i := range 40 {
		a.expect(wire.VerdictYes, a.request(put(a.NameIn(a.Context.Arc, i), strings.Repeat("v", 1<<20)), add(b.NameIn(b.Context.Arc, 0), 1)))
	}
	a.Become(app, 0)
	for range 8 {
		a.movePin(1, wire.PinHeld, wire.PinDraining)
	}
	a.resolve(payment, b.expect(wire.VerdictCommitted, payment, yes))
	for range 6 {
		a.vote(a.pinRequest(1, wire.PinHeld))
	}
	a.pin(1)
}

func TestWhatAPinKeepsMakesNoWriteFull(t *testing.T) {
	const mib = 1 << 20
	a, b, _, _ := twoArcs(t)
	a.Become(txntest.ID(5), 16*mib+mib/2)
	large := func(i int) wire.Op { return put(a.NameIn(a.Context.Arc, i), strings.Repeat("v", mib)) }
	for i := range 8 {
		a.do(large(i))
	}
	label := a.pin(1)
	for i := range 8 {
		a.do(large(i))
	}
	require.True(t, a.pinLasts(label))
	room := resultOf(a.vote(a.request(txn.AskRoom(large(0).Name.Group)...))).Ops[0]
	require.Greater(t, room.Number, int64(8*mib), "other arcs may borrow what the copies take")
	ops := []wire.Op{large(8), large(9), large(10), add(b.NameIn(b.Context.Arc, 0), 1)}
	a.expect(wire.VerdictRetry, a.request(ops...))
	require.False(t, a.pinLasts(label))
	a.Commit() // a block sweeps only so much
	a.Commit()
	a.expect(wire.VerdictYes, a.request(ops...))
}

// What it reads would have to be remembered, and the app has no room for that even without the copies.
func TestAWriteThatCannotFitAnywayEndsNoPin(t *testing.T) {
	const mib = 1 << 20
	a, _, _, _ := twoArcs(t)
	a.Become(txntest.ID(5), 4*mib+mib/2)
	var gets []wire.Op
	for i := range 4 {
		a.do(put(a.NameIn(a.Context.Arc, i), strings.Repeat("v", mib)))
		gets = append(gets, get(a.NameIn(a.Context.Arc, i)))
	}
	counter := add(a.NameIn(a.Context.Arc, 9), 1)
	a.do(gets[0], gets[1], counter)
	label := a.pin(1)
	a.do(counter)
	a.expect(wire.VerdictFull, a.request(append(gets, counter)...))
	require.True(t, a.pinLasts(label))
}
