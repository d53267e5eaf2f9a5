package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// queue is who should hold an arc, as one voter sees it.
type queue struct {
	// voters should vote, and candidates are those of them that do not yet. standbys are the other
	// strangers that should hold the arc.
	voters, candidates, standbys []wire.Member
	// pending means that no stranger is wanted yet: the peers near the arc are unknown, or it is about to split.
	pending bool
}

// holders sorts an arc's willing members by whether they answer.
type holders struct {
	live []wire.Member
	// awaited counts those that are away, and expected back with their copies.
	awaited int
}

// queue works out who should hold the arc, and invites those that are not in place.
func (a *arcState) queue(members []member) (q queue) {
	settings, h := a.settings(), a.holders(members)
	known := a.overlay.Explore(a.cohort.Arc.Centre(), int(settings.Voters)+int(settings.Standbys))
	around := a.overlay.Around(a.cohort.Arc.Centre())
	q.pending = a.awaitsSplit(around) || !known
	var strangers []wire.Member
	if !q.pending && !a.cutOff {
		strangers = a.strangers(around, h)
	}
	a.want(&q, h, slices.DeleteFunc(strangers, a.passedOver))
	a.invite(q)
	return q
}

// invite marks the peers that are wanted for a place that they lack. One that is late stays invited for as long
// again, and is then left alone for a while, so that it starts afresh.
func (a *arcState) invite(q queue) {
	now := a.host.Elapsed()
	invited := slices.Concat(q.candidates, q.standbys)
	admitting := slices.ContainsFunc(invited, func(m wire.Member) bool { return !a.cohort.Has(m.ID) })
	if a.vacancy.on || len(q.candidates) > 0 {
		invited = append(invited, a.cohort.Standbys...)
	}
	for _, peer := range invited {
		a.watch(peer)
	}
	for _, w := range a.watches {
		if !a.cohort.Has(w.ID) && a.late(w, 2) {
			w.invited, w.restsUntil = spell{}, now+refusalLasts
		}
		wanted := has(invited, w.ID) && !w.refuses() || a.late(w, 1) && a.cohort.Seat(w.ID) < 0 && !a.silent(w)
		if w.invited.note(wanted && !a.cutOff, now, 0) && a.cohort.Has(w.ID) {
			w.used = now
		}
		// Nobody is let in past a nearer peer on the strength of an old silence.
		w.doubted = w.doubted || admitting && !a.cohort.Has(w.ID) && a.silent(w) && now-w.asked >= answerLasts
	}
}

func (a *arcState) holders(members []member) (h holders) {
	h.live = make([]wire.Member, 0, len(members))
	for _, m := range members {
		switch {
		case m.marks&(wire.MarkLeaving|wire.MarkUnwilling|wire.MarkGone) != 0:
		case m.absentAfter(a.damping.Calm):
			h.awaited++
		case m.votes || !a.passedOver(m.Member):
			m.Public = m.Public != (m.marks&wire.MarkMoved != 0)
			h.live = append(h.live, m.Member)
		}
	}
	return h
}

// strangers lists enough of the nearest peers that offer to fill a cohort. Those that the overlay
// calls down are among them, since liars can make it say so.
func (a *arcState) strangers(around []overlay.Peer, h holders) (found []wire.Member) {
	settings, limit := a.settings(), 1.0
	if size := a.overlay.Size(); size.Known {
		limit = reachSlack * reachCap(settings, size.Peers)
	}
	places, publicPlaces := int(settings.Voters)+int(settings.Standbys), keptSeats(int(settings.Voters))
	room := maxSightings(settings) - len(a.members)
	for _, peer := range around {
		if places <= 0 && publicPlaces <= 0 || len(found) >= room || !Covers(peer.Position, limit, a.cohort.Arc.Arc) {
			break
		}
		counts := has(h.live, peer.ID)
		if !counts && !a.cohort.Has(peer.ID) && (places > 0 || peer.Public) && a.offers(peer) && !a.trust.Revoked(peer.ID) && !a.seat.Barred(peer.ID) {
			found = append(found, peer.Member)
			counts = peer.Live && !a.passedOver(peer.Member)
			if w := a.findWatch(peer.ID); w != nil || peer.Live && a.justCameUp(peer.ID) {
				a.watch(peer.Member)
			}
		}
		if counts {
			places--
		}
		if counts && peer.Public {
			publicPlaces--
		}
	}
	return found
}

// justCameUp tells a peer's return from this voter's own start.
func (a *arcState) justCameUp(id wire.Key) bool {
	upFor := a.overlay.UpFor(id)
	return upFor < returnWindow && upFor+returnWindow < a.host.Elapsed()-a.started
}

// passedOver reports whether a peer no longer keeps a farther one from being invited.
func (a *arcState) passedOver(peer wire.Member) bool {
	w := a.findWatch(peer.ID)
	if w == nil {
		return false
	}
	away := a.silent(w) && (a.silence(w) >= a.damping.Calm || !a.cohort.Has(peer.ID) && a.overlay.UpFor(peer.ID) == 0)
	return w.refuses() || a.late(w, 1) || a.host.Elapsed() < w.restsUntil || away
}

// late reports whether an invited peer has had its time to get ready, so many times over.
func (a *arcState) late(w *watch, times time.Duration) bool {
	waited := w.invited.length(a.host.Elapsed()) / times
	return waited > copyTime && !a.ready(w) && waited > copyTime+time.Duration(a.seat.Base().Tally.Bytes/slowestCopy)*time.Second
}

// want picks the peers that are due a vote, and the other strangers that are worth a copy: enough to
// keep the floor, and those that have come back with a copy while there is a place for it. Only a
// peer that is near enough to stand by is believed about that.
func (a *arcState) want(q *queue, h holders, strangers []wire.Member) {
	settings, arc := a.settings(), a.cohort.Arc.Arc
	voters, next := Ideal(settings, arc, slices.Concat(h.live, strangers))
	q.voters = nearestFirst(arc, voters)
	q.candidates = slices.DeleteFunc(voters, func(m wire.Member) bool { return has(a.cohort.Voters, m.ID) })
	held := len(h.live)
	for _, candidate := range q.candidates {
		if !a.cohort.Has(candidate.ID) {
			held++
		}
	}
	floor := Floor(settings) - h.awaited
	if a.unfilled.length(a.host.Elapsed()) > copyTime {
		floor = int(settings.Voters) + a.cohort.Faults() // those that are on their way may be liars
	}
	for _, stranger := range strangers {
		returned := has(next, stranger.ID) && a.findWatch(stranger.ID).hasCopy() && held < int(settings.Voters)+int(settings.Standbys)
		if !has(q.candidates, stranger.ID) && (returned || held < min(floor, int(settings.Voters)+int(settings.Standbys))) {
			q.standbys = append(q.standbys, stranger)
			held++
		}
	}
}
