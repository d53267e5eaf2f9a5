package overlay

import "time"

// A handshake costs as much as a dozen messages, and some events make every peer want dozens at
// once: a whole ring's restart, a cut, and its healing. The links that an arc needs are not held
// back. The others only give hints, and can wait their turn.

const (
	// Peers that start from their disks have every link to make.
	startingDials = 8
	startingLasts = 15 * time.Second

	// The rest hold while many neighbours are going or coming back, or wideLossPercent are away.
	wideLossPercent  = 10
	scarceNewsEvery  = 3 * time.Second
	greetingsPerDial = 3
	// busyRound is how late a round starts on a machine that has no time to spare.
	busyRound = 5 * time.Millisecond
)

// ration is the dials that a round may make.
type ration struct {
	startingUntil time.Duration
	share, used   int
	// answered is whether a peer that had no link has spoken in this round.
	answered bool
}

// renew raises the share while calls are being answered and this peer keeps up. Dials into a cut
// stay few, since all that are open would end together when it healed.
func (r *ration) renew(late time.Duration) {
	if r.answered && late < busyRound {
		r.share = min(r.share+1, startingDials)
	} else {
		r.share = max(r.share/2, 1)
	}
	r.used, r.answered = 0, false
}

func (r *ration) take(limit int) bool {
	r.used++
	return r.used <= limit
}

func (o *Overlay) rationed() bool {
	return o.now() < o.upkeep.unrestUntil || o.self.lostPercent >= wideLossPercent
}

// mayCall reports whether a peer can be sent something now, and counts the dial if it needs one.
func (o *Overlay) mayCall(e *entry) bool {
	switch r := &o.ration; {
	case e.linked || !e.dialable() || e.check != nil:
		return true
	case o.now() < r.startingUntil:
		return r.take(startingDials)
	case e.has(coordinated) || e.has(member) && e.state != down || !o.rationed():
		return true
	default:
		return r.take(r.share)
	}
}
