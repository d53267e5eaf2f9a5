package reads

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Most rounds ride on a proposal, whose vote then waits for the disk. A packet costs both ends more than that wait
// costs a read, so the two ballots leave together, unless the disk is slow.

const longestEscort = 12 * time.Millisecond

// escort is the read ballots that wait for a vote to the coordinator.
type escort struct {
	alarm *host.Alarm
	// since is when the vote began to wait, or 0 if none does. took is how long the last one did.
	since, took time.Duration
	to          wire.Key
	ballots     []*wire.ReadBallot
}

// VoteWaits says that a vote for a coordinator will leave once the disk has synced.
func (s *Server) VoteWaits(coordinator wire.Key) {
	s.releaseBallots()
	s.escort.since, s.escort.to = s.Host.Elapsed(), coordinator
}

// VoteLeft follows every vote.
func (s *Server) VoteLeft() {
	if e := &s.escort; e.since != 0 {
		e.since, e.took = 0, s.Host.Elapsed()-e.since
	}
	s.releaseBallots()
}

func (s *Server) sendBallot(gatherer wire.Key, ballot *wire.ReadBallot) {
	e := &s.escort
	if wait := e.since + longestEscort - s.Host.Elapsed(); e.since != 0 && wait > 0 && e.took < longestEscort && gatherer == e.to {
		e.ballots = append(e.ballots, ballot)
		e.alarm.Within(wait)
	} else {
		s.Send(gatherer, ballot)
	}
}

func (s *Server) releaseBallots() {
	s.escort.alarm.Clear()
	for _, ballot := range s.escort.ballots {
		s.Send(s.escort.to, ballot)
	}
	s.escort.ballots = nil
}
