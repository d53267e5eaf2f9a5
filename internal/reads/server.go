// Package reads answers queries with no block. One voter gathers them into
// rounds, and a super-majority signs the answers. What a voter may sign is for package safety.
package reads

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Terms is what reads need of the pacemaker.
type Terms interface {
	Timeout() time.Duration
	LastProposal() time.Duration
	LoopLag() time.Duration
	CheckLag()
	SendNews(to wire.Key)
	Coordinator() wire.Key
}

// Blocks is what reads need of the fetcher.
type Blocks interface {
	Behind() bool
	Lag(ahead wire.Key, height uint64)
}

// Config ties a Server to its replica.
type Config struct {
	*roster.Roster
	Log    *blocklog.Log
	Terms  Terms
	Blocks Blocks
	// HasRoom, if set, reports whether the whole peer can keep more of an app's requests.
	HasRoom func(app wire.ID, bytes int, freesKeys bool) bool
}

// Server is one voter's part in reads: it signs others' rounds, and gathers its own.
type Server struct {
	Config
	// lead is nil unless this voter coordinates. Otherwise it gathers in follower.
	lead     *Gatherer
	follower rounds
	// early is others' rounds that wait for a block, oldest first.
	early []request
	// signed is what the rounds of voters that do not coordinate have wasted.
	signed    debts[wire.Key]
	largeGets largeGets
	escort    escort
	cards     cards
	// displaced is clients whose reads were dropped with a term.
	displaced []host.Addr
	// doubtful is set by a sign that this peer's data may be wrong, which proves nothing.
	doubtful bool
}

// New makes a server with nothing waiting.
func New(config Config) *Server {
	s := &Server{Config: config, largeGets: largeGets{}}
	s.follower.Server, s.follower.rate = s, followerRate
	s.escort.alarm = host.NewAlarm(s.Host, s.releaseBallots)
	return s
}

// Read takes a client's queries, and reports false if this peer does not coordinate.
func (s *Server) Read(from host.Sender, read *wire.Read) bool {
	if !s.admits(from) {
		return true
	}
	if s.QuorumLost() {
		s.RefuseRead(from.Addr, read, roster.ErrNoQuorum)
	}
	if s.lead == nil {
		s.followerRead(from, read)
		return false
	}
	s.lead.add(from, read)
	return true
}

// OnBallot counts a voter's signature of one of this peer's rounds.
func (s *Server) OnBallot(seat int, ballot *wire.ReadBallot) {
	if ballot.Revoked != nil {
		s.takeRefusal(seat, *ballot.Revoked)
	} else if s.lead == nil {
		s.follower.count(seat, ballot)
	} else if s.lead.count(seat, ballot) && s.lead.Waiting() > 0 {
		s.lead.proposer.Wake(0)
	}
}

// TakeDisplaced lists, once, the clients whose reads were dropped with a term.
func (s *Server) TakeDisplaced() (clients []host.Addr) {
	clients, s.displaced = s.displaced, nil
	return clients
}

// TakeDoubt reports whether a read has come out differently here than elsewhere since the last call.
func (s *Server) TakeDoubt() (doubtful bool) {
	doubtful, s.doubtful = s.doubtful, false
	return doubtful
}
