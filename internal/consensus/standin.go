package consensus

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A read's proof is q signatures, whoever gathers them. So a voter that is sent a read stands in
// for the coordinator, which then cannot stop reads or pages by dying or by ignoring them.

const (
	// These keep standing in a small load, since clients ask other voters when an arc is slow too.
	standInGap    = 50 * time.Millisecond
	standInReads  = 256
	standInRounds = 2
	// secondingGap is for a coordinator that is still proposing, and so most likely just slow.
	secondingGap = 250 * time.Millisecond
	standInBytes = 256 << 10
)

func (r *Replica) standIn(from host.Sender, read *wire.Read) {
	s, now := &r.standIns, r.Host.Elapsed()
	idle := len(s.waiting) == 0
	for i := 0; r.seat >= 0 && i < len(read.Queries) && len(s.waiting) < standInReads; i++ {
		if query := &read.Queries[i]; txn.AdmitQuery(from.Grant, r.cohort.Arc.Arc, query) == nil {
			s.waiting = append(s.waiting, waitingRead{Question: r.safety.Ask(query), client: from.Addr})
		}
	}
	if idle && len(s.waiting) > 0 {
		gap := standInGap
		if now-r.voting.heard < secondingGap {
			gap = secondingGap
		}
		r.Host.After(s.sent+gap-now, r.sendStandIns)
	}
}

// sendStandIns drops what cannot be answered just now, which its client will send again.
func (r *Replica) sendStandIns() {
	s, now := &r.standIns, r.Host.Elapsed()
	waiting, tip := s.waiting, r.certified(r.safety.High())
	s.waiting, s.sent = nil, now
	if r.closed || !r.Current() || tip == nil || len(s.rounds) >= standInRounds || r.Out() {
		return
	}
	state, round, view := r.readState(), &readRound{sent: now}, r.view(nil)
	for _, read := range waiting {
		if round.size < standInBytes && state.Fresh(read.Query(), heightOf(r.safety.High())) {
			r.answer(s, round, view, &read)
		}
	}
	if len(round.reads) == 0 {
		return
	}
	ask := r.openRound(s, round)
	if ask == nil {
		return
	}
	r.sendToVoters(ask, r.absent())
	r.Host.After(r.patience(), func() {
		s.rounds = slices.DeleteFunc(s.rounds, func(other *readRound) bool { return other == round })
	})
}
