package overlay

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// minPatience outlasts a segment that TCP loses twice, and the reply's loss once.
	minPatience = 1500 * time.Millisecond
	maxPatience = 10 * time.Second
	// dialAllowance covers the handshakes and two lost SYNs.
	dialAllowance = 2 * time.Second
	// unwitnessed multiplies the wait while this peer cannot show that its own network works.
	unwitnessed = 4
	// witnessAfter is how far into a check another ping must be sent, for its answer to show that. One
	// sent with the check's own may have been the last to get through before an overload.
	witnessAfter = minPatience / 3
	// A round that starts later than this shows that this peer was paused or is overloaded.
	lateRound = 100 * time.Millisecond
)

// check is an open question about one peer. Any message from the peer closes it.
type check struct {
	asked    time.Duration
	started  time.Duration // asked, plus this peer's own delays since
	patience time.Duration
	slowness time.Duration // the part of those delays that others' slow answers showed
	redial   redial
	waiters  []func(alive bool)
	jury     *jury
}

type redial uint8

const (
	redialDue redial = iota + 1
	redialSent
)

// detector decides who is alive.
type detector struct {
	*loop
	table *table
	// newPing has this peer's latest news.
	newPing func(held uint64) *wire.Ping
	// changed is told of each verdict that differs from the last.
	changed func(e *entry, was state)

	checking []*entry
	// proven is when the latest ping that anyone answered was sent. An earlier ping that is still
	// unanswered is not stuck in this peer's own queues or network.
	proven  time.Duration
	answers latestAnswers
	slow    slowness
	// lastSpeaker sent the latest message, and lastPinger the latest ping or reply.
	lastSpeaker, lastPinger *entry
	nextWitness             time.Duration
	resumed                 time.Duration // when this peer last found itself running late
}

func (d *detector) heard(from host.Sender) {
	e := d.table.byID[from.ID]
	if e == nil || e == d.table.self {
		return
	}
	e.heard, e.linked, d.lastSpeaker = d.now(), true, e
	if e.state != up || e.check != nil {
		d.markUp(e)
	}
}

// linkDown checks on a peer at once, or reports that it should be greeted in its turn. Idle links
// get closed, so only a failed redial is a verdict.
func (d *detector) linkDown(e *entry) (greet bool) {
	wasLinked := e.linked
	e.linked = false
	switch {
	case e.check != nil && e.check.redial == redialSent && e.dialable():
		d.markDown(e)
	case e.check != nil:
		if e.dialable() {
			e.check.redial = redialDue
			d.alarm.Within(0)
		}
	case e.ties == 0 || e.state == down || !wasLinked && !e.dialable():
	case !e.has(member | guard):
		return true // paced, so that a peer which is short of links is not fought for them
	default:
		// Redial as a later event, so that two connections that close together count once.
		d.open(e).redial = redialDue
		d.alarm.Within(0)
	}
	return false
}

func (d *detector) probeThen(id wire.Key, done func(alive bool)) {
	e := d.table.entryFor(id)
	if e == d.table.self {
		d.later(func() { done(true) })
		return
	}
	e.keepUntil = max(e.keepUntil, d.now()+keepDown)
	d.probe(e)
	e.check.waiters = append(e.check.waiters, done)
}

func (d *detector) probe(e *entry) {
	if e.check == nil {
		c := d.open(e)
		d.ping(e)
		if !e.reachable() {
			c.jury = d.empanel(e)
			c.patience += minPatience // the jurors' own checks
		}
	}
}

func (d *detector) open(e *entry) *check {
	e.check = &check{asked: d.now(), started: d.now(), patience: d.patience(e)}
	d.checking = append(d.checking, e)
	return e.check
}

func (d *detector) patience(e *entry) time.Duration {
	if e.state == down {
		return minPatience // it has had its time, and a late answer still brings it back
	}
	wait := min(max(2*seconds(max(e.slowest, d.answers.quickest())), minPatience), maxPatience)
	if !e.linked && e.dialable() {
		wait += dialAllowance
	}
	return wait
}

// judge moves the open checks on, and returns when the next verdict is due.
func (d *detector) judge(now time.Duration) (next time.Duration) {
	next = math.MaxInt64
	if len(d.checking) == 0 {
		return next
	}
	var overdue []*entry
	slack := 2 * d.slow.at(now)
	for _, e := range d.checking {
		c := e.check
		if c.redial == redialDue {
			c.redial = redialSent
			d.ping(e)
		}
		due := c.started + c.patience + slack
		if !d.witnessed(c) {
			callAt := c.started + c.patience/3 + slack
			if d.proven >= c.asked {
				callAt += c.patience / 3 // all was well just now, and a routine ping may yet serve
			}
			if now >= callAt {
				d.callWitnesses(now)
			} else {
				next = min(next, callAt)
			}
			if now >= due {
				due = c.started + unwitnessed*c.patience + slack
			}
		}
		if now >= due {
			overdue = append(overdue, e)
		} else {
			next = min(next, due)
		}
	}
	for _, e := range overdue {
		if e.leansAlive() {
			d.markUp(e)
		} else {
			d.markDown(e)
		}
	}
	return next
}

func (d *detector) markUp(e *entry) {
	if d.cfg.Trust.Revoked(e.id) {
		d.markDown(e)
		return
	}
	e.heard, e.calls = d.now(), 0
	d.conclude(e, up)
	e.wasUp = true
}

func (d *detector) markDown(e *entry) {
	e.linked = false
	d.conclude(e, down)
}

func (d *detector) conclude(e *entry, verdict state) {
	if was := e.state; was != verdict {
		e.state, e.since, e.teller = verdict, d.now(), 0
		if verdict == down && e.check != nil {
			// Extra patience delays the verdict, and must not also delay what follows from it.
			e.since = min(e.since, e.check.started+minPatience+dialAllowance)
		}
		d.table.stale, d.table.unsaved = true, true
		d.changed(e, was)
	}
	if e.check == nil {
		return
	}
	for _, done := range e.check.waiters {
		d.later(func() { done(verdict == up) })
	}
	e.check = nil
	i := slices.Index(d.checking, e)
	d.checking = slices.Delete(d.checking, i, i+1)
}
