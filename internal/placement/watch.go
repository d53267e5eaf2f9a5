package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// confirmAfter is how long a question goes unanswered before its peer is taken to be silent.
	confirmAfter = 2 * time.Second
	// A peer whose answer matters is asked again after a time that grows from askGap to maxAskGap.
	// An answer is good for answerLasts.
	askGap      = time.Second
	maxAskGap   = 8 * time.Second
	answerLasts = 20 * time.Second
	// refusalLasts is how long a voter believes a no. The coordinator asks sooner, and tells the others.
	refusalLasts = 5 * time.Minute
	// maxSilentGap bounds the time between questions to a peer that has long been silent.
	maxSilentGap = 30 * time.Minute
	// A peer is ready if its newest block is within either of these of the voter's, which keeps all that follow it.
	freshBlocks = 64
	freshTime   = 30 * time.Second
)

// watch is what a voter has heard from one peer in answer to its own questions. Nothing else
// starts or stops these clocks, and they outlast epochs and coordinators.
type watch struct {
	wire.Member
	// stance and public are from the last answer, which came at heard. The stance first came at since.
	stance       wire.Stance
	public       bool
	heard, since time.Duration
	// canVote means that it is ready, or says that it still votes though it declines or is leaving.
	canVote bool
	// height is that of its newest block, if it is ready.
	height uint64
	// backlog is the voter's height at that answer, if the peer then lacked many bytes, or else 0.
	backlog uint64
	// lags means that it did, and has not just cleared such a backlog.
	lags bool
	// heldUp means that it has lagged ever since a roll call waited for it in vain, so that changes are made without it.
	heldUp bool
	// shed means that it is willing, and says that it once gave the arc up.
	shed bool
	plea plea

	// unanswered runs from the first question with the present nonce, which was last sent at asked.
	unanswered spell
	nonce      uint64
	asked      time.Duration
	tries      int
	// escalate means that the last question was a first try, which is soon repeated.
	escalate bool
	// doubted is set by a hint that the last answer, or the silence, is out of date.
	doubted bool
	// invited times the peer's being wanted for a place that it lacks.
	invited spell
	// enlisted means that it is invited, or was until it fell silent or the queue was pending.
	enlisted bool
	// restsUntil is when a peer that was given up on gets another turn.
	restsUntil time.Duration
	// named times this voter's having reported it ready, for a seat that is still not filled.
	named spell
	// lapses counts the times that it has been away or declined.
	lapses int
	// arrived is when it came up, or came back from a long silence. copied is until when it may have been copying.
	arrived, copied time.Duration
	// evasive means that it has answered the overlay since the unanswered question.
	evasive bool
	// copyless means that it has said since then that it has no copy. It is silent, but has not gone.
	copyless bool
	// copylessUntil is how long its last such word stands.
	copylessUntil time.Duration
	// used is when the voter last had a use for the watch.
	used time.Duration
}

func (a *arcState) findWatch(id wire.Key) *watch {
	if i := slices.IndexFunc(a.watches, func(w *watch) bool { return w.ID == id }); i >= 0 {
		return a.watches[i]
	}
	return nil
}

// watch finds or begins the watch on a peer, and keeps it for now.
func (a *arcState) watch(member wire.Member) *watch {
	w := a.findWatch(member.ID)
	if w == nil {
		w = &watch{public: member.Public, doubted: true, arrived: a.cameUp(member)}
		a.watches = append(a.watches, w)
	}
	w.Member, w.used = member, a.host.Elapsed()
	return w
}

// silence is how long a peer has left questions unanswered, while this voter could hear its cohort, beyond what
// a slow ring explains.
func (a *arcState) silence(w *watch) time.Duration {
	if w == nil || w.tries < 2 {
		return 0
	}
	now := a.host.Elapsed()
	return max(min(w.unanswered.length(now), now-a.heardCohortSince)-2*a.overlay.Slowness(), 0)
}

func (a *arcState) silent(w *watch) bool { return a.silence(w) >= confirmAfter }

func (a *arcState) ready(w *watch) bool {
	return w != nil && w.stance == wire.StanceReady && a.answers(w) && !a.outrun(w) && !w.heldUp
}

// answers reports whether a peer's last answer is still good.
func (a *arcState) answers(w *watch) bool {
	return a.host.Elapsed()-w.heard < answerLasts && !a.silent(w)
}

// refuses reports whether a peer's last answer was no.
func (w *watch) refuses() bool {
	return w != nil && (w.stance == wire.StanceDeclined || w.stance == wire.StanceLeaving)
}

// hasCopy reports whether a peer's last answer was that it has some of the arc.
func (w *watch) hasCopy() bool {
	return w != nil && (w.stance == wire.StanceBehind || w.stance == wire.StanceReady)
}

func (a *arcState) cameUpSinceAsked(w *watch) bool {
	upFor := a.overlay.UpFor(w.ID)
	return upFor > 0 && upFor < a.host.Elapsed()-w.asked
}

// askGapFor is how long after its last question a peer is asked again, if it is to be.
func (a *arcState) askGapFor(w *watch) (gap time.Duration, again bool) {
	now := a.host.Elapsed()
	silence := w.asked - w.unanswered.since
	if !a.cutOff {
		silence = min(silence, w.asked-a.heardCohortSince)
	}
	switch {
	case w.doubted && !w.unanswered.on:
		return leadingTick, true // so that a liar's hints cost little
	case w.doubted, w.unanswered.on && (w.escalate || a.cameUpSinceAsked(w)):
		return askGap, true
	case w.unanswered.on && silence < a.damping.Grace && !a.cutOff:
		return max(silence/4, askGap), true
	case w.unanswered.on && w.asked < w.copylessUntil: // it does not say when its copy ends
		return leadingTick, true
	case w.unanswered.on:
		return min(max(silence, askGap), maxSilentGap), a.overlay.UpFor(w.ID) > 0 || a.cohort.Has(w.ID)
	case w.refuses() && a.seat.Leading():
		return answerLasts, true
	case w.refuses():
		return refusalLasts, true
	case w.stance == wire.StanceReady:
		return maxAskGap, w.invited.on
	case a.window.nearsLastCall(now):
		return askGap, w.invited.on // or a copy that ends just in time would be passed over
	}
	return min(max(w.invited.length(now)/8, askGap), maxAskGap), w.invited.on
}

// askWatched sends the questions that are due, forgets peers of no more use, and says how soon to go on.
func (a *arcState) askWatched(lookBegan time.Duration) (next time.Duration) {
	now, next, slowness := a.host.Elapsed(), idleTick, a.overlay.Slowness()
	a.watches = slices.DeleteFunc(a.watches, func(w *watch) bool { return now-w.used > answerLasts })
	for _, w := range a.watches {
		gap, again := a.askGapFor(w)
		if !again || w.used < lookBegan && !w.doubted {
			continue
		}
		if held := a.heldBack(w); held > 0 {
			next = min(next, held)
			continue
		}
		if w.asked == 0 || now-w.asked >= gap+slowness {
			a.ask(w)
			gap, _ = a.askGapFor(w)
		}
		next = min(next, w.asked+gap+slowness-now)
	}
	return next
}

// heldBack is how long a question to a peer that is away, or has just returned, still waits in an upheaval, unless a seat does.
// Every voter would ask every such peer at once, and again each second until it has caught up.
func (a *arcState) heldBack(w *watch) time.Duration {
	since, up := a.host.Elapsed()-w.asked, a.overlay.UpFor(w.ID)
	if !a.overlay.Upheaval() || up > answerLasts || a.vacancy.on && !a.cutOff || a.rollCall.on {
		return 0
	}
	if up > 0 {
		since = min(since, up)
	}
	return maxAskGap/2 + maxAskGap*time.Duration(a.self[0]^w.ID[0])/256 - since
}

func (a *arcState) ask(w *watch) {
	now, base := a.host.Elapsed(), a.seat.Base()
	if !w.unanswered.on {
		w.unanswered, w.nonce, w.tries = spell{on: true, since: now}, a.host.Rand().Uint64(), 0
		w.escalate, w.evasive, w.copyless = false, false, false
	}
	// No silence counts before a second question has failed.
	w.escalate = !w.escalate && (w.tries == 0 || w.doubted || a.cameUpSinceAsked(w))
	w.asked, w.tries, w.doubted = max(now, 1), w.tries+1, false
	invite := &wire.Invite{
		Cohort: a.cohort.ID, Arc: a.cohort.Arc, Voter: a.self, Peer: w.ID, Addr: a.overlay.Addr(a.self).Dial, Nonce: w.nonce,
		Height: base.Height, Bytes: base.Tally.Bytes, Copy: w.invited.on,
	}
	if w.plea != pleaNone && w.stance != wire.StanceReady {
		invite.Height, w.plea = invite.Height|wire.Pleads, max(w.plea, pleaSent)
	}
	invite.Signature = a.signer.Sign(inviteClaim(a.trust, *invite).Digest)
	a.send(w.ID, invite)
	if nonce := w.nonce; w.tries == 2 && !a.overlay.Down(w.ID) {
		a.overlay.Probe(w.ID, func(alive bool) { w.evasive = alive && w.nonce == nonce })
	}
}

func (a *arcState) onReadiness(m *wire.Readiness) {
	w := a.findWatch(m.Peer)
	if w == nil || !w.unanswered.on || m.Nonce != w.nonce || m.Stance == wire.StanceSilent || m.Stance > wire.StanceLeaving ||
		!a.trust.Holds(readinessClaim(a.trust, *m)) {
		return
	}
	stance, base := m.Stance, a.seat.Base()
	stale := m.Height+freshBlocks < base.Height && m.Time.Add(freshTime) < base.Time
	if w.height = m.Height; stance == wire.StanceReady && (stale || !a.seat.Supplies(m.Height)) {
		stance = wire.StanceBehind
	}
	if stance < wire.StanceReady && a.host.Elapsed() < w.copylessUntil && a.cohort.Seat(w.ID) >= 0 {
		return // or a liar could be excused from voting for ever, and keep its seat
	}
	a.noteBacklog(w, stance)
	if stance != w.stance || a.silent(w) || a.rollCall.on && !a.answeredRollCall(w, justNow) {
		a.lookSoon()
	}
	if w.plea == pleaSent {
		w.plea = pleaAnswered
		a.lookSoon()
	}
	if w.invited.on && stance == wire.StanceReady && w.stance != stance {
		a.sharedAt = 0
	}
	if w.arrived == never {
		w.arrived = a.host.Elapsed()
	}
	if stance != w.stance {
		w.since = a.host.Elapsed()
	}
	if a.away(w) || stance != w.stance && stance >= wire.StanceDeclined {
		w.lapses++
	}
	if a.away(w) {
		w.invited, w.restsUntil = spell{}, 0 // it gets its time again
	}
	// One question that was lost at an epoch's end, and not repeated until now, is no absence.
	if w.tries > 2 && w.unanswered.length(a.host.Elapsed()) >= a.damping.Calm && !w.copyless && (!w.evasive || !a.cohort.Has(w.ID)) {
		w.arrived = a.host.Elapsed()
	}
	if w.shed && (stance == wire.StanceBehind || stance == wire.StanceReady) {
		a.noteRecall()
	}
	w.shed = stance == wire.StanceWilling && m.Height == wire.HasShed
	w.canVote = stance == wire.StanceReady || stance >= wire.StanceDeclined && m.Height == wire.StillVotes
	w.stance, w.public, w.heard, w.unanswered, w.tries = stance, m.Public, a.host.Elapsed(), spell{}, 0
}

// onCopying spares a voter that has lost its copy the bar for not voting. It is questioned, and loses its seat as an absent one.
func (a *arcState) onCopying(from wire.Key) {
	seat := a.cohort.Seat(from)
	if seat < 0 || from == a.self {
		return
	}
	w := a.watch(a.cohort.Voters[seat])
	if !a.ready(w) {
		a.seat.Excuse(from)
	}
	w.copyless, w.copylessUntil = true, a.host.Elapsed()+answerLasts
	if !w.unanswered.on {
		w.doubted = true
		a.lookSoon()
	}
}

// doubt is what this voter would tell others of a peer.
func (a *arcState) doubt(w *watch) wire.Doubt {
	doubt := wire.Doubt{Peer: w.ID, Stance: wire.StanceWilling}
	switch {
	case w.unanswered.on && (a.silent(w) || a.overlay.Down(w.ID)):
		doubt.Stance = wire.StanceSilent
	case w.refuses():
		doubt.Stance = w.stance
	}
	return doubt
}

// shareDoubts tells the other voters, and those that may soon be, what this one has heard, since only a coordinator follows
// the members closely.
func (a *arcState) shareDoubts(unsettled bool) {
	now, m := a.host.Elapsed(), &wire.Doubts{Cohort: a.cohort.ID}
	news := false
	for _, w := range a.worthSharing() {
		m.Peers = append(m.Peers, a.doubt(w))
		news = news || !slices.Contains(a.shared, a.doubt(w))
		if contact := a.contactOf(w.ID); contact != nil && !a.silent(w) && (!a.cohort.Has(w.ID) || w.public != w.Public) {
			m.Contacts = append(m.Contacts, *contact)
		}
	}
	if news || unsettled && now-a.sharedAt >= maxAskGap {
		a.shared, a.sharedAt = m.Peers, now
		a.tellVoters(m)
		for _, w := range a.watches {
			if w.invited.on && w.hasCopy() && a.cohort.Seat(w.ID) < 0 {
				a.send(w.ID, m)
			}
		}
	}
}

// overlooked reports whether a stranger seems to lack other voters' invitations. They may not know of it.
func (a *arcState) overlooked(w *watch) bool {
	return w.stance == wire.StanceWilling && w.invited.length(a.host.Elapsed()) >= reportsOverdue && !a.silent(w)
}

// worthSharing is as many watches as one message may tell of. Strangers that are passed over are left out first.
func (a *arcState) worthSharing() []*watch {
	limit := maxSightings(a.settings())
	if len(a.watches) <= limit {
		return a.watches
	}
	kept := slices.DeleteFunc(slices.Clone(a.watches), func(w *watch) bool {
		return !a.cohort.Has(w.ID) && (a.passedOver(w.Member) || a.overlay.Down(w.ID))
	})
	return kept[:min(len(kept), limit)]
}

func (a *arcState) onDoubts(from wire.Key, m *wire.Doubts) {
	if limit := maxSightings(a.settings()); from == a.self || a.cohort.Seat(from) < 0 || len(m.Peers) > limit || len(m.Contacts) > limit {
		return
	}
	for i := range m.Contacts {
		if known := a.contactOf(m.Contacts[i].Card.Key); (known == nil || known.Seq < m.Contacts[i].Seq) && a.overlay.Meet(&m.Contacts[i]) != nil {
			return
		}
	}
	for _, doubt := range m.Peers {
		w := a.findWatch(doubt.Peer)
		if i := slices.IndexFunc(a.members, func(m wire.Member) bool { return m.ID == doubt.Peer }); i >= 0 && doubt.Peer != a.self && doubt.Stance != wire.StanceWilling {
			w = a.watch(a.members[i])
		}
		// A stranger that was behind, or had shed the arc, when this voter first asked may have been copying for the others.
		if w != nil && (a.doubt(w) != doubt || (w.shed || w.stance == wire.StanceBehind) && !w.enlisted && !a.cohort.Has(w.ID)) {
			w.doubted = true
		}
	}
	a.lookSoon()
}
