package placement

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer counts as present, or as ready, for seconds after it has died, and a cohort that needs it could never change
// again. So a voter reports a change only once a super-majority of the next voters have just shown that they can vote.
//
// The cohort that signs the change has a super-majority. It is therefore enough to hear from as many entrants as make
// up for the running voters that go and for a larger quorum. To replace a lost voter, that is none.

// justNow is how long an answer shows that a peer can vote. It is asked again after confirmAfter.
const justNow = 5 * time.Second

// rollCall times a change's being due. Only answers that come within it count.
type rollCall struct {
	spell
	// everyone means that the entrants were not enough, so all of the next voters are asked.
	everyone bool
}

// viable reports whether a change is due and its voters are known to be able to serve, and asks those in doubt.
func (a *arcState) viable(v view, due bool) bool {
	now, next := a.host.Elapsed(), v.next.Voters
	shrinks := len(next) < len(a.cohort.Voters)
	needed := len(v.letGo) + lineage.QuorumOf(len(next)) - a.cohort.Quorum()
	if !a.rollCall.note(due && (shrinks || needed > 0), now, 0) {
		a.rollCall.everyone = false
		return due
	}
	entrants, shown := 0, []wire.Member{}
	needsPublic := shrinks || countPublic(v.letGo) > 0
	seeksPublic := needsPublic && (!a.votesInPublic(a.self) || !has(next, a.self))
	for _, peer := range next {
		enters := a.cohort.Seat(peer.ID) < 0
		asked := enters || shrinks || a.rollCall.everyone || seeksPublic && peer.Public
		if peer.ID == a.self && a.seat.Recovered() || peer.ID != a.self && asked && a.showsItCanVote(peer) {
			shown = append(shown, peer)
			if enters {
				entrants++
			}
		}
	}
	enough := len(shown) >= lineage.QuorumOf(len(next)) || !shrinks && entrants >= needed
	a.rollCall.everyone = a.rollCall.everyone || !enough && a.rollCall.length(now) >= askGap
	return enough && (!needsPublic || countPublic(shown) > 0)
}

// showsItCanVote reports whether a peer has just said so, and keeps asking it.
func (a *arcState) showsItCanVote(peer wire.Member) bool {
	w := a.watch(peer)
	if !w.unanswered.on && !a.answeredRollCall(w, confirmAfter) {
		a.ask(w)
	}
	w.heldUp = w.lags && (w.heldUp || a.rollCall.length(a.host.Elapsed()) >= justNow)
	return w.canVote && !w.lags && !a.outrun(w) && a.answeredRollCall(w, justNow) && !a.silent(w)
}

// noteBacklog tells a peer that would keep its cohort waiting from one that keeps pace with heavy writes.
func (a *arcState) noteBacklog(w *watch, stance wire.Stance) {
	cleared := w.backlog > 0 && w.height >= w.backlog && a.host.Elapsed()-w.heard < maxAskGap+askGap
	if w.backlog, w.lags = 0, false; stance == wire.StanceReady && !a.seat.Near(w.height) {
		w.backlog, w.lags = a.seat.Base().Height, !cleared
	}
	w.heldUp = w.heldUp && w.lags
}

// answeredRollCall reports whether a peer has answered since the change fell due, and within a time.
func (a *arcState) answeredRollCall(w *watch, within time.Duration) bool {
	return w.heard >= a.rollCall.since && a.host.Elapsed()-w.heard < within
}
