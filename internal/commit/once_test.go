package commit

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var onceSeeds = flag.Int("once.seeds", 300, "how many histories TestAWriteAppliesOnceWhateverTheClocksDo tries")

const year = 365 * 24 * time.Hour

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

// machine is a client's host with a bad clock and a bad network. A liar keeps all that leaves it.
type machine struct {
	laptop
	wrong time.Duration
	// mute has only the liar get its votes, and offline has nothing leave.
	mute, offline bool
	leaked        func(wire.Entry)
	// shown is nil unless the liar shows it times with the arcs' proofs.
	shown map[*worldArc]courier.ShownTime
}

// ShownTime is, of all that an arc has certified by then, the one that best suits the machine's clock.
func (m *machine) ShownTime(at ring.Position) courier.ShownTime {
	a, now := m.arcAt(at), wire.TimeOf(m.Now())
	if m.shown == nil || len(a.times) == 0 || m.cohortAt(at) == nil {
		return courier.ShownTime{}
	}
	best := slices.MinFunc(a.times, func(x, y wire.Time) int { return cmp.Compare(max(x-now, now-x), max(y-now, now-y)) })
	if best > m.shown[a].Time {
		m.shown[a] = courier.ShownTime{Time: best, At: m.Elapsed()}
	}
	return m.shown[a]
}

func (m *machine) Now() time.Time { return m.world.Now().Add(m.wrong) }

type machineErrand struct {
	errand
	again host.Timer
	sent  bool
}

func (e *machineErrand) Cancel() {
	if e.again.Stop(); e.errand != nil {
		e.errand.Cancel()
	}
}

func (*machineErrand) OnWelcome(func()) {}

func (*machineErrand) SettleFor(wire.Time) {}

func (e *machineErrand) Progress() courier.Progress { return courier.Progress{Sent: e.sent} }

func (m *machine) submit(at ring.Position, entry wire.Entry, insists bool, done func(courier.Delivery)) errand {
	e, wait := new(machineErrand), time.Second
	var send func()
	send = func() {
		e.again, wait = m.After(wait, send), min(2*wait, time.Minute)
		if m.offline {
			return
		}
		if e.sent = true; entry.Step == wire.StepVote {
			if m.leaked(entry); m.mute {
				return
			}
		}
		e.errand = m.worldPost.submit(at, entry, insists, func(d courier.Delivery) {
			if (!m.deaf || entry.Step != wire.StepVote) && m.now >= m.wakes {
				e.Cancel()
				done(d)
			}
		})
		m.world.After(599*time.Millisecond, e.errand.Cancel)
	}
	send()
	return e
}

// history is one request, which is sent up to three times within an hour.
type history struct {
	*world
	ops      []wire.Op
	machines []*machine
	kept     []wire.Entry
	outcomes []Code
	// secret is set while the id is one that the first call drew, and has not given to its app.
	secret bool
}

// leap puts some arcs' clocks ahead for a while, and some machines' with them.
func (h *history) leap() {
	by, lasts := pick(h.world, 4*time.Minute, 10*time.Minute, 40*time.Minute, 2*time.Hour, 72*time.Hour, year), pick(h.world, time.Minute, 20*time.Minute, 3*time.Hour)
	var clocks []*time.Duration
	for _, a := range h.arcs {
		clocks = append(clocks, &a.wrong)
	}
	for _, m := range h.machines {
		clocks = append(clocks, &m.wrong)
	}
	if h.random.IntN(2) == 0 {
		clocks = slices.DeleteFunc(clocks, func(*time.Duration) bool { return h.random.IntN(2) == 0 })
	}
	step := func(by time.Duration) {
		for _, clock := range clocks {
			*clock += by
		}
	}
	step(by)
	h.After(lasts, func() { step(-by) })
}

// send makes one call, and draws what befalls it.
func (h *history) send(m *machine, d *Driver, first bool) {
	if h.secret {
		return
	}
	call, slept, i := CallNow(m), false, len(h.outcomes)
	call.NewID = first && (m.shown != nil || h.random.IntN(2) == 0)
	h.outcomes, h.secret = append(h.outcomes, Unknown), call.NewID
	m.deaf, m.mute, m.offline = h.random.IntN(3) == 0, h.random.IntN(3) == 0, h.random.IntN(6) == 0
	m.leaked = func(entry wire.Entry) {
		t := &entry.Signed.Txns[0]
		if t.ID != (wire.ID{9}) || slices.ContainsFunc(h.kept, func(e wire.Entry) bool { return e.Signed.Txns[0].Hash() == t.Hash() }) {
			return
		}
		h.kept = append(h.kept, wire.Entry{Step: wire.StepVote, Signed: entry.Signed})
		if nap := pick(h.world, 0, 0, 20*time.Minute, 45*time.Minute, 100*time.Minute, 4*time.Hour); !slept && nap > 0 {
			slept = true
			m.sleep(nap)
			m.wrong -= pick(h.world, 0, nap) // it may resume with both clocks behind
			h.After(nap, func() { m.deaf, m.mute = false, false })
		}
	}
	h.After(pick(h.world, 2*time.Second, 10*time.Minute, 29*time.Minute), func() { m.deaf, m.mute, m.offline = false, false, false })
	held, timeout := pick(h.world, 0, 0, 10*time.Minute), pick(h.world, 5*time.Second, 5*time.Second, time.Hour)
	m.After(held, func() {
		d.RunSince(call, wire.ID{9}, nil, h.ops, timeout, func(o Outcome) { h.outcomes[i], h.secret = o.Code, false })
		// The last arc lies about the time, and the same client uses it.
		d.Run(host.NewID(h), nil, []wire.Op{add(h.NameIn(h.arcs[2].Context.Arc, 0), 1)}, time.Second, func(Outcome) {})
	})
}

func (h *history) use(d *Driver, a *worldArc) {
	d.Run(host.NewID(h), nil, []wire.Op{add(h.NameIn(a.Context.Arc, 1), 1)}, timeout, func(Outcome) {})
}

func (h *history) useArcs() {
	for _, a := range h.arcs {
		h.use(h.newDriver(), a)
	}
}

// busy keeps the first two arcs in use.
func (h *history) busy(span, gap time.Duration) {
	for end := h.now + span; h.now < end; h.pass(gap) {
		for _, a := range h.arcs[:2] {
			h.tick(a)
			a.Commit()
		}
	}
}

// play has the liar offer an attempt to its arcs, each with the other's answer.
func (h *history) play(entry wire.Entry) {
	for range 2 {
		for _, a := range h.arcs[:len(h.ops)] {
			h.tick(a)
			receipt := a.Commit(entry)[0]
			a.finisher.Committed([]wire.Result{receipt.Results[0].Result})
			entry.Evidence = []wire.Receipt{txn.Evidence(&receipt)}
		}
	}
	h.pass(timeout)
}

// A write applies at most once, does apply if a call says so, and never applies if every call says
// that it has not. That holds through sleeps, stalls, wrong clocks anywhere, and a liar that plays each
// attempt when its date comes.
func TestAWriteAppliesOnceWhateverTheClocksDo(t *testing.T) { searchClocks(t, false) }

func TestAFirstContactsWriteAppliesOnceWhateverTimeItIsShown(t *testing.T) { searchClocks(t, true) }

func searchClocks(t *testing.T, firstContacts bool) {
	reached := map[string]int{}
	for seed := range uint64(*onceSeeds) {
		h := &history{world: newWorld(t, seed)}
		h.split(h.arcs[1])
		h.arcs[2].wrong = pick(h.world, 0, 3*time.Hour, year)
		for _, a := range h.arcs[:1+h.random.IntN(2)] {
			h.ops = append(h.ops, add(h.NameIn(a.Context.Arc, 0), 1))
		}
		for i := range 1 + h.random.IntN(3) {
			m := &machine{laptop: laptop{worldPost: h.newPost(true)}, leaked: func(wire.Entry) {}}
			m.wrong = pick(h.world, 0, 0, 0, 2*time.Minute, -2*time.Minute, 17*time.Minute, 62*time.Minute, -48*time.Hour, 48*time.Hour)
			d := newDriver(m, m, h.Trust, h.Signer, &h.Grant)
			h.machines = append(h.machines, m)
			at := 30*time.Minute + time.Duration(min(i, 1))*pick(h.world, time.Minute, 35*time.Minute, 59*time.Minute)
			if firstContacts {
				m.shown = map[*worldArc]courier.ShownTime{}
				h.After(at-pick(h.world, 0, 0, 15*time.Minute)+pick(h.world, -5*time.Second, -5*time.Second, time.Second), h.useArcs)
			} else {
				h.After(at-h.upTo(20*time.Minute)-time.Minute, func() { h.use(d, h.arcs[0]) })
			}
			h.After(at, func() { h.send(m, d, i == 0) })
			if h.random.IntN(2) == 0 {
				h.After(at+pick(h.world, -15*time.Minute, -30*time.Second, 30*time.Second), h.leap)
			}
		}
		played := 0
		for gap, end := pick(h.world, time.Minute, time.Minute, 7*time.Minute), 8*time.Hour; h.now < end; {
			h.busy(gap, gap)
			for i := range h.kept { // some are played as soon as any arc's time is near theirs
				ahead := h.kept[i].Signed.Txns[0].Deadline - wire.TimeOf(h.Now().Add(h.arcs[0].wrong))
				if wait := time.Duration(ahead)*time.Millisecond - time.Second; wait > 0 && wait <= gap && h.random.IntN(2) == 0 {
					h.After(wait, func() { h.offer(h.kept[i]) })
				}
			}
		}
		slices.SortFunc(h.kept, func(a, b wire.Entry) int { return cmp.Compare(a.Signed.Txns[0].Deadline, b.Signed.Txns[0].Deadline) })
		for _, entry := range h.kept {
			wait := time.Duration(entry.Signed.Txns[0].Deadline-wire.TimeOf(h.Now()))*time.Millisecond - time.Second
			if wait < 0 {
				continue
			}
			due := h.now + wait
			h.now = max(h.now, due-4*time.Hour)
			for _, e := range h.events {
				e.due = max(e.due, h.now)
			}
			h.busy(due-h.now-time.Minute, time.Minute)
			h.pass(due - h.now)
			h.play(entry)
			played++
		}
		h.pass(2 * time.Minute)

		applied, story := h.balance(h.ops[0].Name), fmt.Sprintf("seed %d: the calls ended with %v", seed, h.outcomes)
		require.Equal(t, applied, h.balance(h.ops[len(h.ops)-1].Name), story)
		switch {
		case slices.Contains(h.outcomes, Committed):
			require.EqualValues(t, 1, applied, story)
			reached["committed"]++
		case slices.Contains(h.outcomes, Unknown):
			require.LessOrEqual(t, applied, int64(1), story)
			reached[fmt.Sprint("unknown, and applied ", applied)]++
		default:
			require.Zero(t, applied, story)
			reached["refused"]++
		}
		reached["played long after"] += played
	}
	t.Log(reached)
	require.Len(t, reached, 5)
	require.NotZero(t, reached["played long after"])
}

// offer has the liar hand an attempt to its arcs' coordinators.
func (h *history) offer(entry wire.Entry) {
	for _, a := range h.arcs[:len(h.ops)] {
		h.enqueue(a, entry)
	}
}

// An epoch may begin in a leap and end with no block run, and then its arc never learns of that time.
func TestNoWriteIsDatedByTheStartOfAnEpochAlone(t *testing.T) {
	w := newWorld(t, 1)
	a, d := w.arcs[0], w.newDriver()
	require.NotZero(t, a.Cohort.Epoch)
	a.Cohort.Start.Time = wire.TimeOf(w.Now().Add(year))
	misset(d, year)
	require.Equal(t, Committed, w.await(d, wire.ID{1}, timeout, add(w.NameIn(a.Context.Arc, 0), 1)).Code)
	for _, entry := range a.seen {
		require.Less(t, entry.Signed.Txns[0].Deadline, wire.TimeOf(w.Now().Add(txn.MaxLead)))
	}
}
