package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// heldUp is a client that knows both arcs, and whose votes only a liar then gets.
type heldUp struct {
	*history
	machine *machine
	driver  *Driver
	x, y    wire.Name
}

func newHeldUp(t *testing.T) *heldUp {
	w, _, x, y := bank(t)
	m := &machine{laptop: laptop{worldPost: w.newPost(true)}, leaked: func(wire.Entry) {}}
	h := &heldUp{&history{world: w}, m, newDriver(m, m, w.Trust, w.Signer, &w.Grant), x, y}
	require.Equal(t, Committed, w.await(h.driver, wire.ID{8}, timeout, add(x, 0), add(y, 0)).Code)
	w.pass(time.Second)
	m.mute, m.leaked = true, func(entry wire.Entry) {
		if m.mute {
			h.kept = append(h.kept, entry)
		}
	}
	return h
}

// settle reports whether a call's ops can go ahead within the timeout.
func (h *heldUp) settle(ops ...wire.Op) bool {
	h.machine.mute = false
	settled := false
	wait := h.driver.Settle(host.NewID(h), nil, ops, func(why *wire.Refusal) { settled = why == nil })
	if wait == nil {
		return true
	}
	for end := h.now + timeout; !settled && h.now < end; {
		h.pass(10 * time.Millisecond)
	}
	wait.Cancel()
	return settled
}

// playAll gives the first arc each attempt that was held up, every second, until all their dates have passed.
func (h *heldUp) playAll() {
	for range int((lead + 2*time.Minute) / time.Second) {
		h.tick(h.arcs[0])
		h.arcs[0].Commit(h.kept...)
		h.pass(time.Second)
	}
}

func TestSettlingCoversAnEarlierAttemptWithALaterDeadline(t *testing.T) {
	h := newHeldUp(t)
	h.fallBehindUnseen(h.driver, 3*time.Minute)
	h.machine.mute, h.machine.leaked = false, func(entry wire.Entry) {
		if changesKey(entry.Signed.Txns[0].Ops[0]) {
			h.kept, h.machine.mute = append(h.kept, entry), len(h.kept) > 0
		}
	}
	outcome := h.await(h.driver, wire.ID{9}, timeout, add(h.x, 1))
	require.Equal(t, Unknown, outcome.Code)
	require.Greater(t, h.kept[0].Signed.Txns[0].Deadline, outcome.Txn.Deadline)
	require.True(t, h.settle(get(h.x)))
	h.playAll()
	require.EqualValues(t, 1000, h.balance(h.x))
}

func TestACancelledWriteIsSettledToo(t *testing.T) {
	h := newHeldUp(t)
	cancel := h.driver.Run(wire.ID{9}, nil, []wire.Op{add(h.x, 1)}, timeout, func(Outcome) {})
	h.pass(time.Second)
	cancel()
	require.True(t, h.settle(add(h.x, 0)))
	h.playAll()
	require.EqualValues(t, 1000, h.balance(h.x))
}

func TestSettlingNeedsOnlyTheKeysOwnArc(t *testing.T) {
	for _, locked := range []bool{false, true} {
		h := newHeldUp(t)
		h.arcs[1].out, h.machine.mute = true, !locked
		call := CallNow(h.machine)
		call.NeedsReceipt = true // or it would take its yes back
		require.Equal(t, Unknown, h.awaitAs(h.driver, call, wire.ID{9}, time.Second, transfer(h.x, h.y, 1)...).Code)
		intents := h.intents()
		require.True(t, h.settle(add(h.x, 1)))
		require.Equal(t, intents, h.intents())
		require.Equal(t, !locked, h.settle(get(h.y)), "a write that one arc has accepted may yet change the other's keys")
	}
}

func TestNoUnsettledWriteIsForgottenAndFewAreKept(t *testing.T) {
	h := newHeldUp(t)
	h.driver.maxExposedKeys = 4
	var gets []wire.Op
	for i := range 20 {
		name := h.NameIn(h.arcs[0].Context.Arc, 1+i)
		require.True(t, h.settle(add(name, 1)))
		h.machine.mute = true
		require.Equal(t, Unknown, h.await(h.driver, host.NewID(h), 20*time.Millisecond, add(name, 1)).Code)
		require.LessOrEqual(t, len(h.driver.exposed), 4)
		gets = append(gets, get(name))
	}
	require.True(t, h.settle(gets...))
	require.Empty(t, h.driver.exposed)
	h.playAll()
	for _, op := range gets {
		require.Zero(t, h.balance(op.Name))
	}
}

func TestOneCallSettlesMoreWritesThanItWithdrawsAtOnce(t *testing.T) {
	h := newHeldUp(t)
	for range 2*settledAtOnce + 1 {
		h.driver.Run(host.NewID(h), nil, []wire.Op{add(h.x, 1)}, 100*time.Millisecond, func(Outcome) {})
	}
	h.pass(200 * time.Millisecond)
	require.Len(t, h.driver.exposed, 2*settledAtOnce+1)
	require.True(t, h.settle(get(h.x)))
	require.Empty(t, h.driver.exposed)
}

func TestAResendThatCommitsSettlesItsFirstSending(t *testing.T) {
	h := newHeldUp(t)
	require.Equal(t, Unknown, h.await(h.driver, wire.ID{9}, time.Second, add(h.x, 1)).Code)
	h.machine.mute = false
	require.Nil(t, h.driver.Settle(wire.ID{9}, nil, []wire.Op{add(h.x, 1)}, nil))
	require.Equal(t, Committed, h.await(h.driver, wire.ID{9}, timeout, add(h.x, 1)).Code)
	require.Empty(t, h.driver.exposed)
}

// restart gives the machine a new driver, which knows only what the last one left.
func (h *heldUp) restart() {
	left := h.driver.Unsettled()
	h.driver = newDriver(h.machine, h.machine, h.Trust, h.Signer, &h.Grant)
	require.True(h.T, h.driver.RecallUnsettled("file", h.Grant.Card.App, append(left[""], left["file"]...)))
}

func TestARestartedClientSettlesWhatTheLastLeft(t *testing.T) {
	for _, away := range []time.Duration{0, time.Minute, 48 * time.Hour} {
		h := newHeldUp(t)
		require.Equal(t, Unknown, h.await(h.driver, wire.ID{9}, time.Second, add(h.x, 1)).Code)
		h.pass(away)
		h.restart()
		h.restart()
		require.Len(t, h.driver.Unsettled()["file"], 1, "time alone settles nothing")
		require.True(t, h.settle(get(h.x)), away)
		require.Empty(t, h.driver.Unsettled())
		h.playAll()
		require.EqualValues(t, 1000, h.balance(h.x))
	}
}

func TestAWriteIsNotLeftOnceItsArcIsHoursPastIt(t *testing.T) {
	h := newHeldUp(t)
	require.Equal(t, Unknown, h.await(h.driver, wire.ID{9}, time.Second, add(h.x, 1)).Code)
	require.Equal(t, Unknown, h.await(h.driver, wire.ID{10}, time.Second, add(h.y, 1)).Code)
	h.machine.mute = false
	for _, left := range []int{2, 1} {
		h.pass(txn.MaxProbation * 2 / 3)
		require.Equal(t, Committed, h.await(h.driver, host.NewID(h), timeout, add(h.NameIn(h.arcs[0].Context.Arc, 1), 1)).Code)
		require.Len(t, h.driver.Unsettled()[""], left)
	}
}

func TestAClientRecallsNoWriteOfAnotherApp(t *testing.T) {
	h := newHeldUp(t)
	require.Equal(t, Unknown, h.await(h.driver, wire.ID{9}, time.Second, add(h.x, 1)).Code)
	d := h.newDriver()
	require.False(t, d.RecallUnsettled("file", wire.ID{99}, h.driver.Unsettled()[""]))
	require.Empty(t, d.exposed)
}

// sharedNotes is a notebook that another driver may erase.
type sharedNotes struct {
	Notebook
	erased bool
}

func (n *sharedNotes) Erase(string)       { n.erased = true }
func (n *sharedNotes) Erased(string) bool { return n.erased }

// leaveToDevice has a write to both keys end in doubt, and a device take over that may not withdraw it.
func leaveToDevice(t *testing.T, readOnly bool) (*heldUp, *sharedNotes) {
	h, notes := newHeldUp(t), new(sharedNotes)
	require.Equal(t, Unknown, h.await(h.driver, wire.ID{9}, time.Second, add(h.x, 1), add(h.y, 1)).Code)
	left, device := h.driver.Unsettled()[""], wire.Device{ReadOnly: readOnly, Groups: []wire.ID{h.x.Group}}
	left[0].Deadline = left[0].Deadline.Add(timeout)
	h.driver = newDriver(h, h.newPost(true), h.Trust, h.Signer, &wire.Grant{Card: h.Grant.Card, Device: &device})
	h.driver.UseNotebook(notes)
	require.True(t, h.driver.RecallUnsettled("file", h.Grant.Card.App, left))
	return h, notes
}

func TestAClientAwaitsAWriteThatItCannotWithdraw(t *testing.T) {
	for _, readOnly := range []bool{false, true} {
		h, _ := leaveToDevice(t, readOnly)
		require.False(t, h.settle(get(h.x)), "the write may still apply")
		require.True(t, h.settle(get(wire.Name{Group: h.x.Group, Key: wire.ID{7}})), "other keys are free")
		require.True(t, h.settle(get(h.x)), "its deadline passes")
	}
}

func TestAClientAwaitsNoWriteThatItsSenderHasSettled(t *testing.T) {
	h, notes := leaveToDevice(t, true)
	notes.erased = true
	require.True(t, h.settle(get(h.x)))
}

func TestADamagedDeadlineBlocksNoKey(t *testing.T) {
	h := newHeldUp(t)
	names := []wire.Name{h.x, h.y}
	damaged := UnsettledWrite{ID: wire.ID{9}, Attempt: 1, Deadline: 3 * wire.TimeOf(h.Now()), Places: names, Changes: names}
	require.True(t, h.driver.RecallUnsettled("note", h.Grant.Card.App, []UnsettledWrite{damaged}))
	require.True(t, h.settle(get(h.x), get(h.y)))
}
