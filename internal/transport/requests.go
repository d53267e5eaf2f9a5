package transport

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// In order of arrival, an overloaded peer's ballots would wait behind requests that have timed out,
// and it would finish nothing. So requests wait apart, and get a share of each turn of the loop.
const (
	requestShare = 4 * time.Millisecond
	// Cards take turns of cardShare, and repay what they take beyond it.
	cardShare = 250 * time.Microsecond
	// Once a card's oldest request has waited backlogAfter, its newest go first, since they can still be
	// in time. One that has waited requestLife is dropped unchecked: its sender has asked again. The
	// newest never is, or a loop whose turns are long would serve nobody.
	backlogAfter = 100 * time.Millisecond
	requestLife  = 1500 * time.Millisecond
	// A voter relays an entry once, and deposes a coordinator that leaves its oldest out. So relays
	// keep their order, and last relayLife.
	relayLife = 3 * time.Second
	// Requests may keep one part in requestParts of what a loop's links may hold.
	requestParts = 2
)

// request is a message that waits for the machine.
type request struct {
	from    host.Sender
	message wire.Message
	at      time.Duration
	bytes   int
}

// source is a card, which an app's devices share. A peer's relays are a source of their own, and so is
// what it sends under each allowance.
type source struct {
	card   wire.Key
	relays bool
	// frees is for transactions' later steps. Keys stay locked until those are served, so none may be left behind newer requests.
	frees     bool
	allowance allowance
}

func (s source) inOrder() bool { return s.relays || s.frees || s.allowance != allowance{} }

// asker is one source's requests. Its members' passes share its turns, as cards do the loop's.
type asker struct {
	source
	// queues has none that is empty, and the first has the turn.
	queues []*passQueue
	byPass map[wire.Key]*passQueue
	owes   time.Duration
}

// passQueue is the requests of one pass, or of all a card's other holders, oldest first.
type passQueue struct {
	asker   *asker
	pass    wire.Key
	waiting []request
	bytes   int
	owes    time.Duration
}

// next gives the turn to a queue that owes nothing.
func (a *asker) next() *passQueue {
	for len(a.queues) > 1 && a.queues[0].owes > 0 {
		q := a.queues[0]
		q.owes -= cardShare
		a.queues = append(a.queues[1:], q)
	}
	a.queues[0].owes = min(a.queues[0].owes, 0)
	return a.queues[0]
}

// requests is the sources that have any waiting.
type requests struct {
	bySource map[source]*asker
	turns    []*asker
	bytes    int
	// earned is their share of this turn, and lastSlow the source that last added to it.
	earned   time.Duration
	lastSlow source
}

// receive passes a message to the machine, at once unless it is a request or past a peer's allowance. A waiting request does not stop
// its connection's reader, or stale ones would gather in the socket, and pass for fresh.
func (l *Loop) receive(from host.Sender, m wire.Message, bytes int) {
	if !l.self.IsPeer() {
		l.machine.Receive(from, m)
		return
	}
	submit, _ := m.(*wire.Submit)
	all, by := &l.requests, source{card: from.Grant.Card.Key, relays: from.IsPeer() && submit != nil && submit.Relayed, allowance: l.allowanceFor(from, m)}
	by.frees = submit != nil && !by.relays && slices.ContainsFunc(submit.Entries, isLaterStep)
	a := all.bySource[by]
	if a == nil && l.allows(by) {
		l.spend(by, from, m)
		return
	}
	if a == nil {
		a = &asker{source: by, byPass: map[wire.Key]*passQueue{}}
		all.bySource[by], all.turns = a, append(all.turns, a)
	}
	q := a.byPass[from.Grant.Pass()]
	if q == nil {
		q = &passQueue{asker: a, pass: from.Grant.Pass()}
		a.byPass[q.pass], a.queues = q, append(a.queues, q)
	}
	q.waiting = append(q.waiting, request{from: from, message: m, at: l.Elapsed(), bytes: bytes})
	q.bytes, all.bytes = q.bytes+bytes, all.bytes+bytes
	l.catchUp(a)
	for all.bytes > l.budget.heldBytes/requestParts+wire.MaxMessageBytes {
		l.shedRequests()
	}
}

func isLaterStep(e wire.Entry) bool { return e.Step != wire.StepVote || e.ShowsVotes() }

// shareOf halves a card's turn while it has two.
func (all *requests) shareOf(by source) time.Duration {
	if by.frees = !by.frees; all.bySource[by] != nil {
		return cardShare / 2
	}
	return cardShare
}

// shedRequests drops the older half of the fullest queue of the fullest card.
func (l *Loop) shedRequests() {
	var all []*passQueue
	for _, a := range l.requests.bySource {
		all = append(all, a.queues...)
	}
	q := link.Spare(all, func(q *passQueue) link.Holding {
		return link.Holding{Card: q.asker.card, Pass: q.pass, Amount: q.bytes, Rank: int64(q.bytes)}
	})
	for kept := q.bytes / 2; q.bytes > kept; {
		l.requests.take(q, false)
		l.counters.dropped.Add(1)
	}
}

func (all *requests) take(q *passQueue, newest bool) (r request) {
	if last := len(q.waiting) - 1; newest {
		r, q.waiting[last], q.waiting = q.waiting[last], request{}, q.waiting[:last]
	} else {
		r, q.waiting[0], q.waiting = q.waiting[0], request{}, q.waiting[1:]
	}
	q.bytes, all.bytes = q.bytes-r.bytes, all.bytes-r.bytes
	if a := q.asker; len(q.waiting) == 0 {
		delete(a.byPass, q.pass)
		i := slices.Index(a.queues, q)
		a.queues = slices.Delete(a.queues, i, i+1)
	}
	return r
}

// earn gives requests half as long as peers' slow messages take, unless those are all one peer's. With a fixed time, a coordinator that
// votes in other busy arcs would take in less than its own can run, and its clients' oldest requests would wait until they were dropped.
func (all *requests) earn(by source, took time.Duration) {
	if took > cardShare && by != all.lastSlow {
		all.lastSlow, all.earned = by, all.earned+took/2
	}
}

func (l *Loop) serveRequests() {
	all := &l.requests
	share := min(max(requestShare, all.earned), backlogAfter)
	all.earned = 0
	for began := l.Elapsed(); len(all.turns) > 0 && l.Elapsed()-began < share; {
		a := all.turns[0]
		all.turns[0], all.turns = nil, all.turns[1:]
		l.serve(a)
		if len(a.queues) > 0 {
			all.turns = append(all.turns, a)
		} else {
			delete(all.bySource, a.source)
		}
	}
}

// serve gives a card its turn.
func (l *Loop) serve(a *asker) {
	a.owes -= l.requests.shareOf(a.source)
	life := requestLife
	if a.inOrder() {
		life = relayLife
	}
	for now := l.Elapsed(); len(a.queues) > 0; {
		q := a.next()
		waited := now - q.waiting[0].at
		if waited >= life && (len(q.waiting) > 1 || len(a.queues) > 1) {
			l.requests.take(q, false)
			l.counters.dropped.Add(1)
			continue
		}
		if a.owes >= 0 {
			return
		}
		if r := l.requests.take(q, waited >= backlogAfter && !a.inOrder()); !l.lapsed(r.from.Grant) {
			l.machine.Receive(r.from, r.message)
		}
		began := now
		now = l.Elapsed()
		a.owes, q.owes = a.owes+now-began, q.owes+now-began
	}
}
