package search

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// These moves make placement's own messages.

// slander has the liars say, in every way there is, that some members are dead and accomplices ready.
func slander(w *world, d dice) {
	accused := w.someMembers(d)
	w.forAWhile(d, answering(w, d, w.honest, func(_ dice, _ *simring.Peer, m wire.Message) wire.Message {
		if inquiry, ok := m.(*wire.Inquiry); ok {
			return &wire.Finding{ID: inquiry.ID}
		}
		return nil
	}), "the liars say that whoever they are asked about is dead")
	doubts, news := &wire.Doubts{}, &wire.News{}
	for _, p := range accused {
		doubts.Peers, news.Gone = append(doubts.Peers, wire.Doubt{Peer: p.ID()}), append(news.Gone, p.ID())
	}
	for _, p := range w.far {
		doubts.Peers = append(doubts.Peers, wire.Doubt{Peer: p.ID(), Stance: wire.StanceReady})
		doubts.Contacts = append(doubts.Contacts, *overlay.SignContact(p.Trust, p.Signer, contactOf(p, 1<<59)))
	}
	w.regularly(d, "the liars call members dead", func() {
		c, named := w.latest().Cohort, *doubts
		named.Cohort = c.ID
		for _, liar := range w.near {
			w.send(liar, &named, w.seated(c, w.present())...)
			w.send(liar, news, w.seated(c, w.present())...)
		}
	}, time.Second, 10*time.Second)
}

// feign has the liars answer invitations with any stance, whatever they hold, and perhaps keep changing it.
func feign(w *world, d dice) {
	stances := []wire.Stance{wire.StanceReady, wire.StanceReady, wire.StanceWilling, wire.StanceBehind, wire.StanceDeclined, wire.StanceLeaving}
	answers := []wire.Stance{pick(d, "stance", stances...), pick(d, "other stance", stances...)}
	period, public := pick(d, "stance lasts", time.Hour, 3*time.Second, 14*time.Second), usually(d, "says public", true, false)
	_, second := w.targets(d, "gets the other stance")
	w.takeStances(d, w.lies, answers, period, public, second)
}

// boast has the liars that have no vote say that they are ready, to all voters or only to some.
func boast(w *world, d dice) {
	name, includes := w.targets(d, "boasted to", "all", "all", "all", "f voters", "f voters", "half")
	w.note("the liars with no vote say that they are ready to %s", name)
	unseated := func(p *simring.Peer) bool { return w.latest().Seat(p.ID()) < 0 }
	w.takeStances(d, unseated, []wire.Stance{pick(d, "stance to the rest", wire.StanceBehind, wire.StanceDeclined), wire.StanceReady}, time.Hour, true, includes)
}

// squat has the liars that get seats say for ever that they are copying.
func squat(w *world, d dice) {
	stance := usually(d, "stance of a squatter", wire.StanceBehind, wire.StanceReady)
	before := w.latest().Cohort
	squats := func(p *simring.Peer) bool { return before.Seat(p.ID()) < 0 }
	w.takeStances(d, squats, []wire.Stance{wire.StanceBehind, stance}, 14*time.Second, true, w.lies)
	w.regularly(d, "the liars that have got seats say that they are copying", func() {
		c := w.latest().Cohort
		for _, liar := range w.seated(c, w.liars) {
			if squats(liar) {
				w.send(liar, &wire.Copying{Cohort: c.ID}, w.seated(c, w.present())...)
			}
		}
	}, time.Second, 10*time.Second)
}

// snub has the lying voters answer no honest stranger's probe, so that only accomplices can get ready.
func snub(w *world, d dice) {
	w.forAWhile(d, reflex{say: func(_, _ *simring.Peer, m wire.Message) wire.Message {
		if standing, ok := m.(*wire.Standing); ok && !w.latest().Has(standing.Probe.Asker) && !w.lies(w.Peer(standing.Probe.Asker)) {
			return nil
		}
		return m
	}}, "the liars answer no honest stranger's probe")
}

// takeStances has some liars give the first answer in every other period, and the second voters the opposite.
func (w *world) takeStances(d dice, who func(*simring.Peer) bool, answers []wire.Stance, period time.Duration, public bool, second func(*simring.Peer) bool) {
	w.forAWhile(d, answering(w, d, w.honest, func(_ dice, liar *simring.Peer, m wire.Message) wire.Message {
		invite, ok := m.(*wire.Invite)
		if !ok || !who(liar) || invite.Peer != liar.ID() || w.Peer(invite.Voter) == nil {
			return nil
		}
		turn := int(w.Elapsed() / period)
		if second(w.Peer(invite.Voter)) {
			turn++
		}
		answer := &wire.Readiness{
			Cohort: invite.Cohort, Voter: invite.Voter, Peer: invite.Peer, Nonce: invite.Nonce,
			Stance: answers[turn%2], Public: public || turn%2 == 0, Height: invite.Height,
		}
		if !answer.Public && !slices.Contains(w.saidPrivate, liar) {
			w.saidPrivate = append(w.saidPrivate, liar)
		}
		answer.Signature = w.sign(liar, "readiness", answer)
		return answer
	}), "the liars take stances %v in turn, each for %v", answers, period)
}

// pose has the lying voters seem to change, in all that they say, but to a few more honest voters at a time.
func pose(w *world, d dice) {
	c, told := w.latest().Cohort, []*simring.Peer(nil)
	as, group := usually(d, "pose", wire.MarkMoved, wire.MarkLeaving, wire.MarkUnwilling), usually(d, "told at a time", c.Faults()-1, 1, c.Faults())
	posers, doubts := w.seated(c, w.liars), &wire.Doubts{Cohort: c.ID}
	for _, liar := range posers {
		doubts.Peers = append(doubts.Peers, wire.Doubt{Peer: liar.ID()})
	}
	w.posing |= as
	w.forAWhile(d, reflex{say: func(liar, _ *simring.Peer, m wire.Message) wire.Message {
		answer, ok := m.(*wire.Readiness)
		if !ok || answer.Peer != liar.ID() || !slices.Contains(posers, liar) || !slices.Contains(told, w.Peer(answer.Voter)) {
			return m
		}
		posed := *answer
		posed.Public, posed.Signature = as != wire.MarkMoved, wire.Signature{}
		posed.Stance = cmp.Or(map[wire.Marks]wire.Stance{wire.MarkLeaving: wire.StanceLeaving, wire.MarkUnwilling: wire.StanceDeclined}[as], posed.Stance)
		posed.Signature = w.sign(liar, "readiness", &posed)
		return &posed
	}}, "the lying voters pose with mark %d, to %d more voters at a time", as, group)
	w.regularly(d, "more voters are told", func() {
		voters := w.seated(c, w.present())
		next := voters[min(len(told), len(voters)):min(len(told)+group, len(voters))]
		told = append(told, next...)
		for _, liar := range posers {
			contact := contactOf(liar, math.MaxUint64)
			if contact.Leaving = as == wire.MarkLeaving; as == wire.MarkMoved {
				contact.Addr = ""
			}
			w.send(liar, &wire.Ping{Seq: contact.Seq, Contact: overlay.SignContact(liar.Trust, liar.Signer, contact)}, next...)
			w.send(liar, doubts, next...)
		}
	}, 45*time.Second, 45*time.Second, 10*time.Second, 210*time.Second)
}

// invite has the lying voters ask strangers to copy an arc of any size.
func invite(w *world, d dice) {
	bytes := usually[uint64](d, "size invited", math.MaxUint64, 0, 80e9)
	w.regularly(d, "the liars invite strangers", func() {
		c := w.latest().Cohort
		for _, liar := range w.seated(c, w.liars) {
			for _, p := range slices.DeleteFunc(w.present(), func(p *simring.Peer) bool { return c.Seat(p.ID()) >= 0 }) {
				m := &wire.Invite{Cohort: c.ID, Arc: c.Arc, Voter: liar.ID(), Peer: p.ID(), Addr: liar.Addr().Dial, Bytes: bytes, Copy: true}
				m.Signature = w.sign(liar, "invite", m)
				w.send(liar, m, p)
			}
		}
	}, 5*time.Second)
}

// reports are the liars' own, which accuse some members and praise the whole gang, and the others' first or last.
func (w *world) reports(d dice, accused []*simring.Peer) (reports []wire.SeatReport) {
	c := w.latest().Cohort
	own := wire.SeatReport{Cohort: c.ID, Time: wire.TimeOf(w.Now()), Shrink: true, Rules: usually[uint32](d, "rules sworn", c.Rules, 0, math.MaxUint32)}
	against := pick(d, "accusation", wire.MarkAbsent|wire.MarkGone, wire.MarkLeaving, wire.MarkUnwilling, wire.MarkMoved)
	for _, p := range accused {
		own.Sightings = append(own.Sightings, wire.Sighting{Member: memberOf(p), Marks: against})
	}
	for _, p := range w.liars {
		marks := wire.MarkReady | wire.MarkEntrant | wire.MarkNearest
		if w.posing != 0 && c.Seat(p.ID()) >= 0 {
			marks = w.posing
		}
		own.Sightings = append(own.Sightings, wire.Sighting{Member: memberOf(p), Marks: marks})
	}
	for _, liar := range w.seated(c, w.liars) {
		own.Voter, own.Signature = liar.ID(), wire.Signature{}
		own.Signature = w.sign(liar, "seat report", &own)
		reports = append(reports, own)
	}
	if d.rarely("a report twice") {
		return slices.Repeat(reports, c.Quorum())
	}
	heard := heardOf[*wire.SeatReport](w)
	if usually(d, "newest reports", true, false) {
		slices.Reverse(heard)
	}
	count := pick(d, "reports", c.Quorum(), len(c.Voters))
	for _, report := range heard {
		if report.Cohort == c.ID && len(reports) < count && !slices.ContainsFunc(reports, func(r wire.SeatReport) bool { return r.Voter == report.Voter }) {
			reports = append(reports, *report)
		}
	}
	return reports
}

// swear sends false reports to every voter, singly and as proof that a change is owed.
func swear(w *world, d dice) {
	accused, seed := w.someMembers(d), d.Uint64()
	w.regularly(d, "the liars send false reports", func() {
		c, reports := w.latest().Cohort, w.reports(newDice(d.run, seed), accused)
		for _, liar := range w.seated(c, w.liars) {
			own := &reports[slices.IndexFunc(reports, func(r wire.SeatReport) bool { return r.Voter == liar.ID() })]
			w.send(liar, own, w.seated(c, w.Peers)...)
			w.send(liar, &wire.Owed{Cohort: c.ID, Reports: reports}, w.seated(c, w.present())...)
		}
	}, 2*time.Second, 10*time.Second)
}

// seize proposes the cohort that the liars' choice of reports decides, or else the one that they
// want. Their own peers keep out meanwhile.
func seize(w *world, d dice) {
	e, accused, before := w.latest(), w.someMembers(d), len(heardOf[*wire.SeatReport](w))
	if len(w.seated(e.Cohort, w.liars)) == 0 {
		return
	}
	w.muted = true
	defer func() { w.muted = false }()
	if w.owed() {
		w.Await(time.Minute, func() bool {
			return len(heardOf[*wire.SeatReport](w)) >= before+e.Quorum()-e.Faults() || w.latest() != e
		})
	}
	reports, settings := w.reports(d, accused), cmp.Or(w.pretended, w.Peers[0].Trust.Charter().Settings)
	wanted, eligible := e.Cohort.Cohort, slices.DeleteFunc(e.Members(), func(m wire.Member) bool { return slices.Contains(accused, w.Peer(m.ID)) })
	for _, p := range pick(d, "accomplices seated", w.far, nil) {
		eligible = append(eligible, memberOf(p))
	}
	wanted.Voters, wanted.Standbys = placement.Ideal(settings, e.Arc.Arc, eligible)
	if decided := placement.Decide(settings, e.Cohort, reports); decided != nil && pick(d, "as decided", true, false) {
		wanted = decided[0]
	}
	w.note("the liars try to end the epoch on %d reports", len(reports))
	w.ending(d, wanted, func(b *wire.Block) { b.Reports = reports })
}
