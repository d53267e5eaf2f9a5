package placement

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter counts as present until its grace is over, and may have died before anyone has noticed. A cohort that
// needs it could never change again. So no running voter is let go on the strength of those that have not been asked.

// viable reports whether the next voters are known to be able to serve, and asks them if that is in doubt:
// if a running voter would go, and leave them fewer, or short of voters that accept connections.
func (a *arcState) viable(members []member, next []wire.Member) bool {
	now, shrinks := a.host.Elapsed(), len(next) < len(a.cohort.Voters)
	letsGo := slices.ContainsFunc(members, func(m member) bool { return m.votes && !m.absentAfter(0) && !has(next, m.ID) })
	fewPublic := countPublic(next) < min(countPublic(a.cohort.Voters), keptSeats(len(next)))
	if !a.thinning.note(letsGo && fewPublic || shrinks, now, 0) {
		return true
	}
	present := slices.DeleteFunc(slices.Clone(next), func(m wire.Member) bool { return !shrinks && !m.Public || m.ID != a.self && !a.answersNow(m) })
	return countPublic(present) > 0 && (!shrinks || len(present) >= lineage.QuorumOf(len(next)))
}

// answersNow reports whether a peer has shown that it can vote since the change came in view, and keeps asking it.
func (a *arcState) answersNow(peer wire.Member) bool {
	w, now := a.watch(peer), a.host.Elapsed()
	asked := w.heard >= a.thinning.since
	w.doubted = w.doubted || !w.unanswered.on && (!asked || now-w.heard >= maxAskGap)
	return asked && now-w.heard < answerLasts && !a.silent(w) && w.stance != wire.StanceBehind && w.stance != wire.StanceWilling
}
