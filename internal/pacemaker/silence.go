package pacemaker

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator that has lost power says nothing at all, while one that is busy is only slow. So a voter
// that stops hearing from it asks for a heartbeat, and complains as soon as that fails to come, with no
// wait for a client to notice. Any message will do as the answer.

const (
	// leastQuiet is the shortest silence that is worth a question, and the least time that its answer gets.
	leastQuiet = 150 * time.Millisecond
	// quietGaps is how many usual gaps make a silence. Fewer would have idle spells cost many questions.
	quietGaps = 5
	// slowLife is how long a slow answer lengthens the wait for others.
	slowLife = 20 * time.Second
)

type silence struct {
	alarm *host.Alarm
	// heard is when the coordinator last spoke, and gap the mean time between its messages.
	heard, gap time.Duration
	// given is when it was first given work after that, and asked when the open question was put. Either may be 0.
	given, asked time.Duration
	// slowest is the longest that an answer has lately taken, which was at slowestAt.
	slowest, slowestAt time.Duration
	// lossy is set once an answer has come late. Later ones get a third round trip, to send a lost packet again.
	lossy bool
	// longUntil is how long a message that was announced may be on its way, behind which an answer would wait.
	longUntil time.Duration
	// spreadUntil is how long the pieces of a parcel may be in its way.
	spreadUntil time.Duration
	// unanswered is the verdict, until the coordinator speaks again.
	unanswered bool
	// deposed was the coordinator until it left open the question that was put at deposedAt.
	deposed   wire.Key
	deposedAt time.Duration
}

// Heard follows every message from another holder.
func (p *Pacemaker) Heard(from wire.Key) {
	s, now := &p.silence, p.Host.Elapsed()
	if from == s.deposed {
		s.noteAnswer(now-s.deposedAt, now, p.Timeout())
		s.deposed = wire.Key{}
	}
	if from != p.Coordinator() || from == p.Self || p.Seat < 0 {
		return
	}
	if took := now - s.asked; s.asked != 0 {
		s.noteAnswer(took, now, p.Timeout())
		s.lossy = s.lossy || took > p.answerTime()
	}
	s.gap += (min(now-s.heard, LeastTimeout) - s.gap) / 16
	s.restart(now)
	if s.quiet() < LeastTimeout {
		s.alarm.Within(s.quiet())
	}
}

// noteAnswer lengthens the wait for the next after one that was slow. So only a verdict that was wrong delays another.
func (s *silence) noteAnswer(took, now, most time.Duration) {
	if took > s.slowestLately(now) && took < slowLife {
		s.slowest, s.slowestAt = min(took, most), now
	}
}

// answerTime is how long a heartbeat may take from a coordinator that is not busy.
func (p *Pacemaker) answerTime() time.Duration {
	rtt := p.Peers.RTT(p.Coordinator())
	if p.silence.lossy {
		return max(leastQuiet, 3*rtt)
	}
	return max(leastQuiet, 2*rtt)
}

// silenceAllowed doubles with each recent term that ended in complaints, so that pauses cannot pass the role round and round.
func (p *Pacemaker) silenceAllowed(now time.Duration) time.Duration {
	return max(p.answerTime()+p.queueing(), 2*p.silence.slowestLately(now))<<p.backoffAt(now) + p.LoopLag()
}

// queueing is what large blocks may add to that, by filling the modems of all who carry them.
// If this voter's own line queues for longer, its question waits there, and the coordinator's may be no better.
func (p *Pacemaker) queueing() time.Duration {
	own := min(3*p.Machine.Uplink.Queue()-p.answerTime(), 2*p.Timeout())
	if len(p.turns) == 0 {
		return max(own, 0)
	}
	return max(own, min(2*roster.SendTime(p.turns[0].bytes), p.answerTime()))
}

func (s *silence) restart(now time.Duration) {
	s.heard, s.given, s.asked, s.longUntil, s.unanswered = now, 0, 0, 0, false
}

// askAt is when the silence becomes worth a question.
func (s *silence) askAt() time.Duration {
	at := s.heard + s.quiet()
	if s.given != 0 {
		at = min(at, s.given+leastQuiet)
	}
	return max(at, s.longUntil)
}

func (s *silence) quiet() time.Duration { return max(leastQuiet, quietGaps*s.gap) }

func (s *silence) slowestLately(now time.Duration) time.Duration {
	return time.Duration(float64(s.slowest) * max(1-float64(now-s.slowestAt)/float64(slowLife), 0))
}

// Expect says that the coordinator has been given work, and so should soon be heard from.
func (p *Pacemaker) Expect() {
	p.alarm.Within(p.Timeout() / 2)
	if s := &p.silence; !p.Leads() {
		s.given = cmp.Or(s.given, p.Host.Elapsed())
		s.alarm.Within(leastQuiet)
	}
}

// OnHeartbeat answers a voter, or notes that a long message follows.
func (p *Pacemaker) OnHeartbeat(from wire.Key, beat *wire.Heartbeat) {
	if beat.Ask && p.Leads() {
		p.Send(from, &wire.Heartbeat{Cohort: p.Cohort.ID})
	} else if beat.Long > 0 && from == p.Coordinator() {
		p.silence.longUntil = p.Host.Elapsed() + p.BroadcastTime(int(min(beat.Long, wire.MaxMessageBytes)))
	}
}

// Spreading follows a peer's offer of a parcel.
func (p *Pacemaker) Spreading(from wire.Key, bytes int) {
	if s := &p.silence; from == p.Coordinator() {
		s.spreadUntil = max(s.spreadUntil, p.Host.Elapsed()+spreadFactor*roster.SendTime(min(bytes, wire.MaxMessageBytes)))
	}
}

func (p *Pacemaker) checkSilence() {
	s, now, coordinator := &p.silence, p.Host.Elapsed(), p.Coordinator()
	p.noteLag(s.alarm.Late())
	if now < s.spreadUntil || s.unanswered || coordinator == p.Self {
		return
	}
	if s.asked == 0 && now < s.askAt() {
		s.alarm.Within(s.askAt() - now)
		return
	}
	if s.asked == 0 {
		s.asked = now
		p.Send(coordinator, &wire.Heartbeat{Cohort: p.Cohort.ID, Ask: true})
	}
	// A new coordinator has links to open and a backlog to send.
	if wait := max(s.asked+p.silenceAllowed(now), p.began+2*p.Timeout()) - now; wait > 0 {
		s.alarm.Within(wait)
		return
	}
	s.unanswered = p.Voter.HighRound().Term == p.term
	p.alarm.Within(0)
}
