package courier

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const maxParked = 16

// proofMessage is a receipt or answers, which must be parked if their cohort is not verified yet.
type proofMessage struct {
	from    wire.Key
	cohort  wire.Hash
	message wire.Message
}

// match pairs an errand with the item of a message that would end it.
type match struct {
	errand *Errand
	item   int
}

func (c *Courier) takeReceipt(from wire.Key, m *wire.Receipt) {
	cohort, matches := c.match(proofMessage{from, m.Cert.Vote.Cohort, m}, len(m.Results), func(i int) (wire.Hash, kind, wire.Step) {
		ticket := m.Results[i].Result.Ticket
		return ticket.Body, kindSubmit, ticket.Step
	})
	// Callers take a result to cover the arc that it names, and a captured cohort can sign any name.
	matches = slices.DeleteFunc(matches, func(x match) bool {
		result := &m.Results[x.item].Result
		return result.Arc != cohort.Arc || c.waits.replayed(&m.Cert.Vote, result)
	})
	if len(matches) == 0 || cohort.CheckReceipt(c.trust, m) != nil {
		return
	}
	for _, x := range matches {
		c.waits.note(&m.Cert.Vote, &m.Results[x.item].Result, c.host.Elapsed())
	}
	r := c.routeTo(cohort)
	from = r.origin(from, len(matches))
	r.sawCommit(&m.Cert.Vote)
	r.certified(m.Cert.Vote.Round.Term)
	r.flows[kindSubmit].provedBy(r.seatOf(from), r.leader())
	r.deliver(cohort, matches, func(d Delivery, i int) Delivery {
		d.Receipt = wire.Receipt{Cert: m.Cert, Results: m.Results[i : i+1 : i+1]}
		return d
	})
}

func (c *Courier) takeAnswers(from wire.Key, m *wire.Answers) {
	cohort, matches := c.match(proofMessage{from, m.Vote.Cohort, m}, len(m.Answers), func(i int) (wire.Hash, kind, wire.Step) {
		return m.Answers[i].Asked(), kindRead, 0
	})
	matches = slices.DeleteFunc(matches, func(x match) bool { return !standsFor(&m.Answers[x.item], x.errand.query) })
	if len(matches) == 0 || cohort.CheckAnswers(c.trust, m) != nil {
		return
	}
	r := c.routeTo(cohort)
	from = r.origin(from, len(matches))
	r.servedBy(from)
	for _, x := range matches {
		r.sawAnswer(x.errand.query, &m.Answers[x.item].Answer, &m.Vote)
		r.keepPromise(x.errand, r.seatOf(from), &m.Answers[x.item].Answer)
	}
	r.flows[kindRead].provedBy(r.seatOf(from), r.leader())
	r.deliver(cohort, matches, func(d Delivery, i int) Delivery {
		d.Answer = &m.Answers[i].Answer
		return d
	})
}

// standsFor reports whether a shared answer is to the same query as a reader's own, under a nonce that was made from that.
func standsFor(p *wire.ProvenAnswer, own *wire.Query) bool {
	s, shared := p.Shared, *own
	if s == nil {
		return true
	}
	shared.Nonce = wire.SharedNonce(s.Root)
	return merkle.Proves(s.Root, s.Count, s.Query, s.Index, s.Path) && shared.Hash() == p.Answer.Query
}

// match finds the errands that a message's cohort has the right to end, before any signature is
// checked: a late or repeated message then costs next to nothing.
func (c *Courier) match(p proofMessage, items int, item func(int) (wire.Hash, kind, wire.Step)) (*lineage.Proved, []match) {
	cohort := c.directory.Get(p.cohort)
	var matches []match
	for i := range items {
		hash, k, step := item(i)
		for e := c.waiting[hash]; e != nil; e = e.twin {
			if e.kind != k || k == kindSubmit && e.entry.Step != step {
				continue
			}
			if c.briefing.holds(p) {
				return nil, nil
			}
			if cohort == nil {
				c.park(p, e.at)
				return nil, nil
			}
			if c.speaksFor(cohort, e.at) {
				matches = append(matches, match{e, i})
			}
		}
	}
	return cohort, matches
}

func (c *Courier) speaksFor(cohort *lineage.Proved, at ring.Position) bool {
	if !cohort.Arc.Contains(at) {
		return false
	}
	newest := c.directory.At(at)
	return newest == nil || !newest.Outranks(cohort.Cohort)
}

func (r *route) deliver(cohort *lineage.Proved, matches []match, fill func(Delivery, int) Delivery) {
	now, blank := r.courier.host.Elapsed(), r.delivery(cohort)
	measured := false
	for _, m := range matches {
		if e := m.errand; !e.ended() {
			if e.route == r {
				if !measured {
					r.measure(e, now)
				}
				measured = true
				r.flows[e.kind].crowd.served(now)
				r.refill(&r.flows[e.kind].crowd)
				r.flows[e.kind].newest = max(r.flows[e.kind].newest, e.began)
			}
			r.courier.budget.proved(e)
			e.finish(fill(blank, m.item))
		}
	}
}

// park keeps a message while its sender is asked to prove the cohort.
func (c *Courier) park(p proofMessage, at ring.Position) {
	if !slices.ContainsFunc(c.parked, func(old proofMessage) bool { return old.from == p.from && old.cohort == p.cohort }) {
		c.host.Send(c.book.addr(p.from), c.locate(at))
	}
	if len(c.parked) == maxParked {
		c.parked = slices.Delete(c.parked, 0, 1)
	}
	c.parked = append(c.parked, p)
}

// unpark opens what can now be checked, and drops what a peer has failed to prove.
func (c *Courier) unpark(replied wire.Key) {
	parked := c.parked
	c.parked = nil
	for _, p := range parked {
		if c.directory.Get(p.cohort) == nil {
			if p.from != replied {
				c.parked = append(c.parked, p)
			}
			continue
		}
		c.takeProof(p)
	}
}

func (c *Courier) takeProof(p proofMessage) {
	switch m := p.message.(type) {
	case *wire.Receipt:
		c.takeReceipt(p.from, m)
	case *wire.Answers:
		c.takeAnswers(p.from, m)
	}
}
