package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestRequestsThatGaveUpHoldNoKey(t *testing.T) { giveUpAfterALeap(t, 0) }

func TestRequestsThatGaveUpHoldNoKeyOnceALeapHasSettled(t *testing.T) { giveUpAfterALeap(t, year) }

// giveUpAfterALeap has all voters' clocks ahead for hours. Once they are right, transfers and reads
// contend for two keys, and their clients give up. Ten minutes later one client is alone.
func giveUpAfterALeap(t *testing.T, leap time.Duration) {
	w, d, x, y := bank(t)
	for _, a := range w.arcs {
		a.wrong = leap
	}
	w.await(d, wire.ID{3}, timeout, get(x), get(y)) // the client learns of the leap
	for i := range 15 {
		require.Equal(t, Committed, w.await(d, txntest.ID(i), timeout, transfer(x, y, 10)...).Code)
		w.pass(10 * time.Minute)
	}
	for _, a := range w.arcs {
		a.wrong = 0
	}
	kinds := [][]wire.Op{transfer(x, y, 1), transfer(y, x, 1), {get(x), get(y)}}
	eachCommits := func(firstID int) {
		for i, ops := range kinds {
			var o Outcome
			for try := 0; try < 10 && o.Code != Committed; try++ {
				o = w.await(d, txntest.ID(firstID+i), timeout, ops...)
			}
			require.Equal(t, Committed, o.Code, "request %d: %s", firstID+i, o.Detail)
		}
	}
	eachCommits(50)
	for i := range 60 {
		w.After(200*time.Millisecond, d.Run(txntest.ID(100+i), nil, kinds[i%len(kinds)], timeout, func(Outcome) {}))
		w.pass(30 * time.Millisecond)
	}
	w.pass(10 * time.Minute)
	require.Zero(t, w.intents())
	eachCommits(200)
}
