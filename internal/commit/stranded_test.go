package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAReadLeavesNoLockIfAnotherArcGoesOutAfterItsProbe(t *testing.T) {
	w, _, x, y := bank(t)
	m := &machine{laptop: laptop{worldPost: w.newPost(true)}, leaked: func(entry wire.Entry) {
		w.arcs[1].out = w.arcs[1].out || entry.Step == wire.StepVote
	}}
	require.Equal(t, Unavailable, w.await(newDriver(m, m, w.Trust, w.Signer, &w.Grant), wire.ID{2}, timeout, get(x), get(y)).Code)
	w.pass(2 * time.Minute)
	require.Equal(t, Committed, w.await(w.newDriver(), wire.ID{3}, timeout, add(x, 1)).Code, "a write to the key that was read")
}

func TestAWriteThatAnArcFarAheadDatedIsWithdrawnWithoutThatArc(t *testing.T) {
	if openbug.Fails(t, "J28", "the key in the other arc is still locked") {
		return
	}
	h := newHeldUp(t)
	h.machine.mute, h.arcs[1].wrong = false, 3*time.Hour
	h.await(h.driver, wire.ID{7}, timeout, add(h.y, 0))
	require.Equal(t, Committed, h.await(h.driver, wire.ID{7}, timeout, add(h.y, 0)).Code)
	h.machine.mute = true
	require.Equal(t, Unknown, h.await(h.driver, wire.ID{9}, time.Second, add(h.x, 1), add(h.y, 1)).Code)
	h.arcs[1].out = true
	require.True(t, h.settle(get(h.x)), "the key in the other arc is still locked")

	h.ops = []wire.Op{add(h.x, 1), add(h.y, 1)}
	h.play(h.kept[0])
	require.EqualValues(t, 1000, h.balance(h.x))
}
