package reads

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/roster"
)

// Answers share an uplink with proposals and votes. A burst of large ones would hold those up until
// the voters deposed the coordinator, and the burst would follow the role to the next. A read round
// leaves behind the answers already sent, so its time shows how long that queue is, and a window on
// the large answers in open rounds keeps it short. Small answers never wait for the window.

const (
	// maxQueueing is what a round may take beyond a round trip before the window shrinks.
	maxQueueing = 150 * time.Millisecond
	firstWindow = 128 << 10
	maxWindow   = 8 * maxRoundBytes
)

// window doubles each round trip until it first finds the uplink's limit, and moves by quarters after.
type window struct {
	bytes  int
	shrunk bool
	// spare is what the slowest link sends in the time that a busy peer adds to a round.
	spare int
}

func (w *window) size() int { return cmp.Or(w.bytes, firstWindow) }

// full reports whether the open rounds and some more bytes fill the window. One answer always fits.
func (g *rounds) full(more int) bool {
	more -= g.window.spare
	for _, round := range g.open {
		more += round.large
	}
	return more >= g.window.size()
}

// paceAnswers follows each round that has been proved or given up, while it still counts as open.
func (g *rounds) paceAnswers(round *readRound) {
	g.window.spare = int(g.Terms.LoopLag().Seconds() * roster.SlowestLink)
	switch w := &g.window; {
	case round.large == 0:
	case g.Host.Elapsed()-round.sent > g.QuorumRTT()+maxQueueing+g.Terms.LoopLag():
		w.bytes, w.shrunk = max(w.size()-round.large/4, roster.LargeBytes), true
		g.Terms.CheckLag()
	case g.full(0) && w.shrunk:
		w.bytes = min(w.size()+round.large/4, maxWindow)
	case g.full(0):
		w.bytes = min(w.size()+round.large, maxWindow)
	}
}
