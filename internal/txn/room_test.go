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

func remove(name wire.Name) wire.Op { return wire.Op{Kind: wire.OpDelete, Name: name} }

func exists(name wire.Name) []wire.Check { return []wire.Check{{Kind: wire.CheckExists, Name: name}} }

// until repeats a request while it commits, and gives the verdict that ended that.
func (a testArc) until(most int, request func(i int) wire.Txn) wire.Verdict {
	for i := range most {
		if verdict := resultOf(a.vote(request(i))).Verdict; verdict != wire.VerdictCommitted {
			return verdict
		}
	}
	return wire.VerdictCommitted
}

func TestAQuotaForTheWholeRingIsSharedByItsArcs(t *testing.T) {
	r := newArc(t, ring.Arc{})
	card := r.Grant.Card
	card.QuotaBytes, card.WholeRing = 1e6, true
	r.Carry(card)
	saved := 0
	for _, arc := range ring.Divide(2) {
		a := testArc{r.NewArc(arc), r.requests}
		require.Equal(t, wire.VerdictFull, a.until(200, func(i int) wire.Txn {
			saved += 10_000
			return a.request(put(a.NameIn(arc, i), strings.Repeat("v", 10_000)))
		}))
		saved -= 10_000
	}
	require.InDelta(t, 950_000, saved, 50_000)
}

func TestPendingIntentsCannotPassTheQuota(t *testing.T) {
	a, _, _, y := twoArcs(t)
	a.Become(a.Grant.Card.App, 25_000)
	for i, want := range []wire.Verdict{wire.VerdictYes, wire.VerdictYes, wire.VerdictFull} {
		a.expect(want, a.request(put(a.NameIn(a.Context.Arc, i), strings.Repeat("v", 10_000)), get(y)))
	}
}

func TestWhatIsNoKeyStillStopsAtTheOverdraft(t *testing.T) {
	large := strings.Repeat("v", 100_000)
	for name, request := range map[string]func(a testArc, x, y wire.Name) wire.Txn{
		"results": func(a testArc, x, _ wire.Name) wire.Txn { return a.request(get(x), put(x, large)) },
		"intents": func(a testArc, x, y wire.Name) wire.Txn {
			return a.request(get(a.NameIn(a.Context.Arc, *a.requests%64)), put(y, large))
		},
		"ids":      func(a testArc, x, _ wire.Name) wire.Txn { return a.request(remove(a.NameIn(a.Context.Arc, 1))) },
		"failures": func(a testArc, x, _ wire.Name) wire.Txn { return a.request(add(x, 1)) },
		"refusals": func(a testArc, _, _ wire.Name) wire.Txn {
			return a.request(put(a.NameIn(a.Context.Arc, 1), large[:1000]))
		},
	} {
		for limit, full := range map[string]bool{"quota": false, "full": true} {
			t.Run(name+" and "+limit, func(t *testing.T) {
				t.Parallel()
				a, _, x, y := twoArcs(t)
				a.do(put(x, large))
				if a.Full = full; !full {
					a.Become(a.Grant.Card.App, 100_200)
				}
				batch, last := make([]wire.Txn, 1), wire.Verdict(0)
				if len(request(a, x, y).Ops) == 1 {
					batch = make([]wire.Txn, txn.MaxBatch)
				}
				for blocks := 0; last != wire.VerdictWait && last != wire.VerdictFull || len(batch) > 1 && last != wire.VerdictWait; blocks++ {
					require.Less(t, blocks, 2000)
					for i := range batch {
						batch[i] = request(a, x, y)
					}
					a.Tally.Debt = 0 // nothing has lapsed, and looking would only slow the test
					last = resultOf(a.Commit(a.Vote(batch...))[0]).Verdict
				}
				require.Less(t, a.stored(), 8<<20+2*len(large))
				a.do(remove(x))
				a.expect(wire.VerdictRead, a.request(get(x)))
			})
		}
	}
}

func TestAnOverdraftEndsWhenItsMemosLapse(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Become(a.Grant.Card.App, 2<<20)
	a.do(put(x, megabyte))
	require.Equal(t, wire.VerdictFull, a.until(9, func(int) wire.Txn { return a.request(get(x), put(x, megabyte)) }))
	a.Pass(2 * txn.Memory)
	a.do(get(x), put(x, megabyte))
}

func TestDeletedItemsCountUntilTheyAreSwept(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Become(a.Grant.Card.App, 20<<20)
	fill := func(int) wire.Txn {
		return a.request(wire.Op{Kind: wire.OpAppend, Name: x, Value: wire.Blob(megabyte)})
	}
	require.Equal(t, wire.VerdictCommitted, a.until(19, fill))
	big := put(a.NameIn(a.Context.Arc, 1), megabyte)
	receipts := a.Commit(a.Vote(a.request(remove(x))), a.Vote(a.request(big), fill(0), fill(0), fill(0), fill(0)))
	require.Equal(t, wire.VerdictFull, resultOf(receipts[5]).Verdict)
	a.sweepAfter(time.Minute)
	require.Equal(t, wire.VerdictCommitted, a.until(14, fill))
}

func TestNoAppFillsAnArcForTheOthers(t *testing.T) {
	a := newArc(t, ring.Arc{})
	page := strings.Repeat("v", 10_000)
	grow := func(app byte) (saved int) {
		a.Become(wire.ID{app}, 0)
		a.until(1000, func(i int) wire.Txn {
			saved = i
			return a.request(put(wire.Name{Group: txntest.ID(*a.requests)}, page))
		})
		return saved
	}
	grow(1)
	a.Full = true
	before := a.Tally.Bytes
	require.Zero(t, grow(1))
	for app, least := range []int{14, 7, 3} {
		require.GreaterOrEqual(t, grow(byte(2+app)), least, "each leaves as much as it takes")
	}
	for app := range 20 {
		grow(byte(5 + app))
	}
	require.Less(t, a.Tally.Bytes, before+before/25, "holders say that they are full with 5% left")
}

func TestAnOverdraftSaysHowLongRequestsAreKept(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	a.Become(a.Grant.Card.App, 2<<20)
	a.do(put(x, megabyte))
	a.until(9, func(int) wire.Txn { return a.request(get(x), put(x, megabyte)) })
	detail := resultOf(a.expect(wire.VerdictFull, a.request(get(x), put(x, megabyte)))).Detail
	require.Contains(t, detail, "at least 91 minutes")
	require.True(t, txn.FullOfRequests(detail))
}

func TestAnAppWithNoRoomForRequestsCanStillDeleteSmallKeys(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	large := a.NameIn(a.Context.Arc, 1)
	a.do(add(x, 1), put(large, megabyte))
	for range 7 {
		a.do(add(x, 1), get(large))
	}
	a.Become(a.Grant.Card.App, 1000)
	version := wire.Op{Kind: wire.OpGet, Name: x, Amount: wire.WantVersion}
	a.expect(wire.VerdictFull, a.request(get(large), remove(x)))
	a.do(version, remove(x))
	a.expect(wire.VerdictFull, a.request(version, remove(x)))
}

func TestAnAppThatIsFarOverALoweredQuotaIsToldFullAndCanWithdraw(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	large := a.NameIn(a.Context.Arc, 1)
	a.do(put(large, megabyte))
	for range 9 {
		a.do(add(x, 1), get(large))
	}
	a.Become(a.Grant.Card.App, 1000)
	a.expect(wire.VerdictFull, a.request(add(x, 1)))
	require.Equal(t, txn.FateWithdrawn, a.withdraw(a.request(add(x, 1)), x))
}
