package reads

import (
	"math/bits"
	"time"
)

// A round needs only a super-majority, and the farthest voters, which are often phones, would answer too late to be
// in it. So a round of its own leaves them out. A block cannot: a voter that missed one could sign no later one.
//
// Lost packets, a voter that has just died, or liars may then leave too few. Each time that such a round is late,
// many go to every voter. So whatever voters do, thrift delays under 1% of rounds.

const (
	spareVoters = 3
	fullRounds  = 128
	// lateSlack is for the work of a round on a local network.
	lateSlack = 10 * time.Millisecond
)

// thrift counts the rounds that must still go to every voter.
type thrift struct{ owed int }

// leaveOut gives the seats that the next round is not sent to.
func (g *Gatherer) leaveOut(round *readRound) uint64 {
	absent := g.Absent()
	if g.thrift.owed > 0 {
		g.thrift.owed--
		return absent
	}
	down := g.DownSeats()
	farthest := g.Farthest(g.Cohort.Faults()-spareVoters-bits.OnesCount64(down), down)
	round.thrifty = farthest != 0
	return absent | farthest
}

// reviewThrift follows each round that has been proved or given up.
func (g *rounds) reviewThrift(round *readRound) {
	if round.thrifty && g.Host.Elapsed()-round.sent > g.QuorumRTT()*3/2+lateSlack {
		g.thrift.owed += fullRounds
	}
}
