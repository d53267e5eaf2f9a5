package commit

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// job finishes one intent. It works in turns, and keeps the votes that it has got.
type job struct {
	*Finisher
	body       wire.Hash
	attempt    attempt
	resolution *resolution
	timer      host.Timer
	turns      int
}

// finish gets this arc's own yes first, so that a sole other arc can apply the transaction at once.
func (f *Finisher) finish(body wire.Hash, signed wire.Signed) {
	if len(signed.Txns) != 1 {
		return // only a lying cohort's copy has such an intent
	}
	j, positions := &job{Finisher: f, body: body}, txn.Positions(&signed.Txns[0])
	own := slices.IndexFunc(positions, f.arc.Contains)
	if own < 0 {
		return
	}
	j.attempt = attempt{signed: signed, positions: positions, probes: true, busy: busyKeys{}, first: &positions[own], ended: j.decided}
	if a := &j.attempt; txn.IsProvisional(&signed.Txns[0]) {
		a.sounding, a.ended, positions = true, j.sounded, slices.DeleteFunc(slices.Clone(positions), f.arc.Contains)
	} else if j.large() {
		a.recalls = &j.body
	}
	f.jobs = append(f.jobs, j)
	j.timer = f.host.After(j.turnTime(), j.nextTurn)
	j.attempt.start(f.host, f.post, &j.attempt, positions)
}

// sounded follows the other arcs' answers, which make a provisional yes firm. Until then its signer may yet take it back.
func (j *job) sounded(stopper *courier.Delivery) {
	a := &j.attempt
	a.sounding, a.ended, a.asked = false, j.decided, append(a.asked, j.arc)
	if stopper != a.unsuited || stopper == nil && len(a.signs) == 0 && a.count(wire.VerdictFirm) == 0 { // no other arc needs this one's vote
		j.decided(stopper)
	} else {
		a.start(j.host, j.post, a, slices.DeleteFunc(slices.Clone(a.positions), a.hasYes))
	}
}

// large reports whether sending the transaction to every arc would take a noticeable time.
func (j *job) large() bool { return j.turnTime() > jobTime }

func (j *job) turnTime() time.Duration {
	return jobTime + sendingTime(&j.attempt.signed.Txns[0], len(j.attempt.positions))
}

// nextTurn probes if the last turn asked for votes, and the other way round. Voters may have
// refused the signer's card without enough of them saying so.
func (j *job) nextTurn() {
	if j.turns++; len(j.jobs) == maxJobs || j.delay > 0 && j.turns == 2 {
		j.end()
		return
	}
	a := &j.attempt
	a.stop()
	a.probing = !a.probing
	j.timer = j.host.After(j.turnTime(), j.nextTurn)
	a.start(j.host, j.post, a, a.open)
}

func (j *job) decided(stopper *courier.Delivery) {
	j.timer.Stop()
	a := &j.attempt
	if j.large() {
		a.asked = append(a.asked[:0], j.arc) // each other arc's own finisher has the transaction already
	}
	if j.resolution = a.resolve(stopper, j.end); j.resolution == nil {
		j.end()
	}
}

func (j *job) end() {
	j.stop()
	j.jobs = slices.DeleteFunc(j.jobs, func(other *job) bool { return other == j })
	j.lookAgain(max(lookEvery, j.delay))
}

func (j *job) stop() {
	j.timer.Stop()
	j.attempt.stop()
	if j.resolution != nil {
		j.resolution.cancel()
	}
}
