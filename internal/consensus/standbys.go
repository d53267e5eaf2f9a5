package consensus

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Standbys take committed blocks in batches, so that they check one certificate for many.
const (
	feedDelay = 2 * time.Second
	feedBytes = 1 << 20
)

type standbyFeed struct {
	blocks []wire.Block
	bytes  int
	alarm  *host.Alarm
	// ahead is the blocks that were sent before they were committed.
	ahead []*block
}

func (f *standbyFeed) add(b *block) {
	if !slices.Contains(f.ahead, b) {
		f.blocks, f.bytes = append(f.blocks, *b.Block), f.bytes+b.size
	}
}

func (r *Replica) queueForStandbys(b *block) {
	if r.lead == nil || len(r.cohort.Standbys) == 0 {
		return
	}
	feed := &r.lead.standbys
	feed.add(b)
	if feed.bytes > feedBytes {
		feed.alarm.Within(0)
	} else {
		feed.alarm.Within(feedDelay)
	}
}

func (r *Replica) feedStandbys() {
	feed := &r.lead.standbys
	chain := &wire.Chain{Cohort: r.cohort.ID, Commit: r.commit, High: r.safety.High()}
	if tip := r.certified(chain.High); tip != nil {
		ahead := r.uncommitted(tip)
		for _, b := range ahead {
			feed.add(b)
		}
		feed.ahead = ahead
	}
	chain.Blocks = feed.blocks
	if feed.bytes > maxChainBytes {
		chain.Blocks = nil // the certificates alone make the standbys fetch
	}
	feed.blocks, feed.bytes = nil, 0
	for _, standby := range r.cohort.Standbys {
		r.sendEntries(standby.ID, chain)
	}
}
