package blocksync

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Standbys take committed blocks in batches, so that they check one certificate for many.
const (
	feedDelay = 2 * time.Second
	feedBytes = 1 << 20
)

// Feed is a coordinator's blocks on their way to the standbys.
type Feed struct {
	*roster.Roster
	log    *blocklog.Log
	alarm  *host.Alarm
	blocks []wire.Block
	bytes  int
	// ahead is the blocks that were sent before they were committed.
	ahead []*blocklog.Block
}

// NewFeed makes an empty one.
func NewFeed(members *roster.Roster, log *blocklog.Log) *Feed {
	f := &Feed{Roster: members, log: log}
	f.alarm = host.NewAlarm(f.Host, f.Flush)
	return f
}

// Close drops what has not been sent. Standbys fetch it.
func (f *Feed) Close() { f.alarm.Close() }

func (f *Feed) add(b *blocklog.Block) {
	if !slices.Contains(f.ahead, b) {
		f.blocks, f.bytes = append(f.blocks, *b.Block), f.bytes+b.Size
	}
}

// Committed queues a block.
func (f *Feed) Committed(b *blocklog.Block) {
	if len(f.Cohort.Standbys) == 0 {
		return
	}
	f.add(b)
	if f.bytes > feedBytes {
		f.alarm.Within(0)
	} else {
		f.alarm.Within(feedDelay)
	}
}

// Flush sends what is queued, and the certified blocks after it.
func (f *Feed) Flush() {
	chain := &wire.Chain{Cohort: f.Cohort.ID, Commit: f.log.LastCommit(), High: f.Voter.High()}
	if tip := f.log.Certified(chain.High); tip != nil {
		ahead := f.log.Uncommitted(tip)
		for _, b := range ahead {
			f.add(b)
		}
		f.ahead = ahead
	}
	chain.Blocks = f.blocks
	if f.bytes > blocklog.MaxChainBytes {
		chain.Blocks = nil // the certificates alone make the standbys fetch
	}
	f.blocks, f.bytes = nil, 0
	for _, standby := range f.Cohort.Standbys {
		f.SendEntries(standby.ID, chain)
	}
}
