package reads

import (
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// state is the committed state as package safety sees it.
func (s *Server) state() safety.State {
	state := safety.State{Applied: wire.BlockName{Height: s.Log.Root().Height, Hash: s.Log.Root().Hash}}
	if tip := s.Log.Certified(s.Voter.High()); tip != nil {
		for _, b := range s.Log.Uncommitted(tip) {
			state.Unapplied = append(state.Unapplied, safety.Unapplied{Block: b.Hashed, Touches: func(query *wire.Query) bool {
				return len(b.Entries) > 0 && txn.Touches(b.Layer, s.Cohort.Arc.Arc, query)
			}})
		}
	}
	return state
}

// Ask marks a round's queries. It gives nil for no round, or one that is too long.
func (s *Server) Ask(round *wire.ReadRound) []safety.Question {
	if round == nil || len(round.Queries) > maxRoundQueries {
		return nil
	}
	questions := make([]safety.Question, len(round.Queries))
	for i := range round.Queries {
		questions[i] = s.Voter.Ask(&round.Queries[i])
	}
	return questions
}

// OnRound answers a round that came by itself.
func (s *Server) OnRound(from wire.Key, round *wire.ReadRound, decided []wire.Entry) {
	if ballot := s.Sign(from, round, s.Ask(round), decided); ballot != nil {
		s.Send(from, ballot)
	}
}

// OnDecidedRound answers one that sees past intents, if its resolutions are proved.
func (s *Server) OnDecidedRound(from wire.Key, m *wire.DecidedRound) {
	s.Learn(m.Lineages)
	if _, err := txn.AdmitBlock(s.Trust, s.Directory, s.Cohort.Arc.Arc, m.Entries, s.Log.Root().Time); err == nil {
		s.OnRound(from, &m.Round, m.Entries)
	}
}

// Sign signs the answers in this voter's committed state, if they are fresh.
func (s *Server) Sign(from wire.Key, round *wire.ReadRound, questions []safety.Question, decided []wire.Entry) *wire.ReadBallot {
	switch {
	case questions == nil || !s.Voter.Recovered():
		return nil
	case round.Height > s.Log.Root().Height:
		s.Blocks.Lag(from)
		return nil
	case round.Height < s.Log.Root().Height:
		s.Terms.SendNews(from)
	}
	answers, size, view := make([]wire.Answer, len(questions)), 0, s.View(decided)
	for i, question := range questions {
		answer, ok := view.Answer(question.Query())
		if !ok || size >= maxRoundBytes {
			return nil
		}
		answers[i], size = answer, size+answer.Msgsize()
	}
	signed, err := s.Voter.SignReads(s.state(), questions, answers)
	if err != nil {
		return nil
	}
	s.doubtful = s.doubtful || round.Height == s.Log.Root().Height && signed.Vote.Answers != round.Answers
	return &wire.ReadBallot{Cohort: s.Cohort.ID, ID: round.ID, Signature: signed.Signature}
}
