package overlay

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

const (
	// How long a link may be silent before it is checked. A check waits for a round to begin.
	coordinatedSilence = 1500 * time.Millisecond
	guardSilence       = 4500 * time.Millisecond
	neighbourSilence   = 30 * time.Second
	fingerSilence      = 50 * time.Second
	// Guards report a neighbour's departure, so its own link matters only when many go at once and
	// take their guards with them. Until then it is just kept from being closed as idle.
	calmSilence  = 90 * time.Second
	unrestLosses = 3
	unrestLasts  = lossWindow
	unrestWithin = 30 * time.Second

	// A peer that is down is called again after a quarter of its absence, within these bounds.
	minRetry    = 2 * time.Second
	memberRetry = 4 * time.Second
	maxRetry    = 2 * time.Minute
	// rumourCalls outlast two dials: one that began before a cut healed swallows the first pings.
	// They also give a newcomer that only dials out the time to reach its jurors.
	rumourCalls = 6

	scanRounds        = 8 // one pass over the table
	greetingsPerRound = 32
	retriesPerRound   = 2
	sweepEvery        = 5 * time.Second
)

// upkeep decides whom to check on, and when.
type upkeep struct {
	*loop
	table    *table
	detector *detector
	ration   ration

	cursor    int
	greetings []*entry
	// rollCall asks for every member to be checked: one has gone, and cuts take many at once.
	rollCall bool
	// recall asks for every lost peer to be called: one has returned, so a cut may have healed.
	recall bool
	// rumoured asks for a guide's word soon.
	rumoured                 bool
	nextRollCall, nextRecall time.Duration
	// Each neighbour that is lost, or comes back, adds to losses, which drains with time. If it overflows there is unrest.
	losses                     host.Bucket
	unrestUntil, upheavalUntil time.Duration
}

func (u *upkeep) noteLoss(now time.Duration) {
	if !u.losses.Take(now, unrestWithin, (unrestLosses-1)*unrestWithin) {
		u.unrestUntil = now + unrestLasts
	}
}

// changed takes in a new verdict.
func (u *upkeep) changed(e *entry, was state) {
	e.news = e.state == up || was == up
	switch {
	case e.state == up:
		if was == down {
			e.informed, u.recall = false, u.recall || e.wasUp
		}
		if e.missed {
			u.noteLoss(u.now())
		}
		e.missed = false
	case was == up:
		e.missed = e.has(neighbour) && !e.leaving
		if e.missed {
			u.noteLoss(u.now())
		}
		u.rollCall = u.rollCall || e.has(coordinated|guard) && e.has(member)
	}
	if e.has(member) && (was == down || e.state == down) && u.cfg.Changed != nil {
		u.later(func() { u.cfg.Changed(e.id) })
	}
}

// greetTied checks on the peers that have just become of use.
func (u *upkeep) greetTied() {
	for _, e := range u.table.all {
		// An isolated peer gets no news, so what it was told of others no longer holds.
		// An answer to a question shows a peer alive, but does not introduce this one to it.
		unintroduced := e.has(neighbour) && e.linked && !e.informed && e.tried == 0
		if e.ties != 0 && (e.state == unheard || e.state == up && (u.table.isolated || unintroduced)) {
			u.greet(e)
		}
	}
}

// greet queues a check, to be made at a bounded rate.
func (u *upkeep) greet(e *entry) {
	if u.byHearsay(e) {
		u.rumoured = true
	} else if !e.queued && e != u.table.self {
		e.queued = true
		u.greetings = append(u.greetings, e)
	}
}

func (u *upkeep) keepInTouch(now time.Duration) {
	u.sendGreetings()
	for _, e := range u.table.hot {
		if e.state != down {
			u.checkIfSilent(e, now)
		} else if e.has(member) || e.calls > 0 {
			u.retry(e, now)
		}
	}
	retries := 0
	for range (len(u.table.all) + scanRounds - 1) / scanRounds {
		u.cursor = (u.cursor + 1) % len(u.table.all)
		if e := u.table.all[u.cursor]; e.state != down {
			if now-e.heard < roundEvery && now-e.tried > neighbourSilence {
				e.slowest *= forgiveness // a busy link has no pings to show that it has recovered
			}
			u.checkIfSilent(e, now)
		} else if retries < retriesPerRound && e.wasUp && e.has(neighbour) && u.retry(e, now) {
			retries++
		}
	}
}

func (u *upkeep) sendGreetings() {
	greeted := 0
	if u.rationed() {
		slices.SortStableFunc(u.greetings, func(a, b *entry) int {
			return cmp.Or(cmp.Compare(b.ties&member, a.ties&member), u.table.self.position.Compare(a.position, b.position))
		})
	}
	waiting := u.greetings[:0]
	for _, e := range u.greetings {
		if e.ties == 0 && !e.wasUp || u.byHearsay(e) { // nearer peers have turned up while it waited, or unrest has
			e.queued = false
			continue
		}
		if greeted >= greetingsPerRound || !u.mayCall(e) {
			waiting = append(waiting, e)
			continue
		}
		greeted++
		e.queued = false
		switch {
		case u.table.byID[e.id] != e:
		case e.check == nil:
			u.detector.probe(e)
		case !e.informed:
			u.detector.ping(e)
		}
	}
	u.greetings = waiting
	if len(u.greetings) == 0 {
		u.greetings = nil
	}
}

// yieldsTo picks the end of a link that waits longer, so that one ping and its reply serve both.
func (u *upkeep) yieldsTo(e *entry) bool { return bytes.Compare(u.table.self.id[:], e.id[:]) > 0 }

func (u *upkeep) checkIfSilent(e *entry, now time.Duration) {
	var allowed time.Duration
	switch {
	case e.has(coordinated):
		allowed = coordinatedSilence
	case e.has(guard) && e.reachable():
		allowed = guardSilence
	case e.has(neighbour) && !e.public && !u.table.self.public:
		return // searches and news cover it
	case e.has(member), e.has(neighbour) && (e.has(finger) || now < u.unrestUntil):
		allowed = neighbourSilence
	case e.has(finger):
		allowed = fingerSilence
	case e.has(neighbour):
		allowed = calmSilence
	default:
		return
	}
	if u.yieldsTo(e) {
		allowed += max(allowed/6, roundEvery+lateRound)
	}
	unmeasured := e.has(member) && e.linked && e.rtt == 0 && now-e.tried >= guardSilence
	if (now-e.heard >= allowed || unmeasured) && u.mayCall(e) {
		u.detector.probe(e)
	}
}

// retry calls a peer that is down if its turn has come, and reports whether it did.
func (u *upkeep) retry(e *entry, now time.Duration) bool {
	longest := maxRetry
	if e.calls > 0 {
		longest = minRetry
	} else if e.has(member) || u.table.isolated {
		longest = memberRetry
	}
	if !e.dialable() && e.calls == 0 || u.byHearsay(e) || now-e.tried < min(max((now-e.since)/4, minRetry), longest) || !u.mayCall(e) {
		return false
	}
	e.calls -= min(e.calls, 1)
	if e.dialable() {
		u.detector.ping(e)
	} else {
		u.detector.probe(e)
	}
	return true
}

// sweep reports whether it has called the lost peers.
func (u *upkeep) sweep(now time.Duration) (recalled bool) {
	if u.rollCall && now >= u.nextRollCall {
		u.rollCall, u.nextRollCall = false, now+2*sweepEvery
		for _, e := range u.table.all {
			if e.has(member) && e.state == up && e.reachable() && now-e.heard > coordinatedSilence {
				u.greet(e)
			}
		}
	}
	if !u.recall || now < u.nextRecall {
		return false
	}
	u.recall, u.nextRecall = false, now+sweepEvery
	for _, e := range u.table.all {
		if e.state == down && e.wasUp && e.dialable() {
			u.greet(e)
		}
	}
	return true
}

// doubt checks a report that a peer has gone.
func (u *upkeep) doubt(e, teller *entry) {
	if e != u.table.self && e.state == up && e.check == nil && u.now()-e.heard > roundEvery && !e.queued && u.charge(teller, reportCost) {
		if u.rationed() && !e.has(member) {
			u.greet(e)
		} else {
			u.detector.probe(e)
		}
	}
}

// charge reports whether a peer may cause more work, and if so adds to its debt.
func (u *upkeep) charge(e *entry, cost time.Duration) bool {
	return e.debt.Take(u.now(), cost, maxDebt)
}
