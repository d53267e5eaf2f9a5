package consensus

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// One large entry can take many seconds to leave a home uplink, and everything else from the
// coordinator queues behind it. Voters that took that for silence would depose one coordinator
// after another. So it gives notice, and they wait, within a budget that bounds what a liar gains.

const (
	noticeBytes = 128 << 10
	maxLeeway   = 25 * time.Second
	// leewayRefill is how many seconds earn back one of leeway.
	leewayRefill = 3
)

type leeway struct {
	coordinator wire.Key
	round       wire.Round
	until       time.Duration
	// spent is how much of the budget was used as of spentAt.
	spent, spentAt time.Duration
}

func (r *Replica) giveNotice(round wire.Round, size int) {
	if size >= noticeBytes {
		r.sendToVoters(&wire.Notice{Cohort: r.cohort.ID, Round: round, Bytes: uint32(size)}, 0)
	}
}

func (r *Replica) onNotice(from wire.Key, notice *wire.Notice) {
	l, now := &r.leeway, r.Host.Elapsed()
	if from != r.Coordinator() || notice.Round.Term != r.term || !notice.Round.After(l.round) {
		return
	}
	if l.coordinator != from {
		*l = leeway{coordinator: from}
	}
	r.endLeeway()
	l.spent, l.spentAt = max(l.spent-(now-l.spentAt)/leewayRefill, 0), now
	granted := min(r.patience()+r.broadcastTime(min(int(notice.Bytes), maxBlockBytes)), maxLeeway-l.spent)
	l.round, l.until, l.spent = notice.Round, now+granted, l.spent+granted
}

// endLeeway gives back what was granted and not needed.
func (r *Replica) endLeeway() {
	l := &r.leeway
	l.spent, l.until = l.spent-max(l.until-r.Host.Elapsed(), 0), 0
}

// leewayLeft is how much longer an announced block may take to be committed.
func (r *Replica) leewayLeft() time.Duration {
	l := &r.leeway
	if l.round.Term != r.term || !l.round.After(r.root.Round) {
		r.endLeeway()
	}
	return l.until - r.Host.Elapsed()
}

// LinkDown says that a peer's connection closed, and so that nothing more is on its way from it.
func (r *Replica) LinkDown(peer wire.Key) {
	if peer == r.leeway.coordinator {
		r.endLeeway()
	}
}

// abandoned reports whether a large entry is past its deadline, and not worth another sending.
func (r *Replica) abandoned(s *submission) bool {
	return hasLarge(&s.entry) && r.pastDeadline(&s.entry, 0)
}

func (r *Replica) pastDeadline(entry *wire.Entry, after time.Duration) bool {
	return entry.Step == wire.StepVote && entry.Signed.Txns[0].Deadline < wire.TimeOf(r.Host.Now()).Add(after)
}
