package consensus

import (
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func heightOf(cert *wire.Cert) uint64 {
	if cert == nil {
		return 0
	}
	return cert.Vote.Height
}

// readState is the committed state as package safety sees it.
func (r *Replica) readState() safety.State {
	state := safety.State{Applied: wire.BlockName{Height: r.root.Height, Hash: r.root.hash}}
	if tip := r.certified(r.safety.High()); tip != nil {
		for _, b := range r.uncommitted(tip) {
			state.Unapplied = append(state.Unapplied, safety.Unapplied{Block: b.hashed, Touches: func(query *wire.Query) bool {
				return len(b.Entries) > 0 && txn.Touches(b.layer, r.cohort.Arc.Arc, query)
			}})
		}
	}
	return state
}

// ask marks a round's queries. It gives nil for no round, or one that is too long.
func (r *Replica) ask(round *wire.ReadRound) []safety.Question {
	if round == nil || len(round.Queries) > maxRoundQueries {
		return nil
	}
	questions := make([]safety.Question, len(round.Queries))
	for i := range round.Queries {
		questions[i] = r.safety.Ask(&round.Queries[i])
	}
	return questions
}

func (r *Replica) onReadRound(from wire.Key, round *wire.ReadRound, decided []wire.Entry) {
	if ballot := r.signReads(from, round, r.ask(round), decided); ballot != nil {
		r.send(from, ballot)
	}
}

// signReads signs the answers in this voter's committed state, if they are fresh.
func (r *Replica) signReads(from wire.Key, round *wire.ReadRound, questions []safety.Question, decided []wire.Entry) *wire.ReadBallot {
	switch {
	case questions == nil || !r.safety.Recovered():
		return nil
	case round.Height > r.root.Height:
		r.lag(from)
		return nil
	case round.Height < r.root.Height:
		r.sendNews(from)
	}
	answers, size, view := make([]wire.Answer, len(questions)), 0, r.view(decided)
	for i, question := range questions {
		answer, ok := view.Answer(question.Query())
		if !ok || size >= maxRoundBytes {
			return nil
		}
		answers[i], size = answer, size+answer.Msgsize()
	}
	signed, err := r.safety.SignReads(r.readState(), questions, answers)
	if err != nil {
		return nil
	}
	r.doubtful = r.doubtful || round.Height == r.root.Height && signed.Vote.Answers != round.Answers
	return &wire.ReadBallot{Cohort: r.cohort.ID, ID: round.ID, Signature: signed.Signature}
}
