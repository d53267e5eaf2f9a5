package reads

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Only as many reads are in open rounds as the arc has shown that it answers in good time. The rest wait for a
// round, where apps take turns, and an app with seconds of them is refused more.

const (
	leastInRounds = 64
	firstInRounds = 256
	// roundSlack is less than that of blocks, so that a flood of reads yields to writes.
	roundSlack = 80 * time.Millisecond
)

// asking is one client's query, which it may send again.
type asking struct {
	client host.Addr
	nonce  wire.ID
	first  wire.Name
}

func askingOf(client host.Addr, q *wire.Query) asking { return asking{client, q.Nonce, q.Ops[0].Name} }

// waits reports whether a client's query is here already. A young round is not searched, since no client asks again so soon.
func (g *Gatherer) waits(client host.Addr, q *wire.Query, now time.Duration) bool {
	key := askingOf(client, q)
	isSame := func(other *wire.Query) bool { return other != nil && other.Hash() == q.Hash() }
	isIn := func(round *readRound) bool { return now-round.sent > roundSlack && isSame(round.find(key)) }
	return q.Nonce != wire.ID{} && (isSame(g.held.asked[key]) || slices.ContainsFunc(g.open, isIn))
}

// find indexes a round on first use. A search for each new read would make late rounds later.
func (round *readRound) find(key asking) *wire.Query {
	if round.asked == nil {
		round.asked = make(map[asking]*wire.Query, len(round.reads))
		for i := range round.reads {
			read := &round.reads[i]
			round.asked[askingOf(read.client, read.query)] = read.query
		}
	}
	return round.asked[key]
}

// backlogged reports whether an app has its part of the queue. A burst that has only just come is no backlog.
func (g *Gatherer) backlogged(app wire.ID, now time.Duration) bool {
	return len(g.waiting) > 0 && min(g.held.count[app]*len(g.held.count), len(g.waiting)) > g.carries.Backlog() && now-g.waiting[0].since > 2*roundSlack
}

// room is how many reads the next round may have.
func (g *Gatherer) room() int {
	room := g.carries.Size
	for _, round := range g.open {
		room -= len(round.reads)
	}
	return room
}

// takeTurns orders the waiting reads so that each app's first comes before any app's second.
func (g *Gatherer) takeTurns() {
	if len(g.held.count) < 2 {
		return
	}
	turns := map[wire.ID]int{}
	for i := range g.waiting {
		read := &g.waiting[i]
		read.turn = turns[read.query.App]
		turns[read.query.App]++
	}
	slices.SortStableFunc(g.waiting, func(a, b waitingRead) int { return cmp.Compare(a.turn, b.turn) })
}
