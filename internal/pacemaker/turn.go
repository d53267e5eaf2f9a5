package pacemaker

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/roster"
)

// A coordinator can harm its arc and still certify a block within every timeout: by crawling, or by
// showing a commit only to its clients, which stops reads of those keys. So voters also time how long
// the entries that they sign take to be committed.

// briskSlack and three round trips is a brisk turn, with one round trip to spare.
const briskSlack = 150 * time.Millisecond

// turn is the oldest block with entries that this voter has signed in this term, and not seen committed.
type turn struct {
	height uint64
	since  time.Duration
	// bytes is the size of the blocks that it has signed since, that one included.
	bytes int
}

// Voted follows each ballot.
func (p *Pacemaker) Voted(b *blocklog.Block) {
	if p.turn.height == 0 && len(b.Entries) > 0 && b.Prior != nil && b.Round.Term == p.term && !p.Leads() {
		p.turn = turn{height: b.Height, since: p.Host.Elapsed()}
		p.alarm.Within(censorFactor * p.Timeout())
	}
	p.turn.bytes += b.Size
}

// Committed scores the turn that a block ends. The allowance uses the round trip to other voters,
// since a coordinator can make its own look as long as it likes.
func (p *Pacemaker) Committed(height uint64) {
	if p.turn.height == 0 || height < p.turn.height {
		return
	}
	took := p.Host.Elapsed() - p.turn.since
	slow := took > briskSlack+p.LoopLag()+3*p.QuorumRTT()+roster.SendTime(p.turn.bytes)
	p.turn = turn{}
	p.Machine.Reputation.scoreTurn(p.Coordinator(), slow, p.Host.Elapsed())
	if slow {
		p.alarm.Within(0)
	}
}

// turnDeadline is when the turn's block must be committed. A block that is on its way puts that off.
func (p *Pacemaker) turnDeadline() time.Duration {
	if p.turn.height == 0 || p.Blocks.ExpectsBlock() {
		return never
	}
	return p.turn.since + censorFactor*p.Timeout() + p.BroadcastTime(p.turn.bytes)
}
