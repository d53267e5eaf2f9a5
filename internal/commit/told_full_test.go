package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestACallWhoseClocksBothStopDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	for _, asleep := range []time.Duration{40 * time.Second, 2 * time.Minute} {
		require.Zero(t, sleepThroughFull(t, asleep, -asleep), asleep)
	}
}

func TestACallThatSleepsDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	require.Zero(t, sleepThroughFull(t, 2*time.Minute, 0))
}

// sleepThroughFull has a call sleep while its resend is refused. It gives how often the write applied.
func sleepThroughFull(t *testing.T, asleep, wrongOnWaking time.Duration) int64 {
	h := newHeldUp(t)
	m, key := h.machine, h.NameIn(h.arcs[0].Context.Arc, 1)
	var outcome Outcome
	h.driver.Run(wire.ID{9}, nil, []wire.Op{add(key, 1)}, timeout, func(o Outcome) { outcome = o })
	h.pass(400 * time.Millisecond)
	m.sleep(asleep)
	h.arcs[0].Full = true
	require.Equal(t, Full, h.await(h.newDriver(), wire.ID{9}, timeout, add(key, 1)).Code)
	h.arcs[0].Full, m.mute, m.wrong = false, false, wrongOnWaking
	h.busy(3*time.Minute, 10*time.Second)
	require.NotZero(t, outcome.Code)
	return h.balance(key)
}

// The voters' clocks go back after the sender last heard them, so it counts on to a time that they reach minutes later.
func TestFullStopsASendingThatWasAheadOfClocksWhichWentBack(t *testing.T) {
	h := newHeldUp(t)
	key := h.NameIn(h.arcs[0].Context.Arc, 1)
	h.fallBehind(3 * time.Minute)
	h.machine.mute, h.machine.leaked = false, func(entry wire.Entry) {
		if changesKey(entry.Signed.Txns[0].Ops[0]) {
			h.kept, h.machine.mute = append(h.kept, entry), true
		}
	}
	h.arcs[0].Full = true
	cancel := h.driver.Run(wire.ID{9}, nil, []wire.Op{add(key, 1)}, time.Minute, func(Outcome) {})
	for len(h.kept) == 0 {
		h.pass(10 * time.Millisecond)
	}
	cancel()

	require.Equal(t, Full, h.await(h.newDriver(), wire.ID{9}, timeout, add(key, 1)).Code)
	h.arcs[0].Full = false
	h.playAll()
	require.Zero(t, h.balance(key))
}

// One call makes two writes, as for a list of tags in If-Match. Its resend gets as far as the second while it sleeps.
func TestACallsSecondWriteDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	for _, wrongOnWaking := range []time.Duration{0, -2 * time.Minute} {
		h := newHeldUp(t)
		m, key := h.machine, h.NameIn(h.arcs[0].Context.Arc, 1)
		m.mute = false
		call, codes := NewCall(m), []Code{}
		write := func(id wire.ID, op wire.Op) {
			h.driver.RunSince(call, id, nil, []wire.Op{op}, timeout, func(o Outcome) { codes = append(codes, o.Code) })
		}
		write(wire.ID{9}, add(h.x, 0))
		h.pass(time.Second)
		m.sleep(2 * time.Minute)
		h.arcs[0].Full = true
		require.Equal(t, Full, h.await(h.newDriver(), wire.ID{10}, timeout, add(key, 1)).Code)
		h.arcs[0].Full, m.wrong = false, wrongOnWaking
		h.busy(3*time.Minute, 10*time.Second)
		write(wire.ID{10}, add(key, 1))
		h.pass(timeout)
		require.Equal(t, []Code{Committed, Unavailable}, codes)
		require.Zero(t, h.balance(key))
	}
}

// stopBeforeAnAnswer has both clocks stop before a call has heard its arc, and its resend refused meanwhile. It gives the key.
func (h *heldUp) stopBeforeAnAnswer(t *testing.T, d *Driver, asleep time.Duration) wire.Name {
	m, key := h.machine, h.NameIn(h.arcs[0].Context.Arc, 1)
	h.busy(time.Minute, 10*time.Second)
	h.arcs[0].out = true
	d.Run(wire.ID{9}, nil, []wire.Op{add(key, 1)}, timeout, func(Outcome) {})
	h.pass(400 * time.Millisecond)
	m.sleep(asleep)
	h.arcs[0].out, h.arcs[0].Full = false, true
	require.Equal(t, Full, h.await(h.newDriver(), wire.ID{9}, timeout, add(key, 1)).Code)
	h.arcs[0].Full, m.mute, m.wrong = false, false, -asleep
	h.busy(max(3*time.Minute, asleep+time.Minute), 10*time.Second)
	return key
}

func TestACallThatStopsBeforeItHasHeardItsArcDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	for _, asleep := range []time.Duration{15 * time.Second, 2 * time.Minute, time.Hour / 2} {
		h := newHeldUp(t)
		key := h.stopBeforeAnAnswer(t, h.driver, asleep)
		require.Zero(t, h.balance(key), asleep)
		require.Equal(t, Committed, h.await(h.driver, wire.ID{9}, timeout, add(key, 1)).Code, "the id stays usable")
	}
}

// Such a call cannot be told from one that a new client with a slow clock makes on waking.
func TestANewClientsCallThatStopsDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	if openbug.Fails(t, "R640", "the stopped call has applied") {
		return
	}
	h := newHeldUp(t)
	key := h.stopBeforeAnAnswer(t, newDriver(h.machine, h.machine, h.Trust, h.Signer, &h.Grant), 2*time.Minute)
	require.Zero(t, h.balance(key), "the stopped call has applied")
}

// The stop makes up for the time that the voters' clocks have lost since the client last heard them.
func TestACallThatStopsAfterClocksWentBackUnheardDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	if openbug.Fails(t, "R640", "the stopped call has applied") {
		return
	}
	h := newHeldUp(t)
	h.fallBehind(3 * time.Minute)
	require.Zero(t, h.balance(h.stopBeforeAnAnswer(t, h.driver, 2*time.Minute)), "the stopped call has applied")
}

// A result that is behind the last one, counted on, need not be late. So the higher of the two must not date a call.
func TestACallThatStopsAfterASlowAnswerFromClocksThatWentBackDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	h := newHeldUp(t)
	h.machine.mute, h.arcs[0].out = false, true
	var outcome Outcome
	call := CallNow(h.machine)
	call.NewID = true
	h.driver.RunSince(call, wire.ID{12}, nil, []wire.Op{add(h.x, 1)}, 10*time.Minute, func(o Outcome) { outcome = o })
	h.fallBehind(3 * time.Minute)
	h.arcs[0].out = false
	h.pass(timeout)
	require.Equal(t, Committed, outcome.Code, "set-up")
	h.machine.mute = true
	require.Zero(t, h.balance(h.stopBeforeAnAnswer(t, h.driver, 2*time.Minute)))
}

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
	if openbug.Fails(t, "FP3", "the write after the late answer") {
		return
	}
	h := newHeldUp(t)
	require.Equal(t, Committed, h.await(h.hearLate(t, false), wire.ID{11}, timeout, add(h.x, 1)).Code, "the write after the late answer")
}
