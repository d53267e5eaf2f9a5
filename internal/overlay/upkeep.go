package overlay

import (
	"bytes"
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
	rumourCalls = 6

	scanRounds        = 8 // one pass over the table
	greetingsPerRound = 32
	retriesPerRound   = 2
	sweepEvery        = 5 * time.Second
)

type upkeep struct {
	cursor    int
	greetings []*entry
	// rollCall asks for every member to be checked: one has gone, and cuts take many at once.
	rollCall bool
	// recall asks for every lost peer to be called: one has returned, so a cut may have healed.
	recall                   bool
	nextRollCall, nextRecall time.Duration
	// Each neighbour that is lost, or comes back, adds to losses, which drains with time. If it overflows there is unrest.
	losses      host.Bucket
	unrestUntil time.Duration
}

func (u *upkeep) noteLoss(now time.Duration) {
	if !u.losses.Take(now, unrestWithin, (unrestLosses-1)*unrestWithin) {
		u.unrestUntil = now + unrestLasts
	}
}

// greet queues a check, to be made at a bounded rate.
func (o *Overlay) greet(e *entry) {
	if !e.queued && e != o.self {
		e.queued = true
		o.upkeep.greetings = append(o.upkeep.greetings, e)
	}
}

func (o *Overlay) keepInTouch(now time.Duration) {
	u := &o.upkeep
	o.sweep(now)
	o.sendGreetings()
	for _, e := range o.hot {
		if e.state != down {
			o.checkIfSilent(e, now)
		} else if e.has(member) || e.calls > 0 {
			o.retry(e, now)
		}
	}
	retries := 0
	for range (len(o.all) + scanRounds - 1) / scanRounds {
		u.cursor = (u.cursor + 1) % len(o.all)
		if e := o.all[u.cursor]; e.state != down {
			if now-e.heard < roundEvery && now-e.tried > neighbourSilence {
				e.slowest *= forgiveness // a busy link has no pings to show that it has recovered
			}
			o.checkIfSilent(e, now)
		} else if retries < retriesPerRound && e.wasUp && e.has(neighbour) && o.retry(e, now) {
			retries++
		}
	}
}

func (o *Overlay) sendGreetings() {
	u, greeted, limit := &o.upkeep, 0, greetingsPerRound
	if o.rationed() {
		limit = 2 * o.ration.perSecond
		slices.SortStableFunc(u.greetings, func(a, b *entry) int { return o.self.position.Compare(a.position, b.position) })
	}
	waiting := u.greetings[:0]
	for _, e := range u.greetings {
		if greeted >= greetingsPerRound || greeted >= limit && !e.has(member) || !o.mayCall(e) {
			waiting = append(waiting, e)
			continue
		}
		greeted++
		e.queued = false
		switch {
		case o.byID[e.id] != e:
		case e.check == nil:
			o.probe(e)
		case !e.informed:
			o.ping(e)
		}
	}
	if u.greetings = waiting; len(u.greetings) == 0 {
		u.greetings = nil
	}
}

// yieldsTo picks the end of a link that waits longer, so that one ping and its reply serve both.
func (o *Overlay) yieldsTo(e *entry) bool { return bytes.Compare(o.self.id[:], e.id[:]) > 0 }

func (o *Overlay) checkIfSilent(e *entry, now time.Duration) {
	var allowed time.Duration
	switch {
	case e.has(coordinated):
		allowed = coordinatedSilence
	case e.has(guard) && e.reachable():
		allowed = guardSilence
	case e.has(neighbour) && !e.public && !o.self.public:
		return // surveys and news cover it
	case e.has(member), e.has(neighbour) && (e.has(finger) || now < o.upkeep.unrestUntil):
		allowed = neighbourSilence
	case e.has(finger):
		allowed = fingerSilence
	case e.has(neighbour):
		allowed = calmSilence
	default:
		return
	}
	if o.yieldsTo(e) {
		allowed += max(allowed/6, roundEvery+lateRound)
	}
	unmeasured := e.has(member) && e.linked && e.rtt == 0 && now-e.tried >= guardSilence
	if (now-e.heard >= allowed || unmeasured) && o.mayCall(e) {
		o.probe(e)
	}
}

// retry calls a peer that is down if its turn has come, and reports whether it did.
func (o *Overlay) retry(e *entry, now time.Duration) bool {
	longest := maxRetry
	if e.calls > 0 {
		longest = minRetry
	} else if e.has(member) || o.isolated {
		longest = memberRetry
	}
	if !e.dialable() || now-e.tried < min(max((now-e.since)/4, minRetry), longest) || !o.mayCall(e) {
		return false
	}
	e.calls -= min(e.calls, 1)
	o.ping(e)
	return true
}

func (o *Overlay) sweep(now time.Duration) {
	u := &o.upkeep
	if u.rollCall && now >= u.nextRollCall {
		u.rollCall, u.nextRollCall = false, now+2*sweepEvery
		for _, e := range o.all {
			if e.has(member) && e.state == up && e.reachable() && now-e.heard > coordinatedSilence {
				o.greet(e)
			}
		}
	}
	if u.recall && now >= u.nextRecall {
		u.recall, u.nextRecall, o.surveyor.due = false, now+sweepEvery, now+minRetry
		o.surveyor.fruitless = 0
		for _, e := range o.all {
			if e.state == down && e.wasUp && e.dialable() {
				o.greet(e)
			}
		}
	}
}
