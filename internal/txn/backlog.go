package txn

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// The pool is the one place where an arc's writes wait, since only so many are in blocks as it has shown that it carries.
// What a burst or a pause leaves there is gone in a few rounds, and a refusal would only send it to other voters.
// A backlog that stands while blocks go out is an overload, and is kept to about a second.

const (
	standsAfter = 3 * patience
	burstFactor = 3
	// usualLife is the least that a new attempt has until its deadline.
	usualLife wire.Time = 5000
)

func (p *Pool) room() int { return max(p.BacklogBytes, 2*p.BlockBytes) }

// noteBacklog follows each block. The time of a stall does not count.
func (p *Pool) noteBacklog(now time.Duration) {
	gap := min(now-p.filled, patience)
	if p.filled = now; p.bytes < p.room()/2 {
		gap = -gap
	}
	p.standing = min(max(p.standing+gap, 0), 2*standsAfter)
}

// Backlogged reports whether an entry is new work for a lane that is already far behind. Refusing
// it at once keeps the wait of the rest short, and leaves other apps' lanes alone. A probe announces its app's next vote.
func (p *Pool) Backlogged(sender wire.ID, entry *wire.Entry, now time.Duration) bool {
	l, room := p.byOwner[ownerOf(sender, entry)], p.room()
	switch {
	case p.standing < standsAfter:
		room *= burstFactor
	case entry.Step == wire.StepVote && !entry.ShowsVotes(): // the less time it has left, the less it can wait
		left := min(max(entry.Signed.Txns[0].Deadline-p.Clock, 0), usualLife)
		room = int(int64(room) * int64(left) / int64(usualLife))
	}
	switch {
	case l.crowdedBy(entry):
		return true
	case withdraws(entry):
		return false
	case entry.Step == wire.StepProbe && p.exceeds(p.byOwner[owner{signed: true, app: sender}], room, now):
		return true
	}
	return p.exceeds(l, room, now)
}

// exceeds reports whether more than so many bytes would go before a lane's next entry. A burst that has only just come is no backlog.
func (p *Pool) exceeds(l *lane, room int, now time.Duration) bool {
	if l == nil || min(l.bytes*len(p.lanes), p.bytes) <= room {
		return false
	}
	oldest := slices.IndexFunc(l.waiters, func(w *waiter) bool { return !w.tried })
	return oldest >= 0 && now-l.waiters[oldest].since > patience
}

// demote moves the votes that have spent half their life to their apps' late lanes. After an outage there are seconds
// of those, and new ones that queued behind them would be given up in turn, and leave as many intents to finish.
func (p *Pool) demote() {
	for _, l := range slices.Clone(p.lanes) {
		if l.owner != (owner{signed: true, app: l.owner.app}) || l.bytes <= p.BlockBytes || p.BlockBytes == 0 {
			continue
		}
		l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
			stale := !w.tried && w.entry.Signed.Txns[0].Deadline-p.Clock < usualLife/2
			if stale {
				late := p.laneOf(owner{signed: true, late: true, app: l.owner.app})
				late.waiters, late.bytes, l.bytes = append(late.waiters, w), late.bytes+w.cost, l.bytes-w.cost
			}
			return stale
		})
	}
}
