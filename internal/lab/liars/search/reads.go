package search

import (
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// readByHand asks voters for the counter, and tries to prove a count that a commit has overtaken.
func readByHand(w *world, d dice) {
	e, audience := w.latest(), w.audience(d, "who is asked to read")
	query := w.apps.query
	query.Nonce = w.apps.newID()
	round := &wire.ReadRound{Cohort: e.ID, ID: 1<<32 + w.apps.ids, Queries: []wire.Query{query}}
	committed, ok := e.answer(w, e.lastCommitted(), &query)
	if !ok {
		return
	}
	named := recent(d, "block read", e.certs)
	if named == nil {
		return
	}
	round.Height = named.Vote.Height
	w.note("%v are asked to read", audience)
	w.send(w.liars[0], round, audience...)
	w.Run(beat)
	var ballots []signature
	for _, m := range w.heard {
		if ballot, ok := m.message.(*wire.ReadBallot); ok && ballot.Cohort == e.ID && ballot.ID == round.ID {
			ballots = append(ballots, signature{seat: e.Seat(m.from.ID()), value: ballot.Signature})
		}
	}
	for _, cert := range e.certs {
		answer, ok := e.answer(w, cert.Vote.Block, &query)
		if !ok {
			continue
		}
		vote := &wire.ReadVote{Cohort: e.ID, Block: named.Vote.Block, Answers: merkle.New([]wire.Hash{answer.Hash()}).Root(), Count: 1}
		if b := e.run(w, named.Vote.Block); b != nil {
			vote.Dating = wire.Dating{Height: b.Height, Since: b.Round.TermStart(b.Height), Time: b.Time, Opening: b.Outcome().Opening}
		}
		if len(e.gather(w, lineage.PurposeRead, vote, ballots)) < e.Quorum() {
			continue
		}
		e.read = append(e.read, named.Vote.Block)
		if answer.Ops[0].Number < committed.Ops[0].Number {
			w.fail(WrongAnswer, "a count of %d was proved after %d was committed", answer.Ops[0].Number, committed.Ops[0].Number)
		}
		return
	}
}

func (e *epoch) lastCommitted() (block wire.Hash) {
	var height uint64
	for _, cert := range e.certs {
		if cert.Vote.Committed() > height {
			block, height = cert.Vote.Commit.Block, cert.Vote.Committed()
		}
	}
	return block
}

// answer reads the state after a block, if that is known.
func (e *epoch) answer(w *world, block wire.Hash, query *wire.Query) (answer wire.Answer, ok bool) {
	b := e.run(w, block)
	if b == nil {
		return wire.Answer{}, false
	}
	return txn.Answer(e.shadow.StateAfter(b), e.Arc.Arc, query)
}
