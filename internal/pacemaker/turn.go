package pacemaker

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/roster"
)

// A coordinator can harm its arc and still certify a block within every timeout: by crawling, or by
// showing a commit only to its clients, which stops reads of those keys. So voters also time how long
// the entries that they sign take to be committed.

const (
	// briskSlack and three round trips is a brisk turn, with one round trip to spare.
	briskSlack = 150 * time.Millisecond
	// telltaleBytes is the least broadcast whose slowness is worth a measure of this voter's own uplink.
	telltaleBytes = 32 << 10
)

// turn is a block with entries that this voter has signed in this term, and not seen committed.
type turn struct {
	height uint64
	since  time.Duration
	// bytes is the size of that block, and of those that it has signed since.
	bytes int
	// overlaps is set if a scored turn was still open, so that one hitch does not count for every block in flight.
	overlaps bool
}

// Voted follows each ballot.
func (p *Pacemaker) Voted(b *blocklog.Block) {
	p.weighBlock(b.Size)
	if len(b.Entries) > 0 && b.Prior != nil && b.Round.Term == p.term && !p.Leads() {
		overlaps := slices.ContainsFunc(p.turns, func(open turn) bool { return !open.overlaps })
		p.turns = append(p.turns, turn{height: b.Height, since: p.Host.Elapsed(), overlaps: overlaps})
		p.alarm.Within(censorFactor * p.Timeout())
	}
	for i := range p.turns {
		p.turns[i].bytes += b.Size
	}
}

// Committed scores the turn that a block ends. The allowance uses the round trip to other voters,
// since a coordinator can make its own look as long as it likes.
func (p *Pacemaker) Committed(height uint64) {
	if len(p.turns) == 0 || height < p.turns[0].height {
		return
	}
	ended, now := p.turns[0], p.Host.Elapsed()
	p.turns = p.turns[1:]
	if ended.overlaps {
		return
	}
	// A full uplink is no crawl. Blocks are sized to leave it within a timeout, and a turn has two.
	sending := max(roster.SendTime(ended.bytes), min(p.BroadcastTime(ended.bytes), p.AtOwnPace(2*p.timeoutAt(p.QuorumRTT()))))
	late := now - ended.since - briskSlack - p.LoopLag() - 3*p.QuorumRTT()
	excess := late - sending
	slow := p.outpaces(late, ended.bytes*len(p.Cohort.Voters)) || excess > 0
	if excess > 0 && excess < roster.MaxSlowness*sending && ended.bytes*len(p.Cohort.Voters) >= telltaleBytes {
		p.Machine.Uplink.measure(p.Roster) // a slow uplink could explain it, and this voter's may be no better
	}
	p.Machine.Reputation.scoreTurn(p.Coordinator(), slow, now)
	if slow {
		p.loopLag.watchUntil = now + lagFall
		p.alarm.Within(0)
	}
}

// lagging is a run of turns that waited for their blocks to be sent.
type lagging struct{ since, last time.Duration }

// outpaces reports whether this voter's uplink would have had room for a late turn's bytes, in an arc that has been
// late for so long that an honest coordinator would have looked for an heir. One that boasted to get the role does not.
func (p *Pacemaker) outpaces(late time.Duration, bytes int) bool {
	l, u, now := &p.lagging, p.Machine.Uplink, p.Host.Elapsed()
	if late <= 0 || bytes < telltaleBytes {
		return false
	}
	if now-l.last > censorFactor*p.Timeout() {
		l.since = now
	}
	l.last = now
	return now-max(l.since, p.began) > askGap+answerWait && u.measure(p.Roster) &&
		late.Seconds()*u.useful(u.rate, p.Roster) > headroom*float64(bytes)
}

// turnDeadline is when the oldest turn's block must be committed. A block that is on its way puts that off.
func (p *Pacemaker) turnDeadline() time.Duration {
	if len(p.turns) == 0 || p.Blocks.ExpectsBlock() {
		return never
	}
	return p.turns[0].since + censorFactor*p.Timeout() + p.BroadcastTime(p.turns[0].bytes)
}
