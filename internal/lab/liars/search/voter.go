package search

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// answering makes a reflex for what an audience sends to a liar. Its dice fall the same way each time.
func answering(w *world, d dice, audience []*simring.Peer, answer func(d dice, liar *simring.Peer, m wire.Message) wire.Message) reflex {
	seed := d.Uint64()
	return reflex{react: func(m overheard) bool {
		asker, liar := w.Peer(m.from.ID()), w.Peer(m.to.ID())
		if !w.lies(liar) || !slices.Contains(audience, asker) {
			return true
		}
		reply := answer(newDice(d.run, seed), liar, m.message)
		if reply != nil {
			w.send(liar, reply, asker)
		}
		return reply == nil
	}}
}

// voteBlindly signs whatever is proposed, and keeps none of it.
func voteBlindly(w *world, d dice) {
	e, audience := w.latest(), w.audience(d, "who gets ballots")
	w.forAWhile(d, answering(w, d, audience, func(_ dice, liar *simring.Peer, m wire.Message) wire.Message {
		p, ok := m.(*wire.Proposal)
		if !ok || p.Cohort != e.ID {
			return nil
		}
		return &wire.Ballot{Cohort: e.ID, Round: p.Block.Round, Signature: w.sign(liar, lineage.PurposeVote, &e.statements(w, p)[0])}
	}), "the liars sign all that %v propose", audience)
}

// misreport names any certificate as a liar's highest, in its timeouts and to voters that have restarted.
func misreport(w *world, d dice) {
	e, audience := w.latest(), w.audience(d, "who gets reports")
	w.forAWhile(d, answering(w, d, audience, func(d dice, liar *simring.Peer, m wire.Message) wire.Message {
		high := e.pickCert(d, "reported", wire.Round{})
		switch m := m.(type) {
		case *wire.TermEnd:
			statement := &wire.TermVote{Cohort: m.Cohort, Term: m.Term, High: safety.RoundOf(high)}
			return &wire.Timeout{End: *m, High: high, Signature: w.sign(liar, purposeTimeout, statement)}
		case *wire.Probe:
			standing := &wire.Standing{Probe: *m, Voter: liar.ID(), High: high, End: recent(d, "reported end", heardOf[*wire.TermEnd](w))}
			standing.Signature = w.sign(liar, "standing", standing)
			return standing
		}
		return nil
	}), "the liars report any certificate to %v", audience)
}

// misserve answers requests for blocks with any chain.
func misserve(w *world, d dice) {
	e, audience := w.latest(), w.audience(d, "who gets chains")
	w.forAWhile(d, answering(w, d, audience, func(d dice, _ *simring.Peer, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Fetch); !ok {
			return nil
		}
		chain := e.anyChain(w, d)
		if chain.Msgsize() > smallBytes {
			chain.Blocks = nil // a run must stay cheap
		}
		return chain
	}), "the liars answer the fetches of %v with any chain", audience)
}

// misdirect answers the honest app's requests with any refusal, or by naming any coordinator.
func misdirect(w *world, d dice) {
	reason := pick(d, "refusal", 0, wire.ReasonNoQuorum, wire.ReasonOverloaded, wire.ReasonInvalid, wire.ReasonFull)
	swallows, ahead := pick(d, "swallow requests", true, false), pick[uint64](d, "term named", 0, 1, 2, 1<<40)
	w.note("the liars turn the app away for reason %d; swallowing its requests: %v", reason, swallows)
	w.reception = func(liar *simring.Peer, from host.Sender, m wire.Message) bool {
		e := w.latest()
		refusal := &wire.Refusal{Cohort: e.ID, Reason: reason}
		switch m := m.(type) {
		case *wire.Submit:
			refusal.Requests = txn.Bodies(m.Entries)
		case *wire.Read:
			refusal.Requests = []wire.Hash{m.Queries[0].Hash()}
		}
		if reason == 0 {
			liar.Process().Send(from.Addr, &wire.Located{Lineage: &wire.Lineage{Cohort: e.Cohort.Cohort}, Term: e.term + ahead, Holds: true})
		} else {
			liar.Process().Send(from.Addr, refusal)
		}
		return !swallows
	}
}

// complain asks for one of the next terms, whoever would lead it.
func complain(w *world, d dice) {
	e := w.latest()
	term := e.term + pick[uint64](d, "term asked for", 1, 2, 3, uint64(len(e.Voters)), 1<<63)
	w.note("the liars ask for term %d", term)
	for _, liar := range w.liars {
		signature := w.sign(liar, purposeComplaint, &wire.TermVote{Cohort: e.ID, Term: term})
		w.send(liar, &wire.Complaint{Cohort: e.ID, Term: term, Signature: signature}, e.leader(w, term))
	}
	if leader := e.leader(w, e.term); w.lies(leader) {
		w.send(leader, &wire.Pass{Cohort: e.ID, Term: term}, w.audience(d, "who sees a pass")...)
	}
	w.Run(beat)
}

// replay has a liar pass on, as its own, something that any host once sent.
func replay(w *world, d dice) {
	var kinds []string
	byKind := map[string][]wire.Message{}
	for _, m := range w.heard {
		kind := kindOf(m.message)
		if byKind[kind] == nil {
			kinds = append(kinds, kind)
		}
		byKind[kind] = append(byKind[kind], m.message)
	}
	m, audience := recent(d, "replayed", byKind[anyOf(d, kinds)]), w.audience(d, "who sees a replay")
	if w.apps.afford(m.Msgsize()) {
		w.apps.largeBytes += m.Msgsize()
		w.note("a %s is replayed to %v", kindOf(m), audience)
		w.send(anyOf(d, w.liars), m, audience...)
		w.Run(beat)
	}
}

// behave leaves the liars' own peers to play, honestly or by a script, or silences them again.
func behave(w *world, d dice) {
	w.muted, w.behaviour = pick(d, "muted", false, false, true), ""
	if script := anyOf(d, liars.Behaviours()); pick(d, "scripted", true, false) {
		w.behaviour = script
	}
	w.note("the liars' own peers follow %q; muted: %v", w.behaviour, w.muted)
}
