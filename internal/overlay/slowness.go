package overlay

import (
	"slices"
	"time"
)

// Whatever a peer does about silence is work for others, and so makes a slow ring slower. Every such wait therefore grows with
// one figure: how late answers have been coming. A dead peer gives none, so a storm or a cut leaves it at 0.
// See journal/slow-is-not-dead.md.

const (
	// The ring is as slow as slowPeers of the last timedPeers that answered, which a few liars or phones are not.
	timedPeers = 16
	slowPeers  = 5
	// An answer counts for answerCounts, and only by what it takes beyond promptAnswer.
	answerCounts = maxPatience
	promptAnswer = minPatience / 3
)

// slowness is the latest answers to this peer's own pings, one for each peer, oldest first.
type slowness struct {
	answers []lateAnswer
	// own is how late this peer's rounds have been. It fades by a quarter in each.
	own time.Duration
}

type lateAnswer struct {
	from     *entry
	at, late time.Duration
}

func (s *slowness) noteAnswer(from *entry, took, now time.Duration) {
	s.answers = slices.DeleteFunc(s.answers, func(a lateAnswer) bool { return a.from == from })
	if len(s.answers) == timedPeers {
		s.answers = slices.Delete(s.answers, 0, 1)
	}
	s.answers = append(s.answers, lateAnswer{from, now, took - promptAnswer})
}

func (s *slowness) noteRound(late time.Duration) {
	s.own = max(min(late-lateRound, minPatience), s.own*3/4)
}

func (s *slowness) at(now time.Duration) time.Duration {
	late := make([]time.Duration, 0, timedPeers)
	for _, a := range s.answers {
		if a.late > s.own && now-a.at < answerCounts {
			late = append(late, a.late)
		}
	}
	if len(late) < slowPeers {
		return s.own
	}
	slices.Sort(late)
	return min(late[len(late)-slowPeers], maxPatience/2)
}
