package courier

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// helpers is how many other voters are asked when the coordinator fails to answer.
	helpers = 2
	// broadcastBytes is the largest request that is sent to all voters just because of silence.
	broadcastBytes = 64 << 10
	// sweepGap makes errands that fall due close together share their retry.
	sweepGap = 20 * time.Millisecond
	// lapseMemory outlasts the proofs of other errands, which say nothing of the one that lapsed.
	lapseMemory = 15 * time.Second
	alertGap    = time.Second
	lookupGap   = time.Second
)

// route is the way to one cohort, and the errands that wait for it. They share one timer.
type route struct {
	courier *Courier
	cohort  *lineage.Proved
	// turns has the seats of the voters that accept connections, in the order that they coordinate.
	turns  []uint8
	public seats

	// lead indexes turns, and is the best guess at who coordinates. It came from term, which may
	// be hearsay, or from an answer. provedTerm came from a certificate.
	lead             int
	term, provedTerm uint64
	// suspect is whether the lead has failed us since the last proof.
	suspect bool
	// stalled is whether every voter has been asked in vain since then.
	stalled               bool
	nextAlert, nextLookup time.Duration
	// solicited may each say once who coordinates. Others are not heeded.
	solicited seats
	// standIns have said that another voter coordinates.
	standIns seats
	promises promises

	errands errands
	outbox  []*Errand
	alarm   *host.Alarm
	flows   [kindLocate]flow
}

// flow is how one kind of errand is getting on.
type flow struct {
	host.Pace
	// provedAt is when the last proof came, and newest when the youngest proved errand began.
	provedAt, newest time.Duration
	detour           detour
	crowd            crowd
	// lapsed is how long an errand was given that was cancelled with no retry, or in an outage before
	// every voter had been asked. Patience that outlasts the callers would ask one voter for ever.
	lapsed, lapsedAt time.Duration
}

func (c *Courier) routeTo(cohort *lineage.Proved) *route {
	if r, ok := c.routes.Get(cohort.ID); ok {
		return r
	}
	r := &route{courier: c, cohort: cohort}
	r.alarm = host.NewAlarm(c.host, r.sweep)
	for i, voter := range cohort.Voters {
		if voter.Public {
			r.turns, r.public = append(r.turns, uint8(i)), r.public|seat(i)
		}
	}
	c.deepest = max(c.deepest, cohort.Arc.Depth)
	c.routes.Add(cohort.ID, r)
	return r
}

func (r *route) leader() seats         { return seat(int(r.turns[r.lead])) }
func (r *route) id(one seats) wire.Key { return r.cohort.Voters[one.lowest()].ID }

func (r *route) contact(one seats) *contact {
	voter := &r.cohort.Voters[one.lowest()]
	return r.courier.book.entry(voter.ID, voter.Position)
}

// seatOf is empty for a peer that does not vote.
func (r *route) seatOf(id wire.Key) seats {
	if i := r.cohort.Seat(id); i >= 0 {
		return seat(i)
	}
	return 0
}

// witnesses is how many voters' word is taken: more than may lie, or all that can be asked.
func (r *route) witnesses() int { return min(r.cohort.Faults()+1, len(r.turns)) }

func (r *route) where(test func(*contact) bool) (found seats) {
	for rest := r.public; rest != 0; rest = rest.rest() {
		if test(r.contact(rest)) {
			found |= seat(rest.lowest())
		}
	}
	return found
}

func (r *route) down() seats {
	now := r.courier.host.Elapsed()
	return r.where(func(peer *contact) bool { return peer.down(now) })
}

// after picks n voters outside avoid, beginning skip turns after the lead: those that are next
// to coordinate.
func (r *route) after(skip, n int, avoid seats) (picked seats) {
	for i := 0; i < len(r.turns) && picked.count() < n; i++ {
		picked |= seat(int(r.turns[(r.lead+1+skip+i)%len(r.turns)])) &^ (avoid | r.leader())
	}
	return picked
}

func (r *route) delivery() Delivery { return Delivery{Cohort: r.cohort, Coordinator: r.id(r.leader())} }

func (r *route) join(e *Errand) {
	c := r.courier
	if len(r.errands) == 0 {
		c.busy = append(c.busy, r)
	}
	r.errands.add(e)
	now := c.host.Elapsed()
	r.flows[e.kind].crowd.waiting++
	e.route, e.leg = r, leg{began: now}
	r.wait(e, now)
	if r.suspect && (!r.stalled || c.afford(1)) {
		r.ask(e, r.after(0, 1, r.down()))
	}
	if r.suspect && r.contact(r.leader()).down(now) {
		r.alert(e, now)
	}
	if e.kind == kindSubmit {
		if times, long := c.waits.toldToWait(e, r.cohort.ID, now); long {
			r.ask(e, r.after(times*helpers, helpers, r.down()))
		}
	}
	r.ask(e, r.leader()|r.flows[e.kind].detour.voter())
}

// alert gives every voter one entry to time a dead coordinator by. Asking a few first, who then
// share it, would put two of the voters' waits in series.
func (r *route) alert(e *Errand, now time.Duration) {
	if e.kind == kindSubmit && e.size() <= broadcastBytes && now >= r.nextAlert && (!r.stalled || r.courier.afford(len(r.turns))) {
		r.nextAlert = now + alertGap
		r.ask(e, r.public)
	}
}

func (r *route) drop(e *Errand) {
	f := &r.flows[e.kind]
	f.crowd.waiting--
	r.promises.broken |= e.promise.by
	now := r.courier.host.Elapsed()
	unproved := e.round == 0 && !e.answered || e.round < 2 && f.provedAt <= e.began
	if given := now - e.began; given >= eagerWait && unproved {
		f.lapsed, f.lapsedAt = given, now
	}
	if r.errands.remove(e); len(r.errands) == 0 {
		c := r.courier
		i := slices.Index(c.busy, r)
		c.busy, r.errands = slices.Delete(c.busy, i, i+1), nil
		r.alarm.Clear()
	}
}

// ask queues the request for those of the voters that have not had it in this round.
func (r *route) ask(e *Errand, voters seats) {
	if voters &^= e.asked; voters == 0 {
		return
	}
	if e.queued == 0 {
		if c := r.courier; len(r.outbox) == 0 {
			c.dirty = append(c.dirty, r)
			c.flush.Within(0)
		}
		r.outbox = append(r.outbox, e)
	}
	e.asked, e.queued = e.asked|voters, e.queued|voters
}

func (r *route) patience(k kind) time.Duration {
	f := &r.flows[k]
	wait := r.courier.patience(k, f.Pace)
	if f.lapsed > 0 && (f.provedAt < f.lapsedAt || r.courier.host.Elapsed()-f.lapsedAt < lapseMemory) {
		return min(wait, max(f.lapsed/4, leastWait[k]))
	}
	return wait
}

func (r *route) wait(e *Errand, now time.Duration) {
	size := time.Duration(e.size())
	wait := r.courier.backOff(r.patience(e.kind), e.round) + max(min(size*waitPerByte, longestSending), size*spreadPerByte)
	e.due = now + wait
	r.alarm.Within(wait)
}

// sweep retries the errands that are due.
func (r *route) sweep() {
	c := r.courier
	now, down := c.host.Elapsed(), r.down()
	for _, e := range slices.Clone(r.errands) {
		switch {
		case !r.errands.has(e):
		case e.due > now:
			r.alarm.Within(max(e.due-now, sweepGap))
		case !r.holds(e):
			c.place(e)
		case r.queueMoves(e, now):
			r.wait(e, now)
		default:
			r.retry(e, now, down)
		}
	}
}

// holds reports whether this is still the newest cohort for an errand.
func (r *route) holds(e *Errand) bool {
	newest := r.courier.directory.At(e.at)
	return newest != nil && newest.ID == r.cohort.ID
}

// queueMoves reports whether only older errands are being answered. The arc is then merely slow,
// and a retry would make it slower.
func (r *route) queueMoves(e *Errand, now time.Duration) bool {
	f := &r.flows[e.kind]
	return f.provedAt > e.began && f.newest <= e.began && now-f.provedAt < r.patience(e.kind) &&
		now-e.began < longestWait
}

// retry widens the circle: the coordinator and two helpers, then every voter and a new lookup.
func (r *route) retry(e *Errand, now time.Duration, down seats) {
	for rest := e.asked; rest != 0; rest = rest.rest() {
		if peer := r.contact(rest); peer.heardAt <= e.began {
			peer.working = false
			r.suspect = r.suspect || seat(rest.lowest()) == r.leader()
		}
	}
	e.tries++
	level := e.round + 1
	if e.objection != nil && e.objection.by[wire.ReasonOverloaded] != 0 {
		level -= 2 // asking others adds to the load, but must come in the end: it may be a lie
	}
	voters, looksUp := r.leader(), false
	if level > 0 && r.flows[e.kind].crowd.mayAppeal(now) {
		voters, looksUp = voters|r.appealTo(e, level, down), (level > 1 || r.stalled) && now >= r.nextLookup
	}
	cost := voters.count()
	if looksUp {
		cost += lookupMessages
	}
	if (e.round > 0 || r.stalled) && !r.courier.afford(cost) {
		e.putOff = true
		r.wait(e, now)
		return
	}
	e.round++
	e.asked, e.putOff, r.stalled = e.queued, false, r.stalled || level > 1 && r.provedAt() <= e.began
	r.wait(e, now)
	r.ask(e, voters)
	if looksUp {
		r.nextLookup = now + lookupGap
		r.courier.refresh(e.at, r.cohort)
	}
}

// appealTo is who else is asked at a level: every voter once, and otherwise a few in turn.
func (r *route) appealTo(e *Errand, level int, down seats) seats {
	if level == 2 && max(e.size(), e.promise.bytes) <= broadcastBytes {
		return r.public
	}
	return r.after((level-1)*helpers, helpers, down)
}

func (r *route) provedAt() time.Duration {
	return max(r.flows[kindSubmit].provedAt, r.flows[kindRead].provedAt)
}

// resume sends the overdue requests again, now that the arc has answered.
func (r *route) resume() {
	r.stalled = false
	for _, e := range r.errands {
		if e.putOff || e.round > 0 {
			e.putOff, e.asked = false, e.queued
			r.ask(e, r.leader())
		}
	}
}

func (r *route) linkDown(id wire.Key) {
	gone := r.seatOf(id)
	if gone == 0 {
		return
	}
	r.suspect = r.suspect || gone == r.leader()
	down := r.down() | gone
	for _, e := range r.errands {
		if e.asked&gone == 0 || e.asked&^down != 0 {
			continue
		}
		e.tries++
		if others := r.after(0, helpers, down|e.asked); others != 0 {
			r.ask(e, others)
		} else {
			r.courier.refresh(e.at, r.cohort)
		}
		if gone == r.leader() {
			r.alert(e, r.courier.host.Elapsed())
		}
	}
}

// measure takes in how long a proved errand took. Retried errands count too, or an arc that has
// become slow would never be measured, but an outage must not pass for slowness.
func (r *route) measure(e *Errand, now time.Duration) {
	f := &r.flows[e.kind]
	sample := min(now-e.began, 2*r.patience(e.kind))
	f.Measure(sample)
	r.courier.pace[e.kind].Measure(sample)
	if f.provedAt = now; r.stalled {
		r.resume()
	}
}
