package transport

import (
	"maps"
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

// asker is one source's requests, oldest first.
type asker struct {
	source
	waiting []request
	bytes   int
	owes    time.Duration
}

// requests is the sources that have any waiting.
type requests struct {
	bySource map[source]*asker
	turns    []*asker
	bytes    int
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
		a = &asker{source: by}
		all.bySource[by], all.turns = a, append(all.turns, a)
	}
	a.waiting = append(a.waiting, request{from: from, message: m, at: l.Elapsed(), bytes: bytes})
	a.bytes, all.bytes = a.bytes+bytes, all.bytes+bytes
	l.catchUp(a)
	for all.bytes > l.budget.heldBytes/requestParts+wire.MaxMessageBytes {
		l.shedRequests()
	}
}

func isLaterStep(e wire.Entry) bool { return e.Step != wire.StepVote || len(e.Evidence) > 0 }

// shareOf halves a card's turn while it has two.
func (all *requests) shareOf(by source) time.Duration {
	if by.frees = !by.frees; all.bySource[by] != nil {
		return cardShare / 2
	}
	return cardShare
}

// shedRequests drops the older half of what the fullest card has waiting.
func (l *Loop) shedRequests() {
	a := link.Spare(slices.Collect(maps.Values(l.requests.bySource)), func(a *asker) link.Holding {
		return link.Holding{Card: a.card, Amount: a.bytes, Rank: int64(a.bytes)}
	})
	for kept := a.bytes / 2; a.bytes > kept; {
		l.requests.take(a, false)
		l.counters.dropped.Add(1)
	}
}

func (all *requests) take(a *asker, newest bool) (r request) {
	if last := len(a.waiting) - 1; newest {
		r, a.waiting[last], a.waiting = a.waiting[last], request{}, a.waiting[:last]
	} else {
		r, a.waiting[0], a.waiting = a.waiting[0], request{}, a.waiting[1:]
	}
	a.bytes, all.bytes = a.bytes-r.bytes, all.bytes-r.bytes
	return r
}

func (l *Loop) serveRequests() {
	all := &l.requests
	for began := l.Elapsed(); len(all.turns) > 0 && l.Elapsed()-began < requestShare; {
		a := all.turns[0]
		all.turns[0], all.turns = nil, all.turns[1:]
		l.serve(a)
		if len(a.waiting) > 0 {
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
	for now := l.Elapsed(); len(a.waiting) > 0; {
		waited := now - a.waiting[0].at
		if waited >= life && len(a.waiting) > 1 {
			l.requests.take(a, false)
			l.counters.dropped.Add(1)
			continue
		}
		if a.owes >= 0 {
			return
		}
		if r := l.requests.take(a, waited >= backlogAfter && !a.inOrder()); !l.lapsed(r.from.Grant) {
			l.machine.Receive(r.from, r.message)
		}
		began := now
		now = l.Elapsed()
		a.owes += now - began
	}
}
