package reads

import (
	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A get need not wait for the block that resolves an intent, only for the votes that decide it.
// Voters find those in the blocks that they hold, committed or not, or are sent them with the round.

// maxDecidedBytes bounds the resolutions that go with one round. Others wait for their block.
const maxDecidedBytes = 64 << 10

// resolutions indexes those of some blocks and entries, once a read meets an intent.
type resolutions struct {
	blocks  []*blocklog.Block
	entries []wire.Entry
	byBody  map[wire.Hash]txn.Resolution
}

func (x *resolutions) find(body wire.Hash) (txn.Resolution, bool) {
	if x.byBody == nil {
		x.byBody = map[wire.Hash]txn.Resolution{}
		for _, b := range x.blocks {
			x.add(b.Entries, func(n int, _ *wire.Txn) wire.Hash { return b.Results[n].Ticket.Body })
		}
		x.add(x.entries, func(_ int, t *wire.Txn) wire.Hash { return t.Hash() })
	}
	found, ok := x.byBody[body]
	return found, ok
}

func (x *resolutions) add(entries []wire.Entry, bodyOf func(n int, t *wire.Txn) wire.Hash) {
	n := 0
	for i := range entries {
		entry := &entries[i]
		for j := 0; entry.Step == wire.StepResolve && j < len(entry.Signed.Txns); j++ {
			t := &entry.Signed.Txns[j]
			x.byBody[bodyOf(n+j, t)] = txn.Resolution{Entry: entry, Txn: t}
		}
		n += len(entry.Signed.Txns)
	}
}

// view is the state after a block, and what is decided by the pending blocks and some admitted entries.
func (s *Server) view(base *blocklog.Block, entries []wire.Entry) *txn.View {
	known := &resolutions{blocks: s.Log.Pending(), entries: entries}
	at := txn.Context{Arc: s.Cohort.Arc.Arc, Rules: s.Cohort.Rules, Height: base.Height + 1, Time: base.Time, Clocks: txn.Loosest(wire.TimeOf(s.Host.Now()))}
	return &txn.View{State: s.Log.StateAfter(base), At: at, Find: known.find, Unnamed: true}
}
