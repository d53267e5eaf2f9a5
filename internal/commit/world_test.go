package commit

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// world is arcs and clients on a simulated clock, with couriers that skip the network.
type world struct {
	host.Host // only Send is called, by gates
	*txntest.Ring
	random *rand.Rand
	now    time.Duration
	events []*event
	arcs   []*worldArc
	// rough makes messages slow or lost, and has proposers repeat old entries in any order.
	rough bool
	// verdicts counts results, to show what a test reached.
	verdicts map[wire.Verdict]int
	// sentBack is what a gate has just postponed.
	sentBack *wire.AskLast
}

type event struct {
	due  time.Duration
	fire func()
}

func (e *event) Stop() { e.fire = nil }

func newWorld(t require.TestingT, seed uint64) *world { return worldOf(t, seed, 1) }

// worldOf has 2^depth arcs.
func worldOf(t require.TestingT, seed uint64, depth uint8) *world {
	w := &world{Ring: txntest.NewRing(t), random: rand.New(rand.NewPCG(seed, 1)), verdicts: map[wire.Verdict]int{}}
	for _, arc := range ring.Divide(depth) {
		w.hold(w.NewArc(arc))
	}
	return w
}

func (w *world) Now() time.Time         { return time.UnixMilli(int64(txntest.Epoch)).Add(w.now) }
func (w *world) Elapsed() time.Duration { return w.now }
func (w *world) Rand() *rand.Rand       { return w.random }

func (w *world) Send(_ host.Addr, m wire.Message) { w.sentBack = m.(*wire.AskLast) }

func (w *world) After(wait time.Duration, fire func()) host.Timer {
	e := &event{w.now + wait, fire}
	w.events = slices.Insert(w.events, sort.Search(len(w.events), func(i int) bool { return w.events[i].due > e.due }), e)
	return e
}

func (w *world) pass(span time.Duration) {
	end := w.now + span
	for len(w.events) > 0 && w.events[0].due <= end {
		e := w.events[0]
		if w.events, w.now = w.events[1:], e.due; e.fire != nil {
			e.fire()
		}
	}
	w.now = end
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

func (w *world) travel(arrive func()) {
	switch luck := w.random.IntN(30); {
	case w.rough && luck == 0:
	case w.rough && luck == 1:
		w.After(w.upTo(2*time.Second), arrive)
	default:
		w.After(20*time.Millisecond+w.upTo(40*time.Millisecond), arrive)
	}
}

type worldArc struct {
	*txntest.Arc
	pool     *txn.Pool
	alarm    *host.Alarm
	finisher *Finisher
	gate     *Gate
	waiting  map[wire.Ticket][]*trip
	seen     []wire.Entry
	// out is whether the arc has no super-majority.
	out bool
	// wrong is what its voters' clocks are ahead by.
	wrong time.Duration
	// times are those of the blocks in which it has run anything.
	times []wire.Time
}

func (w *world) hold(arc *txntest.Arc) {
	a := &worldArc{Arc: arc, pool: txn.NewPool(), gate: NewGate(w), waiting: map[wire.Ticket][]*trip{}}
	a.alarm = host.NewAlarm(w, func() { w.propose(a) })
	a.finisher = newFinisher(w, w.newPost(false), w.State, arc.Arc, 0)
	w.arcs = append(w.arcs, a)
}

func (w *world) arcAt(p ring.Position) *worldArc {
	return w.arcs[slices.IndexFunc(w.arcs, func(a *worldArc) bool { return a.Context.Arc.Contains(p) })]
}

func (w *world) split(a *worldArc) {
	halves := a.Split()
	if halves == nil {
		return
	}
	a.alarm.Close()
	a.finisher.Stop()
	w.arcs = slices.DeleteFunc(w.arcs, func(other *worldArc) bool { return other == a })
	for _, half := range halves {
		w.hold(half)
	}
}

// tick dates an arc's next block.
func (w *world) tick(a *worldArc) {
	a.Clock = wire.TimeOf(w.Now().Add(a.wrong))
	a.Time = max(a.Clock, txn.Settled(a.State, a.Context))
}

func (w *world) propose(a *worldArc) {
	w.tick(a)
	var receipts []wire.Receipt
	if w.rough && w.random.IntN(3) == 0 {
		old := a.seen[w.random.IntN(len(a.seen))]
		if old.Step == wire.StepVote && w.random.IntN(2) == 0 {
			old.Evidence = nil
		}
		receipts = a.Commit(old, a.seen[w.random.IntN(len(a.seen))])
	}
	for _, receipt := range append(receipts, a.Fill(a.pool, w.now)...) {
		result := receipt.Results[0].Result
		w.verdicts[result.Verdict]++
		a.times = append(a.times, a.Time)
		a.finisher.Committed([]wire.Result{result})
		if w.rough && result.Ticket.Step == wire.StepVote && (result.Verdict.Yes() || result.Verdict.No()) {
			w.shortcut(&wire.Shortcut{From: result.Arc, Certified: []wire.Hash{result.Ticket.Body}})
			w.shortcut(&wire.Shortcut{From: result.Arc, Votes: new(txn.Evidence(&receipt))})
		}
		for _, t := range a.waiting[result.Ticket] {
			w.travel(func() { t.end(courier.Delivery{Cohort: a.Cohort, Receipt: receipt}) })
		}
		delete(a.waiting, result.Ticket)
	}
	if a.pool.Len() > 0 {
		a.alarm.Within(50 * time.Millisecond)
	}
}

// shortcut reaches each arc, or not, at its own time.
func (w *world) shortcut(m *wire.Shortcut) {
	for _, to := range w.arcs {
		w.travel(func() {
			a := w.arcAt(to.Context.Arc.Start)
			for _, release := range a.gate.Take(a.Context.Arc, m) {
				require.NoError(w.T, a.Admit(release.Entry))
				w.enqueue(a, release.Entry)
			}
		})
	}
}

func (w *world) enqueue(a *worldArc, entry wire.Entry) {
	require.NoError(w.T, a.pool.Add(entry, w.now))
	a.seen = append(a.seen, entry)
	a.alarm.Within(w.upTo(80 * time.Millisecond))
}

// worldPost knows only the cohorts that have answered it.
type worldPost struct {
	*world
	known  *lineage.Directory
	client bool
}

func (w *world) newPost(client bool) worldPost {
	return worldPost{w, lineage.NewDirectory(w.Trust, 8192), client}
}

func (w *world) newDriver() *Driver {
	return newDriver(w, w.newPost(true), w.Trust, w.Signer, &w.Grant)
}

func (worldPost) ShownTime(ring.Position) courier.ShownTime { return courier.ShownTime{} }

func (p worldPost) cohortAt(at ring.Position) *lineage.Proved { return p.known.At(at) }

func (p worldPost) locate(at ring.Position, done func(courier.Delivery)) errand {
	return p.begin(at, done, func(t *trip, a *worldArc) { t.end(courier.Delivery{Cohort: a.Cohort}) })
}

func (p worldPost) submit(at ring.Position, entry wire.Entry, insists bool, done func(courier.Delivery)) errand {
	return p.begin(at, done, func(t *trip, a *worldArc) {
		submit := &wire.Submit{Entries: []wire.Entry{entry}, Insists: insists}
		if p.client && !a.out && len(a.gate.Sort(host.Sender{Grant: &p.Grant}, a.Context.Arc, submit).Entries) == 0 {
			word := &p.sentBack.Requests[0]
			p.travel(func() { t.end(courier.Delivery{Cohort: a.Cohort, Postponed: word}) })
			return
		}
		if rejection := (*txn.Rejection)(nil); errors.As(a.Admit(entry), &rejection) {
			t.end(courier.Delivery{Cohort: a.Cohort, Refusal: &wire.Refusal{Reason: rejection.Reason, Detail: rejection.Detail}})
		} else if !a.out {
			ticket := txn.Tickets(&entry)[0]
			a.waiting[ticket] = append(a.waiting[ticket], t)
			p.enqueue(a, entry)
		}
	})
}

// trip is an errand, which is sent again until it ends.
type trip struct {
	post  worldPost
	at    ring.Position
	done  func(courier.Delivery)
	timer host.Timer
}

func (p worldPost) begin(at ring.Position, done func(courier.Delivery), arrive func(*trip, *worldArc)) *trip {
	t := &trip{post: p, at: at, done: done}
	var send func()
	send = func() {
		t.timer = p.After(600*time.Millisecond, send)
		p.travel(func() { arrive(t, p.arcAt(at)) })
	}
	send()
	return t
}

func (t *trip) end(d courier.Delivery) {
	if done := t.done; done != nil {
		t.Cancel()
		t.post.known.Add(d.Cohort)
		done(d)
	}
}

func (t *trip) Cancel() {
	t.done = nil
	t.timer.Stop()
}

func (*trip) OnWelcome(func()) {}

func (*trip) Pair() {}

func (*trip) SettleFor(wire.Time) {}

func (t *trip) Progress() courier.Progress {
	return courier.Progress{Sent: true, Located: true, Arc: t.post.arcAt(t.at).Context.Arc}
}

func (w *world) intents() (count int) {
	txn.Intents(w.State, ring.Arc{}, nil, func(wire.Hash, func() wire.Signed) bool { count++; return true })
	return count
}

// await runs a transaction to its outcome.
func (w *world) await(d *Driver, id wire.ID, timeout time.Duration, ops ...wire.Op) Outcome {
	return w.awaitAs(d, CallNow(d.host), id, timeout, ops...)
}

func (w *world) awaitAs(d *Driver, call Call, id wire.ID, timeout time.Duration, ops ...wire.Op) (outcome Outcome) {
	d.RunSince(call, id, nil, ops, timeout, func(o Outcome) { outcome = o })
	for end := w.now + timeout; outcome.Code == 0; w.pass(10 * time.Millisecond) {
		require.LessOrEqual(w.T, w.now, end, "the outcome is overdue")
	}
	return outcome
}

func get(name wire.Name) wire.Op { return wire.Op{Kind: wire.OpGet, Name: name} }

func add(name wire.Name, amount int64) wire.Op {
	return wire.Op{Kind: wire.OpAdd, Name: name, Amount: amount}
}

func transfer(from, to wire.Name, amount int64) []wire.Op {
	return []wire.Op{{Kind: wire.OpAdd, Name: from, Amount: -amount, Min: new(int64)}, add(to, amount)}
}
