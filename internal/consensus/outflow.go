package consensus

import (
	"cmp"
	"time"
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
func (s *reads) full(more int) bool {
	more -= s.window.spare
	for _, round := range s.rounds {
		more += round.large
	}
	return more >= s.window.size()
}

// paceAnswers follows each round that has been proved or given up, while it still counts as open.
func (r *Replica) paceAnswers(s *reads, round *readRound) {
	s.window.spare = int(r.excuse().Seconds() * slowestLink)
	switch w := &s.window; {
	case round.large == 0:
	case r.Host.Elapsed()-round.sent > r.quorumRTT()+maxQueueing+r.excuse():
		w.bytes, w.shrunk = max(w.size()-round.large/4, largeBytes), true
		r.checkStrain()
	case s.full(0) && w.shrunk:
		w.bytes = min(w.size()+round.large/4, maxWindow)
	case s.full(0):
		w.bytes = min(w.size()+round.large, maxWindow)
	}
}
