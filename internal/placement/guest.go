package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// visitLasts is how long a peer follows an arc after more than f voters last wanted it to.
	visitLasts = 2 * time.Minute
	// readyBinds is how long voters may go on acting on a peer's word that it is ready.
	readyBinds = answerLasts + 2*reportLasts
	// invitationLasts is how long one voter's invitation counts in its own epoch. It outlasts any report
	// that passes this peer over, or liars could have the voters invite it a few at a time.
	invitationLasts = wordLasts + wordLasts/3 + answerLasts
)

// guest is a peer's side of invitations: it answers them, and copies the arcs that enough voters ask it to.
type guest struct {
	*env
	visits      []*visit
	invitations []invitation
	// had lists the arcs that this peer has held or begun to copy since it started.
	had []ring.Arc
	// shed lists those that it gave up by withdrawing its offer, and has not held since. It outlasts a restart.
	shed []ring.Arc
	// resumed means that the visits from before a restart are known.
	resumed    bool
	nextExcuse time.Duration
	// unsynced times the answers' wait for the disk.
	unsynced spell
}

// visit is an arc that this peer has been invited to, and holds no place in yet.
type visit struct {
	arc ring.Arc
	// invited is when more than f voters last wanted it, and bytes the size that they gave.
	invited time.Duration
	bytes   uint64
	// budget is the one under which the arc was accepted.
	budget uint64
	// lingering marks an arc that this peer has lost its place in, and has not been asked back to.
	lingering bool
	// pleaded marks one that was accepted with no slack.
	pleaded bool
	// boundUntil is when its last word that it is ready can no longer get it a place.
	boundUntil time.Duration
}

type invitation struct {
	arc    ring.Arc
	cohort wire.Hash
	voter  wire.Key
	bytes  uint64
	at     time.Duration
	nonce  uint64
	meant  bool
	pleads bool
}

func (i invitation) counts(cohort *lineage.Proved, now time.Duration) bool {
	if i.cohort == cohort.ID {
		return now-i.at <= invitationLasts
	}
	return cohort.Seat(i.voter) >= 0 && now-i.at <= answerLasts+maxAskGap
}

func (g *guest) onInvite(from host.Sender, m *wire.Invite) {
	if !m.Arc.Valid() || !g.trust.Holds(inviteClaim(g.trust, *m)) {
		return
	}
	seats := g.holdings.Seats()
	answer := &wire.Readiness{
		Cohort: m.Cohort, Voter: m.Voter, Peer: g.self, Nonce: m.Nonce, Stance: g.ownStance(m.Arc.Arc), Public: g.overlay.Addr(g.self).Dial != "",
	}
	if answer.Stance == wire.StanceWilling {
		answer.Stance = g.consider(from, m, seats)
	}
	if answer.Stance == wire.StanceWilling && slices.ContainsFunc(g.shed, m.Arc.Overlaps) {
		answer.Height = wire.HasShed
	}
	if i := slices.IndexFunc(seats, func(s Seat) bool { return s.Cohort().ID == m.Cohort }); i >= 0 && answer.Stance == wire.StanceBehind {
		base := seats[i].Base()
		answer.Height, answer.Time = base.Height, base.Time
		// Anyone can show this peer a certificate for a block that it lacks, so the voter judges the height.
		if seats[i].Recovered() && g.clocks.fit(seats[i]) {
			answer.Stance = wire.StanceReady
			g.noteReady(seats[i].Cohort(), m)
		}
	}
	// Its leave must be heard even if its disk hangs.
	leavesUnsynced := answer.Stance == wire.StanceLeaving && g.unsynced.length(g.host.Elapsed()) >= justNow
	stillVotes := answer.Stance >= wire.StanceDeclined && !leavesUnsynced && slices.ContainsFunc(seats, func(s Seat) bool {
		level := s.Base().Height+safety.Window >= m.Height&^wire.Pleads // this answer has no height for the voter to judge
		return s.Cohort().ID == m.Cohort && s.Cohort().Seat(g.self) >= 0 && s.Recovered() && level && !g.clocks.declines(m.Arc.Arc)
	})
	if stillVotes {
		answer.Height = wire.StillVotes
	}
	if g.asGoodAsAbsent(m.Cohort, answer.Stance, seats) {
		return
	}
	answer.Signature = g.signer.Sign(readinessClaim(g.trust, *answer).Digest)
	if answer.Stance != wire.StanceReady && !stillVotes {
		g.host.Send(from.Addr, answer)
		return
	}
	// The block that it names must outlast a power cut, for the old holders may then let go. And a peer whose disk hangs cannot vote.
	g.unsynced.note(true, g.host.Elapsed(), 0)
	g.disk.AfterSync(func() {
		g.unsynced = spell{}
		g.host.Send(from.Addr, answer)
	})
}

// asGoodAsAbsent reports whether this peer is a voter that has no copy, or one that cannot vote yet and whose answer would not say so.
func (g *guest) asGoodAsAbsent(cohort wire.Hash, stance wire.Stance, seats []Seat) bool {
	if slices.ContainsFunc(g.holdings.Unable(), func(c *lineage.Proved) bool { return c.ID == cohort }) {
		return stance == wire.StanceBehind || stance == wire.StanceDeclined
	}
	return stance == wire.StanceDeclined && slices.ContainsFunc(seats, func(s Seat) bool {
		return s.Cohort().ID == cohort && s.Cohort().Seat(g.self) >= 0 && !s.Recovered()
	})
}

// excuseSelf keeps telling the cohorts in which this peer cannot vote yet why, and says how soon to go on.
func (g *guest) excuseSelf() time.Duration {
	unable, now := g.holdings.Unable(), g.host.Elapsed()
	if len(unable) == 0 {
		return idleTick
	}
	if now >= g.nextExcuse {
		g.nextExcuse = now + leadingTick
		for _, cohort := range unable {
			for _, member := range cohort.Members() {
				g.send(member.ID, &wire.Copying{Cohort: cohort.ID})
			}
		}
	}
	return g.nextExcuse - now
}

// noteReady binds a peer with no place to an answer that may get it one.
func (g *guest) noteReady(cohort *lineage.Proved, m *wire.Invite) {
	if cohort.Has(g.self) || cohort.Seat(m.Voter) < 0 {
		return
	}
	g.visit(cohort.Arc.Arc).boundUntil = g.host.Elapsed() + readyBinds
}

// ownStance is as much of this peer's answer about an arc as follows from its offer.
func (e *env) ownStance(arc ring.Arc) wire.Stance {
	switch {
	case e.offer.Leaving:
		return wire.StanceLeaving
	case !e.offer.covers(arc):
		return wire.StanceDeclined
	}
	return wire.StanceWilling
}

// consider counts an invitation to an arc that this peer offers to hold, and starts a copy once
// more than f voters want one. It says how much of the arc the peer has, or that it has no room.
func (g *guest) consider(from host.Sender, m *wire.Invite, seats []Seat) wire.Stance {
	arc, cohort := m.Arc.Arc, g.holdings.Cohort(m.Cohort)
	_, _, copying := g.holdings.Copying(arc)
	held := copying || slices.ContainsFunc(seats, func(s Seat) bool { return s.Cohort().Arc.Overlaps(arc) })
	// A voter that accepts connections is dialled, which gives it a link for its next questions.
	voter := host.Addr{ID: m.Voter, Dial: m.Addr}
	switch {
	case cohort == nil && (held || m.Copy) && m.Addr != "":
		g.holdings.Enquire(m.Cohort, voter)
	case cohort == nil && (held || m.Copy):
		g.holdings.Enquire(m.Cohort, from.Addr)
	case cohort != nil && cohort.Has(g.self) && held:
	case cohort != nil && m.Copy && cohort.Arc == m.Arc && cohort.Seat(m.Voter) >= 0:
		if !g.admit(cohort, m, held, seats) {
			return wire.StanceDeclined
		}
		if _, _, copying = g.holdings.Copying(arc); copying && m.Addr != "" {
			g.overlay.Hint(m.Voter, wire.Hint{ID: m.Voter, Addr: m.Addr})
		}
	}
	if !held && !copying && !g.offer.fits(g.burdenBeside(arc, seats), arc, m.Bytes, m.Height&wire.Pleads != 0) {
		return wire.StanceDeclined
	}
	if cohort != nil && cohort.Seat(g.self) < 0 && g.offer.exceeded(g.burdenBeside(arc, seats), m.Bytes) {
		return wire.StanceDeclined
	}
	if held || copying || (g.holdings.Keeps(arc) || slices.ContainsFunc(g.had, arc.Overlaps)) && !slices.ContainsFunc(g.shed, arc.Overlaps) {
		return wire.StanceBehind
	}
	return wire.StanceWilling
}

// admit records one voter's invitation, and reports false if this peer turns the arc down.
func (g *guest) admit(cohort *lineage.Proved, m *wire.Invite, held bool, seats []Seat) bool {
	now, arc, meant := g.host.Elapsed(), cohort.Arc.Arc, held || g.meant(m)
	g.invitations = slices.DeleteFunc(g.invitations, func(i invitation) bool { return i.arc == arc && (i.voter == m.Voter || !i.counts(cohort, now)) })
	g.invitations = append(g.invitations, invitation{arc, cohort.ID, m.Voter, m.Bytes, now, m.Nonce, meant, m.Height&wire.Pleads != 0})
	var sizes []uint64
	pleas := 0
	for _, i := range g.invitations {
		if i.arc == arc && i.meant {
			sizes = append(sizes, i.bytes)
		}
		if i.arc == arc && i.pleads {
			pleas++
		}
	}
	f, v := cohort.Faults(), g.visit(arc)
	if len(sizes) <= f {
		return true
	}
	if !held {
		// Some honest voter gave at least the one size, and some honest voter at most the other.
		slices.Sort(sizes)
		atLeast, atMost := sizes[len(sizes)-1-f], sizes[f]
		if !g.offer.accept(g.burdenBeside(v.arc, seats), v.arc, atLeast, atMost, pleas > f) {
			return g.offer.covers(v.arc) // atMost may be a liar's, so each voter is answered by the size that it gave
		}
		if g.holdings.Learn(cohort) != nil {
			return false
		}
		g.noteHad(arc)
		v.bytes, v.budget, v.pleaded = atMost, g.offer.roomBytes(1), pleas > f
		if most := g.offer.roomBytes(acceptShare); g.holdings.StoredBytes()+atMost > most {
			g.end(func(v *visit) bool { return v.lingering })
			g.holdings.Shed(most - min(atMost, most))
		}
	}
	v.invited, v.lingering = now, false
	return !held || g.holdings.Learn(cohort) == nil // what it holds may be of an earlier epoch
}

func (g *guest) visit(arc ring.Arc) *visit {
	if i := slices.IndexFunc(g.visits, func(v *visit) bool { return v.arc == arc }); i >= 0 {
		return g.visits[i]
	}
	v := &visit{arc: arc, invited: g.host.Elapsed()}
	g.visits = append(g.visits, v)
	return v
}

// endVisits stops following arcs whose invitations have stopped, or for which there is no longer
// room. A wiped peer can accept a new arc before it finds its own, and would shed it once seated.
func (g *guest) endVisits(seats []Seat) {
	g.invitations = slices.DeleteFunc(g.invitations, func(i invitation) bool { return g.host.Elapsed()-i.at > invitationLasts })
	var bytes uint64
	for _, seat := range seats {
		bytes += seat.Base().Tally.Bytes
		arc := seat.Cohort().Arc.Arc
		g.noteHad(arc)
		g.noteShed(arc)
		if g.offer.covers(arc) {
			g.forgetShed(arc)
		}
		if cohort := seat.Cohort(); cohort.Has(g.self) {
			g.visits = slices.DeleteFunc(g.visits, func(v *visit) bool { return v.arc == cohort.Arc.Arc })
		} else {
			v := g.visit(cohort.Arc.Arc) // it may date from before a split or a restart
			if !g.resumed {
				v.boundUntil = g.host.Elapsed() + readyBinds
			}
		}
	}
	g.resumed = true
	crowded := len(g.visits) > 0 && bytes > g.offer.roomBytes(pressureShare)
	g.end(func(v *visit) bool {
		noRoom := !g.offer.covers(v.arc) && !g.bound(v) || crowded && !g.outlastsDip(v, bytes, seats)
		return noRoom || g.host.Elapsed()-v.invited > visitLasts && !g.bound(v)
	})
}

// pleaded reports whether this peer is on its way to a seat that nobody else would take.
func (g *guest) pleaded(arc ring.Arc) bool {
	return slices.ContainsFunc(g.visits, func(v *visit) bool { return v.pleaded && v.arc.Covers(arc) })
}

func (g *guest) noteHad(arc ring.Arc) {
	if !slices.Contains(g.had, arc) {
		g.had = append(g.had, arc)
	}
}

// bound reports whether this peer may yet be seated on its word that it is ready.
func (g *guest) bound(v *visit) bool { return g.host.Elapsed() < v.boundUntil }

func (g *guest) end(over func(*visit) bool) {
	ended := slices.DeleteFunc(slices.Clone(g.visits), func(v *visit) bool { return !over(v) })
	g.visits = slices.DeleteFunc(g.visits, func(v *visit) bool { return slices.Contains(ended, v) })
	for _, v := range ended {
		if done, _, copying := g.holdings.Copying(v.arc); done > 0 {
			g.noteShed(v.arc)
		} else if copying { // a return would move nothing twice
			g.had = slices.DeleteFunc(g.had, v.arc.Covers)
		}
		g.holdings.Unlearn(v.arc)
	}
}

// outlastsDip reports whether a visit goes on though the held bytes no longer fit. An arc nearer than the
// farthest is accepted whenever the budget is up, so one that each dip ended would be copied again after each.
func (g *guest) outlastsDip(v *visit, heldBytes uint64, seats []Seat) bool {
	return !g.offer.full && float64(heldBytes) <= pressureShare*float64(v.budget) &&
		reachNeeded(g.position, v.arc) < g.burdenBeside(v.arc, seats).farthest
}

func (g *guest) burdenBeside(arc ring.Arc, seats []Seat) (b burden) {
	add := func(held ring.Arc, bytes uint64) {
		if !held.Overlaps(arc) {
			b.bytes, b.arcs = b.bytes+bytes, append(b.arcs, room.Stored{Arc: held, Bytes: bytes})
		}
		b.largestBytes = max(b.largestBytes, bytes)
		if g.offer.covers(held) {
			b.farthest = max(b.farthest, reachNeeded(g.position, held))
		}
	}
	for _, seat := range seats {
		arc := seat.Cohort().Arc.Arc
		givesWay := !seat.Cohort().Has(g.self) && slices.ContainsFunc(g.visits, func(v *visit) bool { return v.lingering && v.arc == arc })
		if !givesWay {
			add(arc, seat.Base().Tally.Bytes)
		}
	}
	for _, v := range g.visits {
		if _, total, copying := g.holdings.Copying(v.arc); copying {
			add(v.arc, max(total, v.bytes))
		}
	}
	return b
}
