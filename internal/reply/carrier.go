package reply

import (
	"maps"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxBundle keeps a bundle short enough to be compressed, which sends its clients' equal values and paths once.
	maxBundle = 64
	// A carrier gives clients up, one for each bundle, while it is shedAt behind, and sends nothing at dropAt.
	shedAt = 60 * time.Millisecond
	dropAt = time.Second
)

// carrier is the clients whose replies come through this peer.
type carrier struct {
	listeners map[uint64]*listener
	tokens    map[clientOf]uint64
	sweepAt   time.Duration
}

type listener struct {
	clientOf
	coordinator wire.Key
	since       time.Duration
}

// Receive reports whether a message was for this package.
func (s *Sender) Receive(from host.Sender, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Listen:
		if from.IsPeer() || m.Stop {
			s.onListen(from, m)
		} else {
			s.take(clientOf{from.Addr, m.Cohort}, m)
		}
	case *wire.Replies:
		if from.IsPeer() && items(m) == len(m.Tokens) && len(m.Tokens) <= 2*maxBundle && s.Line.Backlog() < dropAt {
			s.carry(from, m)
		}
	default:
		return false
	}
	return true
}

// take tells the coordinator whether there is room for a client. Each has one token for a cohort, and changes it no faster than offers come.
func (s *Sender) take(client clientOf, m *wire.Listen) {
	cohort, coordinator := s.Held(m.Cohort)
	now, old := s.Elapsed(), s.listeners[s.tokens[client]]
	if now >= s.sweepAt {
		s.sweepAt = now + lease/4
		maps.DeleteFunc(s.listeners, func(_ uint64, l *listener) bool { return now-l.since > lease+offerGap })
		maps.DeleteFunc(s.tokens, func(_ clientOf, token uint64) bool { return s.listeners[token] == nil })
	}
	if cohort == nil || coordinator == s.Self || m.Token == 0 || s.listeners[m.Token] != nil || len(s.listeners) >= maxClients ||
		old != nil && now-old.since < offerGap/2 {
		return
	}
	s.load.add(0, now)
	full := s.load.fills(s.Line) || s.Line.Backlog() > shedAt/2
	delete(s.listeners, s.tokens[client])
	s.listeners[m.Token], s.tokens[client] = &listener{client, coordinator, now}, m.Token
	s.Host.Send(s.Peers.Addr(coordinator), &wire.Listen{Token: m.Token, Stop: full})
}

func (s *Sender) carry(from host.Sender, m *wire.Replies) {
	sheds := s.Line.Backlog() > shedAt
	for first, end := 0, 1; first < len(m.Tokens); first, end = end, end+1 {
		token := m.Tokens[first]
		for end < len(m.Tokens) && m.Tokens[end] == token {
			end++
		}
		l := s.listeners[token]
		if l != nil && l.coordinator == from.ID {
			if reply := part(m, first, end); reply.Msgsize() <= 2*smallBytes {
				s.load.add(reply.Msgsize(), s.Elapsed())
				s.Host.Send(l.addr, reply)
			}
		}
		if l == nil || sheds {
			s.Host.Send(from.Addr, &wire.Listen{Token: token, Stop: true})
			sheds = false
		}
	}
}

func items(m *wire.Replies) int {
	switch {
	case m.Receipt != nil:
		return len(m.Receipt.Results)
	case m.Answers != nil:
		return len(m.Answers.Answers)
	}
	return 0
}

func part(m *wire.Replies, from, to int) wire.Message {
	if m.Receipt != nil {
		return &wire.Receipt{Cert: m.Receipt.Cert, Results: m.Receipt.Results[from:to:to]}
	}
	return &wire.Answers{Vote: m.Answers.Vote, Quorum: m.Answers.Quorum, Answers: m.Answers.Answers[from:to:to]}
}
