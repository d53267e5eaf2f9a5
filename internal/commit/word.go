package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A signer that may decide its own attempt takes it back when an arc falls silent, and so frees its keys in the others.
// It cannot once it has given the last arc its word. So it gives that only to an arc that it has just heard from.

// justNow is about a busy arc's time between blocks. A client that uses one all the time then never asks it for a sign of life.
const justNow = 100 * time.Millisecond

// decides reports whether the run's attempts have hash locks. A large one has none, since a finisher would have to send it whole, twice.
func (r *run) decides() bool {
	first, last := r.post.cohortAt(r.positions[0]), r.positions[len(r.positions)-1]
	return len(r.positions) > 1 && (first == nil || !first.Arc.Contains(last)) && !r.call.NeedsReceipt &&
		txn.MayDecide(r.grant, &r.txn) && !parcel.Large(&r.txn) && sendingTime(&r.txn, len(r.positions)) == 0
}

// drawSecrets gives the next attempt its hash locks.
func (r *run) drawSecrets() {
	if r.secrets, r.txn.Hashlocks = nil, nil; !r.decides() {
		return
	}
	for range 1 + len(r.positions) {
		r.secrets = append(r.secrets, host.NewID(r.host))
	}
	r.txn.Hashlocks = txn.Hashlocks(r.secrets)
}

// mayVouch reports whether the sender's word would count, and it has not taken the attempt back.
func (a *attempt) mayVouch() bool { return a.secrets != nil && txn.IsProvisional(&a.signed.Txns[0]) }

// vouch gives the word for the positions that have a yes.
func (a *attempt) vouch() []wire.Word {
	a.vouched = cmp.Or(a.vouched, a.host.Elapsed())
	word := wire.Word{Body: resultOf(&a.votes[0]).Ticket.Body}
	for i, p := range a.positions {
		if a.hasYes(p) {
			word.Secrets = append(word.Secrets, a.secrets[1+i])
		}
	}
	return []wire.Word{word}
}

func (a *attempt) hasYes(p ring.Position) bool {
	return slices.ContainsFunc(a.votes, func(d courier.Delivery) bool { return resultOf(&d).Verdict.Yes() && resultOf(&d).Arc.Contains(p) })
}

// Confirmation is the results that prove a commit which rests on its signer's word. Any goroutine may read them once Done is closed.
type Confirmation struct {
	Done chan struct{}
	// Proofs is nil if an arc did not answer its resolution in time.
	Proofs []courier.Delivery
}

// confirm ends a resolution by words.
func (r *resolution) confirm() {
	if len(r.open) == 0 {
		r.confirmation.Proofs = r.proofs
	}
	close(r.confirmation.Done)
}

// succeed lets the signer's word leave first. A program may exit on its answer, and the keys would then await the finishers.
func (r *run) succeed(outcome Outcome, resolving *resolution) {
	if resolving == nil || resolving.words == nil {
		r.finish(outcome)
		return
	}
	outcome.Confirmation = resolving.confirmation
	r.timer.Stop()
	r.timer = r.host.After(0, func() { r.finish(outcome) })
}

// takeBack asks the arcs to say no, and reports whether it could. If a finisher has made a yes firm meanwhile, the attempt goes on as a finisher's does.
func (a *attempt) takeBack() bool {
	if a.secrets == nil || a.vouched != 0 || a.unsuited != nil {
		return false
	}
	a.stop()
	a.retraction = []wire.Word{{Body: a.signed.Txns[0].Hash(), Secrets: a.secrets[:1]}}
	a.secrets, a.signs, a.votes = nil, a.votes, nil
	a.canvass.start(a.host, a.post, a, a.positions)
	a.sent = true
	return true
}

// abandon ends an attempt that nobody waits for any more. A vote that is still queued would leave its keys to the finishers,
// and other calls would time out behind them in turn. So would a word whose answer nobody carried to the other arcs.
func (a *attempt) abandon() {
	sent := a.sent || slices.ContainsFunc(a.silent(), func(p courier.Progress) bool { return p.Sent })
	readLocks := !txn.Writes(&a.signed.Txns[0]) && len(a.positions) > 1 // a read of one place locks nothing, and its receipt may be large
	if a.abandoned = a.retraction != nil || sent && a.takeBack(); a.abandoned || a.vouched != 0 || readLocks {
		a.windDown()
	} else {
		a.stop()
	}
}

// isSign reports whether a result only shows that its arc has answered. That makes other arcs' yeses firm.
func (a *attempt) isSign(verdict wire.Verdict) bool {
	return a.sounding && verdict == wire.VerdictWait ||
		a.secrets == nil && a.unsuited == nil && verdict.Yes() && !txn.IsFinalYes(&a.signed.Txns[0], verdict)
}

// takeBackIfStalled follows a silence. Each time it waits longer, so that a slow arc still gets to answer.
func (r *run) takeBackIfStalled(silent []courier.Progress) {
	a, troubled := r.attempt, func(p courier.Progress) bool { return r.health.troubled[p.Arc] }
	if a == nil || !a.blind && !slices.ContainsFunc(a.positions, a.hasYes) || !slices.ContainsFunc(silent, troubled) {
		return
	}
	if r.host.Elapsed()-a.began >= 2*(a.firstVote+time.Duration(r.takenBack)*slowAfter) && a.takeBack() {
		r.takenBack++
		r.stopLifeCheck()
	}
}

// awaitsLife reports whether an attempt's last arc has yet to show a new block. It asks for one, while the other arcs vote.
func (r *run) awaitsLife(a *attempt, last target) bool {
	lately := max(a.began, r.host.Elapsed()-r.health.vote) - justNow // an attempt that was held up needs newer news
	heard := max(r.health.heard[last.arc], r.health.working[last.arc])
	overdue := r.host.Elapsed()-heard >= justNow && r.isOverdue(last)
	if !overdue && heard > max(lately, 0) {
		return false
	}
	// A time that is counted on from a certificate is about that of the arc's newest commit. A clock's is later.
	now, shown := CallNow(r.host), r.post.ShownTime(last.at)
	since := r.date(now).counted.Add(-ageSlack)
	if reading := r.clock.readingAt(r.post, last.at); reading != nil && reading.heard > 0 {
		since = reading.counted(now).Add(-justNow)
	}
	if !overdue && shown.At > max(lately, 0) && shown.Time > since {
		return false
	}
	if r.lifeCheck == nil {
		// The coordinator is believed, as it is when it puts a vote off. A certificate for each transfer took half of its uplink.
		r.startSurvey(&survey{entry: r.ping(), trusting: true}, []ring.Position{last.at}, func() {
			r.health.working[last.arc] = r.host.Elapsed()
			a.advance()
		}).settleFor(since)
	}
	return true
}

// isOverdue reports whether an arc has owed the answer to a word for longer than a vote takes.
func (d *Driver) isOverdue(last target) bool {
	for other := range d.running {
		if a := other.attempt; a != nil && a.vouched != 0 && d.host.Elapsed()-a.vouched > d.health.vote && a.asking(last.at) {
			return true
		}
	}
	return false
}

func (r *run) stopLifeCheck() {
	if r.lifeCheck != nil {
		r.lifeCheck.stop()
		r.lifeCheck = nil
	}
}
