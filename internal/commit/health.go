package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A lost arc casts doubt on the others for doubtFor, and afresh at most once in doubtEvery, so
	// that an overloaded ring gets few probes.
	doubtFor   = 5 * time.Minute
	doubtEvery = 10 * time.Second
	// It ends sooner once doubtEvery has passed with no loss, if so many arcs have answered since.
	reassuringArcs = 16
)

// arcHealth learns which arcs to distrust.
type arcHealth struct {
	host     host.Host
	troubled map[ring.Arc]bool
	// heard is when each arc last gave a result. One that is answering is only slow.
	heard map[ring.Arc]time.Duration
	// working is when each last gave a sign of life that is no result.
	working map[ring.Arc]time.Duration
	// lastHeard is the latest in heard.
	lastHeard time.Duration
	// vote is about the least that an attempt's first vote takes.
	vote time.Duration
	// lostAt is when the present doubt was cast, or 0, and lastLoss when a request last timed out.
	lostAt, lastLoss time.Duration
	// reassured counts the arcs that have answered since lastLoss.
	reassured int
}

func newArcHealth(h host.Host) arcHealth {
	return arcHealth{host: h, troubled: map[ring.Arc]bool{}, heard: map[ring.Arc]time.Duration{}, working: map[ring.Arc]time.Duration{}}
}

func (s *arcHealth) observe(result *wire.Result) {
	delete(s.troubled, result.Arc.Arc)
	if len(s.heard) >= maxNotes {
		clear(s.heard)
		clear(s.working)
	}
	if s.heard[result.Arc.Arc] < s.lastLoss {
		s.reassured++
	}
	s.lastHeard = s.host.Elapsed()
	s.heard[result.Arc.Arc] = s.lastHeard
}

// atWork reports whether the client is being answered, and has lost nothing lately. In a large ring it has still not heard from most arcs,
// and asking would cost each transfer a round trip. So it takes an attempt back instead, if it can. That loss then puts every arc in doubt.
func (s *arcHealth) atWork() bool {
	return s.lastHeard > max(s.host.Elapsed()-doubtEvery, 0) && !s.doubting()
}

// timeVote lets its measure rise only slowly, since most slow votes have waited for a lock.
func (s *arcHealth) timeVote(took time.Duration) { s.vote = min(took, cmp.Or(s.vote+s.vote/8, took)) }

func (s *arcHealth) suspect(silent []courier.Progress) {
	if len(s.troubled) >= maxNotes {
		clear(s.troubled)
	}
	for _, progress := range silent {
		if at, ok := s.heard[progress.Arc]; progress.Located && (!ok || s.host.Elapsed()-at >= slowAfter/2) {
			s.troubled[progress.Arc] = true
		}
	}
}

// noteLoss puts every arc in doubt until it has answered again. A cut takes a third of a large
// ring's arcs, and finding each by an intent would freeze a key every time.
func (s *arcHealth) noteLoss() {
	s.lastLoss, s.reassured = s.host.Elapsed(), 0
	if s.lostAt == 0 || s.lastLoss-s.lostAt >= doubtEvery {
		s.lostAt = s.lastLoss
	}
}

func (s *arcHealth) doubting() bool {
	since := s.host.Elapsed() - s.lastLoss
	return s.lostAt > 0 && since < doubtFor && (since < doubtEvery || s.reassured < reassuringArcs)
}

// suspects are a transaction's positions in arcs that are troubled or in doubt, or none if it lies
// in one arc.
func (s *arcHealth) suspects(p post, positions []ring.Position) []ring.Position {
	doubting := s.doubting()
	if len(positions) < 2 || len(s.troubled) == 0 && !doubting {
		return nil
	}
	return positionsIn(p, positions, doubting, func(arc ring.Arc) bool { return s.troubled[arc] || doubting && s.heard[arc] < s.lostAt })
}

// unheardSince are those in arcs that have not answered after some time.
func (s *arcHealth) unheardSince(p post, positions []ring.Position, since time.Duration) []ring.Position {
	return positionsIn(p, positions, len(positions) > 1, func(arc ring.Arc) bool { return s.heard[arc] <= since })
}

// positionsIn are a transaction's positions in some arcs, and perhaps in unknown ones, or none if it lies in one arc.
func positionsIn(p post, positions []ring.Position, unknown bool, picks func(ring.Arc) bool) (picked []ring.Position) {
	for _, at := range positions {
		switch cohort := p.cohortAt(at); {
		case cohort == nil:
			if unknown {
				picked = append(picked, at)
			}
		case cohort.Arc.Contains(positions[0]) && cohort.Arc.Contains(positions[len(positions)-1]):
			return nil
		case picks(cohort.Arc.Arc):
			picked = append(picked, at)
		}
	}
	return picked
}

// LeastAlive is the one of some silent arcs that is furthest from a super-majority.
func LeastAlive(silent []courier.Progress) courier.Progress {
	return slices.MinFunc(silent, func(a, b courier.Progress) int { return (a.Answered - a.Need) - (b.Answered - b.Need) })
}
