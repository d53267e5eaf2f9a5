package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
)

// A handshake costs as much as a dozen messages, and some events make every peer want dozens at
// once: a whole ring's restart, a cut, and its healing. The links that an arc needs are not held
// back. The others only give hints, and can wait their turn.

const (
	// Peers that start from their disks have every link to make, and dial at maxDialRate at first.
	maxDialRate   = 16
	startingLasts = 15 * time.Second

	// The rest hold while many neighbours are going or coming back, or wideLossPercent are away.
	wideLossPercent = 10
	scarceNewsEvery = 3 * time.Second
	// busyRound is how late a round starts on a machine that has no time to spare.
	busyRound = 5 * time.Millisecond
)

// ration is the dials that a peer may make.
type ration struct {
	startingUntil time.Duration
	// perSecond is the rate while dials are rationed.
	perSecond int
	dials     host.Bucket
	// answered is whether a peer that had no link has spoken in this round.
	answered bool
	// slowAnswers counts its pings that took far longer than usual, less those that did not.
	slowAnswers int
}

// renew raises the rate while calls are being answered and this peer and its network keep up.
// Dials into a cut stay few, since all that are open would end together when it healed.
func (r *ration) renew(late time.Duration) {
	if r.answered && late < busyRound && r.slowAnswers <= 0 {
		r.perSecond = min(r.perSecond+4, maxDialRate)
	} else {
		r.perSecond = max(r.perSecond/2, 1)
	}
	r.answered, r.slowAnswers = false, 0
}

func (r *ration) noteAnswer(took, usual float32) {
	if usual > 0 && took > usual*3/2 {
		r.slowAnswers++
	} else {
		r.slowAnswers--
	}
}

func (r *ration) take(now time.Duration, perSecond int) bool {
	gap := time.Second / time.Duration(perSecond)
	return r.dials.Take(now, gap, max(gap, roundEvery))
}

func (u *upkeep) rationed() bool {
	return u.now() < u.unrestUntil || u.table.self.lostPercent >= wideLossPercent
}

// mayCall reports whether a peer can be sent something now, and counts the dial if it needs one.
func (u *upkeep) mayCall(e *entry) bool {
	switch r := u.ration; {
	case e.linked || !e.dialable() || e.check != nil:
		return true
	case u.now() < r.startingUntil:
		return r.take(u.now(), maxDialRate)
	case e.has(coordinated) || e.has(member) && e.state != down || !u.rationed():
		return true
	default:
		return r.take(u.now(), r.perSecond)
	}
}
