package commit

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// hotFor is how long a contended position goes last. While it does it shows no contention, so
	// this is also how often that must be learned again.
	hotFor = 30 * time.Second
	// hotRuns is how many of the driver's own runs at once make a position hot.
	hotRuns = 4
	// A position that has been read hotReads times, with counts halved every readsHalveEvery, is
	// hot too: each intent there would hold up reads. But asking it last makes the other intents hold
	// up about readsRatio times as many each, so it must be read that much more than their keys are.
	hotReads        = 16
	readsRatio      = 4
	readsHalveEvery = 20 * time.Second
	// A lost arc casts doubt on the others for doubtFor, and afresh at most once in doubtEvery, so
	// that an overloaded ring gets few probes.
	doubtFor   = 5 * time.Minute
	doubtEvery = 10 * time.Second
	// It ends sooner once doubtEvery has passed with no loss, if so many arcs have answered since.
	reassuringArcs = 16
	// maxNotes bounds each of the schedule's tables, which only guide it.
	maxNotes = 4096
)

// schedule learns which arc of a transaction to ask last, and which to distrust.
type schedule struct {
	host     host.Host
	hot      map[ring.Position]heat
	running  map[ring.Position]int
	troubled map[ring.Arc]bool
	// heard is when each arc last gave a result. One that is answering is only slow.
	heard map[ring.Arc]time.Duration
	// lostAt is when the present doubt was cast, or 0, and lastLoss when a request last timed out.
	lostAt, lastLoss time.Duration
	// reassured counts the arcs that have answered since lastLoss.
	reassured int
	// reads counts those of positions that transactions have spanned.
	reads  map[ring.Position]int
	halved time.Duration
}

type heat struct {
	until   time.Duration
	reports int
}

func newSchedule(h host.Host) schedule {
	return schedule{
		host: h, hot: map[ring.Position]heat{}, running: map[ring.Position]int{}, troubled: map[ring.Arc]bool{},
		reads: map[ring.Position]int{}, heard: map[ring.Arc]time.Duration{},
	}
}

func (s *schedule) enter(positions []ring.Position) {
	if len(positions) < 2 {
		return
	}
	s.count(positions, +1)
	s.fade()
	for _, p := range positions {
		s.reads[p] = max(s.reads[p], 1)
	}
}

// fade halves the counts of reads as time passes, and to make room.
func (s *schedule) fade() {
	now := s.host.Elapsed()
	halvings := int((now - s.halved) / readsHalveEvery)
	if halvings == 0 && len(s.reads) < maxNotes {
		return
	}
	s.halved = now
	for p, count := range s.reads {
		if s.reads[p] = min(count, maxNotes) >> max(halvings, 1); s.reads[p] == 0 {
			delete(s.reads, p)
		}
	}
}

func (s *schedule) read(p ring.Position) {
	if count := s.reads[p]; count > 0 {
		s.reads[p] = count + 1
	}
}

func (s *schedule) leave(positions []ring.Position) { s.count(positions, -1) }

func (s *schedule) count(positions []ring.Position, change int) {
	if len(positions) < 2 {
		return
	}
	for _, p := range positions {
		if s.running[p] += change; s.running[p] == 0 {
			delete(s.running, p)
		}
	}
}

// rate is about how often this driver uses a position in a second. A count settles at one and a
// half periods' reads, and a run lasts some half a second.
func (s *schedule) rate(p ring.Position) int {
	return s.reads[p]/int(readsHalveEvery*3/2/time.Second) + 2*s.running[p]
}

func (s *schedule) heatAt(p ring.Position) int {
	if heat := s.hot[p]; heat.until > s.host.Elapsed() {
		return heat.reports
	}
	return 0
}

func (s *schedule) observe(result *wire.Result) {
	delete(s.troubled, result.Arc.Arc)
	if len(s.heard) >= maxNotes {
		clear(s.heard)
	}
	if s.heard[result.Arc.Arc] < s.lastLoss {
		s.reassured++
	}
	s.heard[result.Arc.Arc] = s.host.Elapsed()
	if result.Hot == nil {
		return
	}
	if len(s.hot) >= maxNotes {
		clear(s.hot)
	}
	s.hot[*result.Hot] = heat{until: s.host.Elapsed() + hotFor, reports: s.heatAt(*result.Hot) + 1}
}

// last is the position whose arc should apply the transaction at once and so never lock its keys,
// or nil to ask all arcs together. A list counts even when quiet, since its appends would queue.
func (s *schedule) last(t *wire.Txn, positions []ring.Position) *ring.Position {
	if len(positions) < 2 {
		return nil
	}
	var lists []ring.Position
	for i := range t.Ops {
		if t.Ops[i].Kind == wire.OpAppend {
			lists = append(lists, t.Ops[i].Name.Position(t.App))
		}
	}
	var last *ring.Position
	highest, allReads := 0, 0
	for _, p := range positions {
		allReads += s.reads[p]
	}
	for i, p := range positions {
		score := s.heatAt(p) + max(0, s.running[p]-hotRuns+1) + max(0, s.reads[p]-max(hotReads, readsRatio*(allReads-s.reads[p])))
		if slices.Contains(lists, p) {
			// Adds can share a hot key and appends cannot, so a busy list outranks any other key.
			score = 1 + min(score+s.running[p]-1, maxNotes)*maxNotes
		} else {
			score = min(score, maxNotes)
		}
		if score > highest {
			last, highest = &positions[i], score
		}
	}
	return last
}

func (s *schedule) suspect(silent []courier.Progress) {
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
func (s *schedule) noteLoss() {
	s.lastLoss, s.reassured = s.host.Elapsed(), 0
	if s.lostAt == 0 || s.lastLoss-s.lostAt >= doubtEvery {
		s.lostAt = s.lastLoss
	}
}

func (s *schedule) doubting() bool {
	since := s.host.Elapsed() - s.lastLoss
	return s.lostAt > 0 && since < doubtFor && (since < doubtEvery || s.reassured < reassuringArcs)
}

// suspects are a transaction's positions in arcs that are troubled or in doubt, or none if it lies
// in one arc.
func (s *schedule) suspects(p post, positions []ring.Position) (suspects []ring.Position) {
	doubting := s.doubting()
	if len(positions) < 2 || len(s.troubled) == 0 && !doubting {
		return nil
	}
	for _, at := range positions {
		switch cohort := p.cohortAt(at); {
		case cohort == nil:
			if doubting {
				suspects = append(suspects, at)
			}
		case cohort.Arc.Contains(positions[0]) && cohort.Arc.Contains(positions[len(positions)-1]):
			return nil
		case s.troubled[cohort.Arc.Arc] || doubting && s.heard[cohort.Arc.Arc] < s.lostAt:
			suspects = append(suspects, at)
		}
	}
	return suspects
}
