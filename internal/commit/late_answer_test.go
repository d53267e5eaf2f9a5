package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The ring is so young that the sender dates its first attempt by its own clock, which says nothing of when the call began.
func TestANamedWriteFromASlowClockIsServedInAYoungRing(t *testing.T) {
	w, _, x, _ := bank(t)
	w.arcs[0].Cohort.Epoch, w.arcs[0].Cohort.Start.Time = 0, txntest.Epoch
	w.pass(2 * time.Minute)
	d := w.newDriver()
	misset(d, -2*time.Minute)
	require.Equal(t, Committed, w.await(d, wire.ID{9}, timeout, add(x, 1)).Code)
}

// pausedPost stops its machine just before the next answer comes, which is then heard on waking.
type pausedPost struct {
	*machine
	pause time.Duration
}

func (p *pausedPost) submit(at ring.Position, entry wire.Entry, insists bool, done func(courier.Delivery)) errand {
	return p.machine.submit(at, entry, insists, func(d courier.Delivery) {
		p.sleep(p.pause)
		p.pause = 0
		p.After(0, func() { done(d) })
	})
}

// Every clock is right, and the machine has been awake for ten seconds when the last write begins.
func TestANamedWriteIsServedAfterAnAnswerWasHeardLate(t *testing.T) {
	for _, pause := range []time.Duration{0, 70 * time.Second} {
		h := newHeldUp(t)
		h.machine.mute = false
		post := &pausedPost{machine: h.machine}
		d := newDriver(h.machine, post, h.Trust, h.Signer, &h.Grant)
		require.Equal(t, Committed, h.await(d, wire.ID{9}, timeout, add(h.x, 1)).Code)
		post.pause = pause
		d.Run(wire.ID{10}, nil, []wire.Op{add(h.x, 1)}, timeout, func(Outcome) {})
		h.busy(pause+10*time.Second, time.Second)
		outcome := h.await(d, wire.ID{11}, timeout, add(h.x, 1))
		require.Equal(t, Committed, outcome.Code, "after a pause of %v: %+v", pause, outcome)
	}
}

// hearLate gives a new driver whose last answer was heard 70 s late. It has heard one before that, unless it is fresh.
func (h *heldUp) hearLate(t *testing.T, fresh bool) *Driver {
	h.machine.mute = false
	post := &pausedPost{machine: h.machine}
	d := newDriver(h.machine, post, h.Trust, h.Signer, &h.Grant)
	if fresh { // so that it need not ask for the time first
		h.arcs[0].Cohort.Epoch, h.arcs[0].Cohort.Start.Time = 0, wire.TimeOf(h.Now())
	} else {
		require.Equal(t, Committed, h.await(d, wire.ID{9}, timeout, add(h.x, 1)).Code)
	}
	post.pause = 70 * time.Second
	call, ended := CallNow(h.machine), false
	call.NewID = true
	d.RunSince(call, wire.ID{10}, nil, []wire.Op{add(h.x, 1)}, timeout, func(Outcome) { ended = true })
	for !ended {
		h.pass(time.Millisecond)
	}
	return d
}

func TestANamedWriteIsServedAfterAClientsFirstAnswerWasHeardLate(t *testing.T) {
	h := newHeldUp(t)
	d := h.hearLate(t, true)
	h.pass(10 * time.Second)
	require.Equal(t, Committed, h.await(d, wire.ID{11}, timeout, add(h.x, 1)).Code)
}

func TestANamedWriteIsServedJustAfterAnAnswerWasHeardLate(t *testing.T) {
	h := newHeldUp(t)
	require.Equal(t, Committed, h.await(h.hearLate(t, false), wire.ID{11}, timeout, add(h.x, 1)).Code, "the write after the late answer")
}

func TestANamedWriteIsServedInEachPartOfAnArcThatSplitWhileItsAnswerWasLate(t *testing.T) {
	h := newHeldUp(t)
	d, whole := h.hearLate(t, false), h.arcs[0].Context.Arc
	for range 2 {
		h.splitAll()
	}
	h.pass(10 * time.Second)
	parts := 0
	for _, a := range h.arcs {
		if whole.Covers(a.Context.Arc) {
			parts++
			require.Equal(t, Committed, h.await(d, wire.ID{11, byte(parts)}, timeout, add(h.NameIn(a.Context.Arc, 1), 1)).Code, a.Context.Arc)
		}
	}
	require.Equal(t, 4, parts)
}

func TestANamedWriteIsServedAfterALateAnswerAndAnOutage(t *testing.T) {
	h := newHeldUp(t)
	d := h.hearLate(t, false)
	h.arcs[0].out = true
	h.pass(30 * time.Second)
	h.arcs[0].out = false
	h.pass(30 * time.Second)
	require.Equal(t, Committed, h.await(d, wire.ID{11}, timeout, add(h.x, 1)).Code, "the write after the outage")
}
