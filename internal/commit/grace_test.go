package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// youngNotes has a note that another driver has just written.
type youngNotes struct {
	sharedNotes
	now     func() time.Duration
	written time.Duration
}

func (n *youngNotes) Age(string) time.Duration { return n.now() - n.written }

func TestAWriteThatAnotherDriverHasJustNotedIsWithdrawnOnlyIfItDoesNotEnd(t *testing.T) {
	for ends, balance := range map[bool]int{true: 1001, false: 1000} {
		h := newHeldUp(t)
		require.Equal(t, Unknown, h.await(h.driver, wire.ID{9}, time.Second, add(h.x, 1)).Code)
		h.restart()
		notes := &youngNotes{now: h.Elapsed, written: h.Elapsed()}
		h.driver.UseNotebook(notes)
		h.machine.mute = false
		settled := false
		h.driver.Settle(host.NewID(h), nil, []wire.Op{get(h.x)}, func(why *wire.Refusal) { settled = why == nil })
		h.pass(slowAfter / 2)
		require.False(t, settled)
		if notes.erased = ends; ends {
			h.arcs[0].Commit(h.kept[0])
			h.pass(2 * graceStep)
		} else {
			h.pass(slowAfter)
		}
		require.True(t, settled)
		h.playAll()
		require.EqualValues(t, balance, h.balance(h.x))
	}
}
