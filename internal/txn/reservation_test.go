package txn_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (a testArc) reserving(step wire.ReserveStep, run uint64, levels ...int64) wire.Txn {
	var asked *wire.Levels
	if len(levels) > 0 {
		asked = new(wire.Levels)
		copy(asked[:], levels)
	}
	return a.request(txn.Reserve(a.NameIn(a.Context.Arc, 0), step, run, a.Context.Arc.Depth, asked))
}

func (a testArc) reserve(step wire.ReserveStep, run uint64, levels ...int64) wire.OpResult {
	return resultOf(a.expect(wire.VerdictCommitted, a.reserving(step, run, levels...))).Ops[0]
}

func (a testArc) reserved() int64 { return int64(txn.Reserved(a.State, a.Context.Arc, a.Time)) }

// grow puts new keys of 100 kB until one is refused, and gives how many it has saved.
func (a testArc) grow() (saved int) {
	require.Equal(a.T, wire.VerdictFull, a.until(1000, func(i int) wire.Txn {
		saved = i
		name := a.NameIn(a.Context.Arc, 0)
		name.Key = txntest.ID(*a.requests)
		return a.request(put(name, strings.Repeat("v", 100_000)))
	}))
	return saved
}

func TestWhatAnImportDeletesStaysItsOwnInAFullArc(t *testing.T) {
	a := newArc(t, ring.Arc{})
	for i := range 10 {
		a.do(put(a.NameIn(ring.Arc{}, i), megabyte))
	}
	a.Full = true
	a.reserve(wire.ReserveTake, 1)
	a.expect(wire.VerdictFull, a.reserving(wire.ReserveKeep, 1, 11<<20))
	require.EqualValues(t, 10_050_000, a.reserve(wire.ReserveKeep, 1, 10_050_000).Number)
	require.Zero(t, a.grow())
	for i := range 10 {
		a.do(remove(a.NameIn(ring.Arc{}, i)))
	}
	require.InDelta(t, 10_050_000, a.reserved(), 10_000, "holders count it")
	require.Equal(t, 100, a.grow())
	require.Less(t, a.reserved(), int64(50_000))
	a.do(add(a.NameIn(ring.Arc{}, 0), 1)) // what it has drawn leaves it room to remember requests
	a.reserve(wire.ReserveEnd, 1)
	require.Zero(t, a.reserved())
	require.Zero(t, a.grow())
}

func TestAnAppCannotRaiseItsLevelAgainAndAgainInAFullArc(t *testing.T) {
	a := newArc(t, ring.Arc{})
	a.do(put(a.NameIn(ring.Arc{}, 1), megabyte))
	a.Full = true
	for range 50 {
		a.reserve(wire.ReserveTake, 1)
		a.vote(a.reserving(wire.ReserveKeep, 1, int64(a.stored())+120_000))
		a.grow()
		a.reserve(wire.ReserveEnd, 1)
	}
	require.Less(t, a.stored(), len(megabyte)+300_000)
}

func TestALargeAskIsGrantedOnlyIfHoldersHaveHadTimeToRefuseIt(t *testing.T) {
	const level = 50 << 20
	for _, refused := range []bool{false, true} {
		a := newArc(t, ring.Arc{})
		a.reserve(wire.ReserveTake, 1)
		require.EqualValues(t, 3<<20, a.reserve(wire.ReserveKeep, 1, 3<<20).Number, "that is no more than a write")
		require.Equal(t, wire.OpResult{Version: 1, Number: 3 << 20, More: true}, a.reserve(wire.ReserveKeep, 1, level))
		require.InDelta(t, level, a.reserved(), 10_000)
		a.Pass(txn.Ripening - time.Second)
		require.True(t, a.reserve(wire.ReserveKeep, 1).More)
		a.Full = refused
		a.Pass(time.Second)
		a.Full = false
		want := map[bool]int64{false: level, true: 3 << 20}[refused]
		require.Equal(t, wire.OpResult{Version: 1, Number: want}, a.reserve(wire.ReserveKeep, 1))
		require.InDelta(t, want, a.reserved(), 10_000)
	}
}

func TestARunThatIsTakenOverCanNeitherWriteNorGiveTheRoomBack(t *testing.T) {
	a := newArc(t, ring.Arc{})
	x := a.NameIn(ring.Arc{}, 1)
	writeAs := func(run uint64) *wire.Result {
		write := a.request(add(x, 1))
		write.Checks = []wire.Check{{Kind: wire.CheckReserved, Name: x, Version: run}}
		return resultOf(a.vote(write))
	}
	first := a.reserving(wire.ReserveTake, 1)
	a.expect(wire.VerdictCommitted, first)
	a.reserve(wire.ReserveKeep, 1, 1000)
	require.Equal(t, wire.VerdictCommitted, writeAs(1).Verdict)
	require.EqualValues(t, 1, a.reserve(wire.ReserveJoin, 3).Version)
	require.Equal(t, wire.OpResult{Version: 1, Number: 1000}, a.reserve(wire.ReserveTake, 2))
	a.vote(first) // a liar plays it again
	a.reserve(wire.ReserveEnd, 1)
	require.Equal(t, txn.TakenOver, writeAs(1).Detail)
	require.Equal(t, wire.VerdictCommitted, writeAs(2).Verdict)
	a.reserve(wire.ReserveEnd, 2)
	a.reserve(wire.ReserveKeep, 1, 1000)
	require.Equal(t, txn.TakenOver, writeAs(1).Detail, "a renewal makes none")
}

func TestSplitsDivideAReservationByWhereItsKeysGo(t *testing.T) {
	a := newArc(t, ring.Arc{})
	a.reserve(wire.ReserveTake, 1)
	a.reserve(wire.ReserveKeep, 1, 0, 100_000, 0, 0, 0, 0, 0, 2_000_000)
	arcs := []testArc{a}
	for _, want := range [][]int64{{100_000, 2_000_000}, {100_000, 0, 0, 2_000_000}, {0, 100_000, 0, 0, 0, 0, 0, 2_000_000}} {
		var halves []testArc
		var got []int64
		for _, arc := range arcs {
			for _, split := range arc.Split() {
				half := testArc{split, a.requests}
				require.Nil(t, half.Split(), "its upper half would lose it")
				level := half.reserve(wire.ReserveKeep, 1)
				require.EqualValues(t, 1, level.Version)
				halves, got = append(halves, half), append(got, level.Number)
			}
		}
		require.Equal(t, want, got)
		arcs = halves
	}
	require.EqualValues(t, 2_000_000, resultOf(arcs[7].vote(a.request(txn.Reserve(a.NameIn(arcs[7].Context.Arc, 0), wire.ReserveKeep, 1, 2, &wire.Levels{3e6})))).Ops[0].Number,
		"levels for its parent count for nothing")
}

func TestReservationsAndAsksLapse(t *testing.T) {
	a := newArc(t, ring.Arc{})
	a.reserve(wire.ReserveTake, 1)
	a.reserve(wire.ReserveKeep, 1, 1e6)
	a.reserve(wire.ReserveKeep, 1, 1e9)
	a.Pass(5 * time.Minute)
	require.InDelta(t, 1e6, a.reserved(), 10_000)
	a.Pass(txn.ReservationLife - time.Hour)
	require.EqualValues(t, 1e6, a.reserve(wire.ReserveKeep, 1).Number)
	require.Zero(t, txn.Reserved(a.State, ring.Arc{}, a.Time.Add(txn.ReservationLife+time.Second)), "an idle arc's holders go by their clocks")
	a.Pass(txn.ReservationLife + time.Minute)
	require.Equal(t, wire.OpResult{}, a.reserve(wire.ReserveKeep, 1))
}

func TestAnAppReservesAboutTwiceItsShareAtMostAndCannotThenLendItAway(t *testing.T) {
	const share = 100 << 20
	a, _, x, y := twoArcs(t)
	card := a.Grant.Card
	card.QuotaBytes, card.WholeRing = 2*share, true
	a.Carry(card)
	a.reserve(wire.ReserveTake, 1)
	greedy := a.reserving(wire.ReserveKeep, 1, 3*share)
	require.InDelta(t, 2*share, txn.RoomWanted(&greedy, resultOf(a.expect(wire.VerdictFull, greedy))), 5<<20, "a loan would help")
	a.reserve(wire.ReserveKeep, 1, 2*share)
	a.expect(wire.VerdictFull, a.request(txn.Lend(x.Group, y.Group, txn.WholeQuota/4)...))
	a.reserve(wire.ReserveEnd, 1)
	a.expect(wire.VerdictYes, a.request(txn.Lend(x.Group, y.Group, txn.WholeQuota/4)...))
}

func TestOnlyAWriterOfTheWholeAppReserves(t *testing.T) {
	a := newArc(t, ring.Arc{})
	step := a.reserving(wire.ReserveTake, 1, 5)
	require.NoError(t, txn.Validate(&step))
	for _, device := range []wire.Device{{ReadOnly: true, Snapshots: true}, {Groups: []wire.ID{step.Ops[0].Name.Group}}} {
		require.Error(t, txn.Permits(&wire.Grant{Card: a.Grant.Card, Device: &device}, &step))
	}
	for _, bad := range []wire.Txn{a.reserving(wire.ReserveKeep, 1, -1), a.reserving(wire.ReserveKeep, 1, 1<<62), a.request(step.Ops[0], step.Ops[0])} {
		require.Error(t, txn.Validate(&bad))
	}
}
