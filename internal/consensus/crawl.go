package consensus

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator can harm its arc and still certify a block within every patience. So voters also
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

// noteBallot starts the clock. A block with entries must be followed at once, to commit it.
func (r *Replica) noteBallot(b *block) {
	if len(b.Entries) > 0 && r.lead == nil {
		r.pace.round, r.pace.size, r.pace.sent = b.Round, b.size, r.Host.Elapsed()
	}
	if r.lead == nil && len(b.Entries) == 0 && b.parent != nil && len(b.parent.Entries) > 0 {
		r.pace.closing, r.pace.closed = b.Round, r.Host.Elapsed()
		r.terms.alarm.Within(censorFactor * r.patience())
	}
}

// withheld reports whether the coordinator is sitting on the certificate that commits its last
// entries. It may have shown that to their clients, and no voter can sign a read of those keys.
func (r *Replica) withheld() bool {
	p := &r.pace
	if p.closing.Term != r.term || !p.closing.After(safety.RoundOf(r.safety.High())) || r.expectsBlock() {
		return false
	}
	wait := p.closed + censorFactor*r.patience() - r.Host.Elapsed()
	if wait > 0 {
		r.terms.alarm.Within(wait)
	}
	return wait <= 0
}

// noteTurn stops it. The allowance uses the round trip to other voters, since a coordinator can
// make its own look as long as it likes.
func (r *Replica) noteTurn(next *wire.Block) {
	p, now := &r.pace, r.Host.Elapsed()
	if p.size == 0 || next.Round != p.round.Next() {
		return
	}
	took := now - p.sent
	if took > crawlSlack && took > crawlSlack+r.excuse()+2*r.quorumRTT()+sendTime(p.size+next.Msgsize()) {
		p.score, p.slow = min(p.score+2, 2*crawlScore), now
		r.checkStrain()
	} else {
		p.score = max(p.score-1, 0)
	}
	if p.size = 0; p.score >= crawlScore {
		r.terms.alarm.Within(0)
	}
}

func (r *Replica) crawling() bool {
	return r.pace.score >= crawlScore && r.Host.Elapsed()-r.pace.slow < crawlLife && !r.blamesTooMany()
}
