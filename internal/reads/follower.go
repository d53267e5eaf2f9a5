package reads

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
	followerGap    = 50 * time.Millisecond
	followerReads  = 256
	followerRounds = 2
	// secondingGap is for a coordinator that is still proposing, and so most likely just slow.
	secondingGap  = 250 * time.Millisecond
	followerBytes = 256 << 10
)

func (s *Server) followerRead(from host.Sender, read *wire.Read) {
	g, now := &s.follower, s.Host.Elapsed()
	idle, size, clock := len(g.waiting) == 0, read.Msgsize(), wire.TimeOf(s.Host.Now())
	for i := 0; s.Seat >= 0 && i < len(read.Queries) && len(g.waiting) < followerReads; i++ {
		if query := &read.Queries[i]; txn.AdmitQuery(from.Grant, s.Cohort.Arc.Arc, query) == nil && g.owes(query) == 0 {
			waits := newWaitingRead(from.Addr, query, size, now)
			waits.clocks = wire.Clocks{Slow: clock, Fast: clock}
			g.waiting = append(g.waiting, waits)
		}
	}
	if idle && len(g.waiting) > 0 {
		gap := followerGap
		if now-s.Terms.LastProposal() < secondingGap {
			gap = secondingGap
		}
		if !s.Down(s.Terms.Coordinator()) { // each round costs as much as one of its own, when there is least to spare
			gap = max(gap, min(s.Terms.LoopLag(), s.Terms.Timeout()/2))
		}
		s.Host.After(g.sent+gap-now, s.sendFollowerReads)
	}
}

// sendFollowerReads drops what cannot be answered just now, which its client will send again. A read that met
// overdue keys stays, since by the clock of a later sending others might be overdue.
func (s *Server) sendFollowerReads() {
	g, now := &s.follower, s.Host.Elapsed()
	waiting, tip := g.waiting, s.Log.Certified(s.Voter.High())
	g.waiting, g.sent = nil, now
	if s.Closed || !s.Voter.Recovered() || s.Blocks.Behind() || tip == nil || len(g.open) >= followerRounds || s.QuorumLost() {
		return
	}
	state := s.state()
	base := s.basis(state, waiting)
	round, view := &readRound{sent: now}, s.view(base, nil)
	var overdue txn.Overdue
	for _, read := range waiting {
		if round.size < followerBytes && g.fits(round, view, read.query) && state.Fresh(read.query, base.Height) {
			view.Overdue = nil
			if !g.answer(round, view, &read) && len(view.Overdue) > 0 && now-read.since < readLife {
				g.waiting = append(g.waiting, read)
				overdue.Add(view.Overdue)
			}
		}
	}
	if len(g.waiting) > 0 {
		s.askToLapse(overdue)
		s.Host.After(secondingGap, s.sendFollowerReads)
	}
	if len(round.reads) == 0 {
		return
	}
	ask := g.openRound(round, state, base.Height)
	if ask == nil {
		return
	}
	s.Broadcast(ask, s.Absent())
	s.Host.After(s.Terms.Timeout(), func() {
		g.open = slices.DeleteFunc(g.open, func(other *readRound) bool { return other == round })
	})
}

// askToLapse has the coordinator delete overdue keys. Their reader may be unable to reach it.
func (s *Server) askToLapse(runs txn.Overdue) {
	chore := txn.Unsigned(wire.StepForget, wire.Txn{ID: host.NewID(s.Host), Ops: runs.Ops(func([]byte) bool { return true })})
	s.Send(s.Terms.Coordinator(), &wire.Submit{Position: s.Cohort.Arc.Start, Cohort: s.Cohort.ID, Entries: []wire.Entry{chore}})
}
