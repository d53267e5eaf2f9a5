package reads

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// A round needs only a super-majority, and the farthest voters, which are often phones, would answer too late to be
// in it. So a round of its own leaves them out. A block cannot: a voter that missed one could sign no later one.
//
// On a local network, which loses no packets, a heavy round takes longer to answer than to travel. It leaves out all but one
// of those that have lately been too late, who are most likely busy with arcs that they coordinate.
//
// Lost packets, a voter that has just died, or liars may then leave too few. Each time that such a round is late,
// many go to every voter. So whatever voters do, thrift delays under 1% of rounds.

const (
	spareVoters = 3
	fullRounds  = 128
	// lateSlack is for the work of a round on a local network.
	lateSlack = 10 * time.Millisecond
	// A round of heavyReads is heavy. One in raceEvery of those goes to all, to see who is late.
	heavyReads = 64
	raceEvery  = 12
)

type thrift struct {
	// owed counts the rounds that must still go to every voter, and heavy those that have been heavy.
	owed, heavy int
	// lateness is, by seat, how often it has lately missed such a race.
	lateness [64]uint8
}

func (g *rounds) isHeavy(round *readRound) bool {
	return len(round.reads) >= heavyReads && g.OwnUplink != nil && g.OwnUplink() >= host.LocalRate
}

// leaveOut gives the seats that the next round is not sent to.
func (g *Gatherer) leaveOut(round *readRound) uint64 {
	absent, down, t := g.Absent(), g.DownSeats(), &g.thrift
	var spared uint64
	switch needless := g.Cohort.Faults() - bits.OnesCount64(down); {
	case t.owed > 0:
		t.owed--
	case !g.isHeavy(round):
		spared = g.Farthest(needless-spareVoters, down)
	default:
		if t.heavy++; t.heavy%raceEvery != 0 {
			spared = t.latest(needless-1, down)
		}
	}
	round.thrifty = spared != 0
	return absent | spared
}

// latest has up to so many seats, apart from some.
func (t *thrift) latest(count int, apart uint64) (seats uint64) {
	lateness := t.lateness
	for count > 0 && slices.Max(lateness[:]) > 0 {
		seat := slices.Index(lateness[:], slices.Max(lateness[:]))
		if lateness[seat] = 0; apart&(1<<seat) == 0 {
			seats, count = seats|1<<seat, count-1
		}
	}
	return seats
}

// reviewThrift follows each round that has been proved or given up.
func (g *rounds) reviewThrift(round *readRound) {
	due := g.QuorumRTT()*3/2 + lateSlack
	if g.isHeavy(round) {
		due = max(due, min(3*g.takes.Limit(), g.roundTimeout()-lateSlack))
	}
	if round.thrifty && g.Host.Elapsed()-round.sent > due {
		g.thrift.owed += fullRounds
	}
	for seat := 0; !round.thrifty && g.isHeavy(round) && seat < len(g.Cohort.Voters); seat++ {
		lateness := &g.thrift.lateness[seat]
		if *lateness -= *lateness / 4; seat != g.Seat && round.ballots.Good()&(1<<seat) == 0 {
			*lateness += 63
		}
	}
}
