package entry

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// visit is one client's lookup, until it has its proof, and then its read's answer or word that it must ask for that itself.
type visit struct {
	entry  *Entry
	client host.Sender
	lookup *wire.Locate
	// answer is nil once it has had its last call. The visit may stay, to refresh the sight that it was shown.
	answer func(m wire.Message, last bool)
	timer  host.Timer
	// asked are the holders whose answers it awaits.
	asked []wire.Key
	began time.Duration
	shown bool

	// read is nil if there is none to pass on.
	read  *wire.SignedRead
	query wire.Hash
	// passedTo may be only a guess until the cohort has been shown. So its reply waits for that.
	passedTo wire.Key
	reply    wire.Message
}

func (e *Entry) begin(from host.Sender, m *wire.Locate, answer func(wire.Message, bool)) *visit {
	v := &visit{entry: e, client: from, lookup: m, answer: answer, began: e.Host.Elapsed()}
	if m.Read != nil && m.Read.Read.Position == m.Position && m.Read.Read.Msgsize() <= answerBytes {
		v.read, v.query = new(*m.Read), m.Read.Read.Query.Hash()
		v.read.Grant = from.Grant
	}
	v.wait(1, v.askAgain)
	e.visits = append(e.visits, v)
	return v
}

func (v *visit) proceed() {
	e, at := v.entry, v.lookup.Position
	if cohort, coordinator := e.Peer.Served(at); cohort != nil && (v.lookup.Lot == 0 || cohort.Seat(e.Card.Key) >= 0) {
		v.show(e.Peer.Answer(v.client, v.lookup), e.hintFor(coordinator))
		return
	}
	holders := e.holders(at)
	cohort, s := e.sightAt(at, sightLife)
	now := e.Host.Elapsed()
	age := sightLife
	if s != nil {
		age = now - s.heardAt
	}
	dates := age < quietGap || e.dates(cohort, s, v.lookup.Since)
	if (age >= sightGap || !dates) && (s == nil || now-s.askedAt > e.patience()) {
		if v.fetch(holders, s); s != nil {
			s.askedAt = now
		}
	}
	switch {
	case dates && (v.read == nil || age < sightGap):
		v.show(e.located(v.lookup, cohort, s), s.coordinator(cohort))
	case len(holders) > 0:
		v.approach(holders[0])
	default:
		v.giveUp()
	}
}

// fetch spares the coordinator if it can, and keeps to a holder that has served, which saves a handshake.
// A client gives its entries consecutive lots, so that they ask different holders.
func (v *visit) fetch(holders []wire.Hint, last *sight) {
	if len(holders) > 2 {
		holders = holders[1:]
	}
	if i := slices.IndexFunc(holders, func(h wire.Hint) bool { return last != nil && h.ID == last.from }); i >= 0 {
		v.ask(holders[i])
	} else if len(holders) > 0 {
		v.ask(holders[int(v.lookup.Lot)%len(holders)])
	}
}

func (v *visit) ask(holder wire.Hint) {
	if e := v.entry; !slices.Contains(v.asked, holder.ID) && holder.ID != e.Card.Key {
		m := e.Directory.Locate(v.lookup.Position)
		v.asked, m.Since = append(v.asked, holder.ID), 1
		e.Host.Send(addrOf(holder), m)
	}
}

// askAgain forgets a sight whose holder was silent, since its addresses may have been lies, and tries those in the table.
func (v *visit) askAgain() {
	e, at := v.entry, v.lookup.Position
	v.forgetSight()
	holders := e.holders(at)
	for _, holder := range holders[:min(len(holders), named)] {
		v.ask(holder)
	}
	v.wait(2, v.giveUp)
}

func (v *visit) forgetSight() {
	if cohort := v.entry.Directory.At(v.lookup.Position); cohort != nil {
		v.entry.sights.Remove(cohort.ID)
	}
}

func (s *sight) coordinator(cohort *lineage.Proved) wire.Hint {
	if id := cohort.Coordinator(s.term); len(s.holders) == 0 || s.holders[0].ID != id {
		return wire.Hint{ID: id}
	}
	return s.holders[0]
}

func (e *Entry) located(m *wire.Locate, cohort *lineage.Proved, s *sight) *wire.Located {
	return &wire.Located{Position: m.Position, Lineage: cohort.ProofFor(e.Trust, m), Holds: true, Term: s.term, Hints: s.holders, Time: s.cert}
}

// sighted follows a holder's word.
func (v *visit) sighted(cohort *lineage.Proved, s *sight) {
	if len(v.asked) > 0 {
		v.entry.pace.Measure(v.entry.Host.Elapsed() - v.began)
	}
	if v.asked = nil; !v.shown {
		v.show(v.entry.located(v.lookup, cohort, s), s.coordinator(cohort))
	} else if v.answer == nil {
		v.end()
	}
}

func (v *visit) show(located *wire.Located, coordinator wire.Hint) {
	if v.read == nil {
		v.shown = true
		v.approach(coordinator)
		v.finish(located)
		return
	}
	v.answer(located, false)
	v.wait(readTrips, v.giveUp)
	v.approach(coordinator)
	if v.shown = true; v.reply != nil {
		v.finish(v.reply)
	}
}

// approach passes the read on. A client that has no link yet cannot send packets, and will want a write relayed.
func (v *visit) approach(coordinator wire.Hint) {
	if coordinator.ID == v.passedTo {
		return
	}
	e := v.entry
	v.passedTo, v.reply = coordinator.ID, nil
	switch own := coordinator.ID == e.Card.Key; {
	case v.read != nil && own:
		e.serve(addrOf(coordinator), v.read)
	case v.read != nil:
		e.Host.Send(addrOf(coordinator), v.read)
	case v.client.Link == 0 && !own:
		e.Host.Send(addrOf(coordinator), &wire.Posts{})
	}
}

func (v *visit) wait(trips time.Duration, then func()) {
	if v.timer != nil {
		v.timer.Stop()
	}
	v.timer = v.entry.Host.After(trips*v.entry.patience(), then)
}

// bringBack checks nothing, since the client must.
func (e *Entry) bringBack(from wire.Key, m wire.Message) {
	for _, v := range slices.Clone(e.visits) {
		if v.read == nil || v.answer == nil || v.passedTo != from {
			continue
		}
		switch m := m.(type) {
		case *wire.Answers:
			if i := slices.IndexFunc(m.Answers, func(a wire.ProvenAnswer) bool { return a.Asked() == v.query }); i >= 0 {
				if v.reply = (&wire.Answers{Vote: m.Vote, Quorum: m.Quorum, Answers: m.Answers[i : i+1]}); v.reply.Msgsize() > answerBytes {
					v.reply = declining(v.query)
				}
			}
		case *wire.Refusal:
			if slices.Contains(m.Requests, v.query) {
				v.reply = declining(v.query)
			}
		}
		if _, refused := v.reply.(*wire.Refusal); refused && v.shown {
			v.forgetSight() // another may coordinate by now
		}
		if v.shown && v.reply != nil {
			v.finish(v.reply)
		}
	}
}

// declining has no reason, so it only sends the client to the coordinator.
func declining(queries ...wire.Hash) wire.Message { return &wire.Refusal{Requests: queries} }

func (v *visit) giveUp() {
	v.asked = nil
	switch {
	case v.answer == nil:
		v.end()
	case v.shown:
		v.forgetSight() // its coordinator is silent
		v.finish(declining(v.query))
	default:
		v.finish(v.entry.directions(v.lookup.Position))
	}
}

func (v *visit) finish(last wire.Message) {
	answer := v.answer
	if v.answer = nil; v.asked == nil {
		v.end()
	}
	answer(last, true)
}

func (v *visit) end() {
	v.timer.Stop()
	v.entry.visits = slices.DeleteFunc(v.entry.visits, func(other *visit) bool { return other == v })
}
