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
	if q.pending || a.cutOff {
		around = nil
	}
	strangers := a.strangers(around, h)
	a.want(&q, h, strangers)
	if a.admitting(q) && a.endRests() {
		strangers = a.strangers(around, h)
		a.want(&q, h, strangers)
	}
	if down := func(m wire.Member) bool { return !a.cohort.Has(m.ID) && a.overlay.Down(m.ID) }; slices.ContainsFunc(slices.Concat(q.candidates, q.standbys), down) {
		for _, stranger := range strangers {
			if down(stranger) {
				a.watch(stranger) // all at once, since there may be many
			}
		}
	}
	a.invite(q)
	return q
}

// admitting reports whether any stranger is wanted.
func (a *arcState) admitting(q queue) bool {
	return len(q.standbys) > 0 || slices.ContainsFunc(q.candidates, func(m wire.Member) bool { return !a.cohort.Has(m.ID) })
}

// endRests gives the peers that were given up on another turn, and reports whether there were any.
func (a *arcState) endRests() (ended bool) {
	for _, w := range a.watches {
		ended, w.restsUntil = ended || a.host.Elapsed() < w.restsUntil, 0
	}
	return ended
}

// invite marks the peers that are wanted for a place that they lack. One that is late stays invited for as long
// again, and is then left alone for a while, but never while a stranger is wanted in its place. So all the honest
// voters that name a stranger, who are more than f, have been inviting each nearer one together for its full time.
func (a *arcState) invite(q queue) {
	now, invited, admitting := a.host.Elapsed(), slices.Concat(q.candidates, q.standbys), a.admitting(q)
	if a.vacancy.on || len(q.candidates) > 0 {
		invited = append(invited, a.cohort.Standbys...)
	}
	for _, peer := range invited {
		a.watch(peer)
	}
	for _, w := range a.watches {
		if !admitting && !a.cohort.Has(w.ID) && a.late(w, 2) {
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

// strangers lists enough of the nearest peers that offer, and are not passed over, to fill a cohort.
// Those that the overlay calls down are among them until they have been asked, since liars can make it say so.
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
			if !a.passedOver(peer.Member) {
				found, counts = append(found, peer.Member), peer.Live
			}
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
// keep the floor, and those that have come back with a copy while there is a place for it. Anyone can
// say that it has a copy, so that gets no peer past a nearer one.
func (a *arcState) want(q *queue, h holders, strangers []wire.Member) {
	settings, arc := a.settings(), a.cohort.Arc.Arc
	voters, next := Ideal(settings, arc, slices.Concat(h.live, strangers))
	q.voters, q.standbys = nearestFirst(arc, voters), nil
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
		switch {
		case has(q.candidates, stranger.ID):
		case returned || held < min(floor, int(settings.Voters)+int(settings.Standbys)):
			q.standbys = append(q.standbys, stranger)
			held++
		default:
			return
		}
	}
}
