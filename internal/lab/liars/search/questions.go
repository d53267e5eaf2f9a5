package search

import (
	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// This is all that the moves on copies know of their messages' fields.

func (w *world) askVoters(liar *simring.Peer, q question) {
	c := w.latest().Cohort
	for _, voter := range w.seated(c, w.honest) {
		w.send(liar, handoff.SignAsk(liar.Trust, liar.Signer, wire.CopyQuestion{
			Cohort: c.ID, Receiver: q.receiver.ID(), Voter: voter.ID(), Nonce: q.nonce, Seq: uint64(w.Elapsed()),
			Hold: true, Height: q.height, Scan: true,
		}), voter)
	}
}

func nonceOfAsk(m *wire.CopyAsk) (nonce wire.ID, holds bool) {
	return m.Question.Nonce, m.Question.Hold
}

func nonceOfReport(m *wire.CopyReport) wire.ID { return m.Standing.Question.Nonce }

func readdressed(m *wire.CopyReport, to *simring.Peer) *wire.CopyReport {
	renamed := *m
	renamed.Standing.Question.Receiver = to.ID()
	return &renamed
}
