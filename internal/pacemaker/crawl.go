package pacemaker

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator can harm its arc and still certify a block within every timeout. So voters also
// time how soon it follows up the blocks that they sign.

const (
	// A coordinator crawls if it takes more than crawlSlack and two round trips to follow a block
	// with the next. A slow turn scores two and a brisk one takes one off.
	crawlSlack = 150 * time.Millisecond
	crawlScore = 12
	crawlLife  = 10 * time.Second
)

// pace is how briskly the coordinator has been following one block with the next.
type pace struct {
	// round and size are those of a block with entries that this peer voted for at sent.
	round wire.Round
	size  int
	sent  time.Duration

	// closing is an empty block that this peer voted for at closed, and that commits entries.
	closing wire.Round
	closed  time.Duration

	score int
	slow  time.Duration
}

// Voted starts the clock. A block with entries must be followed at once, to commit it.
func (p *Pacemaker) Voted(b *blocklog.Block) {
	if len(b.Entries) > 0 && !p.Leads() {
		p.pace.round, p.pace.size, p.pace.sent = b.Round, b.Size, p.Host.Elapsed()
	}
	if !p.Leads() && len(b.Entries) == 0 && b.Prior != nil && len(b.Prior.Entries) > 0 {
		p.pace.closing, p.pace.closed = b.Round, p.Host.Elapsed()
		p.alarm.Within(CensorFactor * p.Timeout())
	}
}

// withheld reports whether the coordinator is sitting on the certificate that commits its last
// entries. It may have shown that to their clients, and no voter can sign a read of those keys.
func (p *Pacemaker) withheld() bool {
	c := &p.pace
	if c.closing.Term != p.term || !c.closing.After(p.Voter.HighRound()) || p.Blocks.ExpectsBlock() {
		return false
	}
	wait := c.closed + CensorFactor*p.Timeout() - p.Host.Elapsed()
	if wait > 0 {
		p.alarm.Within(wait)
	}
	return wait <= 0
}

// Followed stops it. The allowance uses the round trip to other voters, since a coordinator can
// make its own look as long as it likes.
func (p *Pacemaker) Followed(next *wire.Block) {
	c, now := &p.pace, p.Host.Elapsed()
	if c.size == 0 || next.Round != c.round.Next() {
		return
	}
	took := now - c.sent
	if took > crawlSlack && took > crawlSlack+p.LoopLag()+2*p.QuorumRTT()+roster.SendTime(c.size+next.Msgsize()) {
		c.score, c.slow = min(c.score+2, 2*crawlScore), now
		p.CheckLag()
	} else {
		c.score = max(c.score-1, 0)
	}
	if c.size = 0; c.score >= crawlScore {
		p.alarm.Within(0)
	}
}

func (p *Pacemaker) crawling() bool {
	return p.pace.score >= crawlScore && p.Host.Elapsed()-p.pace.slow < crawlLife && !p.blamesTooMany()
}
