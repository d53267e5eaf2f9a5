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

type detector struct {
	checking []*entry
	// proven is when the latest ping that anyone answered was sent. An earlier ping that is still
	// unanswered is not stuck in this peer's own queues or network.
	proven  time.Duration
	answers latestAnswers
	// lastSpeaker sent the latest message, and lastPinger the latest ping or reply.
	lastSpeaker, lastPinger *entry
	nextWitness             time.Duration
	resumed                 time.Duration // when this peer last found itself running late
}

// Heard counts any message from a peer as a sign of life.
func (o *Overlay) Heard(from host.Sender) {
	e := o.byID[from.ID]
	if e == nil || e == o.self {
		return
	}
	o.ration.answered = o.ration.answered || !e.linked
	e.heard, e.linked, o.detector.lastSpeaker = o.now(), true, e
	if e.state != up || e.check != nil {
		o.markUp(e)
	}
}

// LinkDown checks on a peer at once. Idle links get closed, so only a failed redial is a verdict.
func (o *Overlay) LinkDown(id wire.Key) {
	e := o.byID[id]
	if e == nil || e == o.self {
		return
	}
	wasLinked := e.linked
	e.linked = false
	switch {
	case e.check != nil && e.check.redial == redialSent && e.dialable():
		o.markDown(e)
	case e.check != nil:
		if e.dialable() {
			e.check.redial = redialDue
			o.alarm.Within(0)
		}
	case e.ties == 0 || e.state == down || !wasLinked && !e.dialable():
	case !e.has(member | guard):
		o.greet(e) // paced, so that a peer which is short of links is not fought for them
	default:
		// Redial as a later event, so that two connections that close together count once.
		o.open(e).redial = redialDue
		o.alarm.Within(0)
	}
}

// Probe checks on a peer now, through public peers if it cannot be dialled, and updates Down.
func (o *Overlay) Probe(id wire.Key, done func(alive bool)) {
	e := o.entryFor(id)
	if e == o.self {
		o.later(func() { done(true) })
		return
	}
	e.keepUntil = max(e.keepUntil, o.now()+keepDown)
	o.probe(e)
	e.check.waiters = append(e.check.waiters, done)
}

func (o *Overlay) probe(e *entry) {
	if e.check == nil {
		o.open(e)
		o.restart(e)
	}
}

func (o *Overlay) open(e *entry) *check {
	e.check = &check{asked: o.now(), started: o.now(), patience: o.patience(e)}
	o.detector.checking = append(o.detector.checking, e)
	return e.check
}

// restart asks an open check's question afresh.
func (o *Overlay) restart(e *entry) {
	c := e.check
	*c = check{asked: o.now(), started: o.now(), patience: o.patience(e), waiters: c.waiters}
	o.ping(e)
	if !e.reachable() {
		c.jury = o.empanel(e)
		c.patience += minPatience // the jurors' own checks
	}
}

func (o *Overlay) patience(e *entry) time.Duration {
	if e.state == down {
		return minPatience // it has had its time, and a late answer still brings it back
	}
	wait := min(max(2*seconds(max(e.slowest, o.detector.answers.quickest())), minPatience), maxPatience)
	if !e.linked && e.dialable() {
		wait += dialAllowance
	}
	return wait
}

// judge moves the open checks on, and returns when the next verdict is due.
func (o *Overlay) judge(now time.Duration) (next time.Duration) {
	next = math.MaxInt64
	if len(o.detector.checking) == 0 {
		return next
	}
	var overdue []*entry
	for _, e := range o.detector.checking {
		c := e.check
		if c.redial == redialDue {
			c.redial = redialSent
			o.ping(e)
		}
		due := c.started + c.patience
		if !o.detector.witnessed(c) {
			callAt := c.started + c.patience/3
			if o.detector.proven >= c.asked {
				callAt += c.patience / 3 // all was well just now, and a routine ping may yet serve
			}
			if now >= callAt {
				o.callWitnesses(now)
			} else {
				next = min(next, callAt)
			}
			if now >= due {
				due = c.started + unwitnessed*c.patience
			}
		}
		if now >= due {
			overdue = append(overdue, e)
		} else {
			next = min(next, due)
		}
	}
	for _, e := range overdue {
		if e.check.jury.leansAlive() {
			o.markUp(e)
		} else {
			o.markDown(e)
		}
	}
	return next
}

func (o *Overlay) markUp(e *entry) {
	if o.cfg.Trust.Revoked(e.id) {
		o.markDown(e)
		return
	}
	if e.state == down {
		e.informed, o.upkeep.recall = false, o.upkeep.recall || e.wasUp
	}
	if e.missed {
		o.upkeep.noteLoss(o.now())
	}
	e.heard, e.wasUp, e.missed, e.calls = o.now(), true, false, 0
	o.conclude(e, up)
}

func (o *Overlay) markDown(e *entry) {
	if e.state == up {
		if e.missed = e.has(neighbour) && !e.leaving; e.missed {
			o.upkeep.noteLoss(o.now())
		}
	}
	e.linked = false
	o.conclude(e, down)
}

func (o *Overlay) conclude(e *entry, verdict state) {
	if was := e.state; was != verdict {
		e.state, e.since = verdict, o.now()
		if verdict == down && e.check != nil {
			// Extra patience delays the verdict, and must not also delay what follows from it.
			e.since = min(e.since, e.check.started+minPatience+dialAllowance)
		}
		o.stale, o.unsaved = true, true
		e.news = verdict == up || was == up
		if e.has(member) && (was == down || verdict == down) && o.cfg.Changed != nil {
			o.later(func() { o.cfg.Changed(e.id) })
		}
		if verdict == down && was == up && e.has(coordinated|guard) && e.has(member) {
			o.upkeep.rollCall = true
		}
	}
	if e.check == nil {
		return
	}
	for _, done := range e.check.waiters {
		o.later(func() { done(verdict == up) })
	}
	e.check = nil
	i := slices.Index(o.detector.checking, e)
	o.detector.checking = slices.Delete(o.detector.checking, i, i+1)
}
