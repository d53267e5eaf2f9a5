package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestEachReadOfBusyKeysGetsItsTurn(t *testing.T) {
	w, reader, x, y := bank(t)
	w.readAmongAdds(reader, x, y)
}

func TestEachReadOfBusyKeysGetsItsTurnThoughItsClockIsFast(t *testing.T) {
	w, reader, x, y := bank(t)
	misset(reader, 10*time.Second)
	w.readAmongAdds(reader, x, y)
}

func TestEachReadOfBusyKeysGetsItsTurnOnceALeapHasSettled(t *testing.T) {
	w, reader, x, y := bank(t)
	for _, a := range w.arcs {
		a.wrong = year
	}
	w.await(reader, wire.ID{3}, timeout, get(x), get(y)) // the client learns of the leap
	for i := range 15 {
		require.Equal(t, Committed, w.await(reader, txntest.ID(i), timeout, add(x, 1), add(y, 1)).Code)
		w.pass(10 * time.Minute)
	}
	for _, a := range w.arcs {
		a.wrong = 0
	}
	w.readAmongAdds(reader, x, y)
}

// readAmongAdds has eight clients keep adding to two keys, while another reads both.
func (w *world) readAmongAdds(reader *Driver, x, y wire.Name) {
	ids := 100
	newID := func() wire.ID { ids++; return txntest.ID(ids) }
	adds, reads := []wire.Op{add(x, 1), add(y, 1)}, []wire.Op{get(x), get(y)}
	require.Equal(w.T, Committed, w.await(reader, newID(), timeout, reads...).Code, "set-up: it can read while alone")
	w.pass(10 * time.Second)

	var keepAdding func(d *Driver)
	keepAdding = func(d *Driver) {
		d.Run(newID(), nil, adds, timeout, func(Outcome) { w.After(10*time.Millisecond, func() { keepAdding(d) }) })
	}
	for range 8 {
		keepAdding(w.newDriver())
	}
	w.pass(time.Second)
	const tries = 20
	answered := 0
	for range tries {
		if w.await(reader, newID(), timeout, reads...).Code == Committed {
			answered++
		}
	}
	require.Equal(w.T, tries, answered)
}
