package consensus

import (
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A get need not wait for the block that resolves an intent, only for the votes that decide it.
// Voters find those in the blocks that they hold, committed or not, or are sent them with the round.

// maxDecidedBytes bounds the resolutions that go with one round. Others wait for their block.
const maxDecidedBytes = 64 << 10

// resolutions indexes those of some blocks and entries, once a read meets an intent.
type resolutions struct {
	blocks  []*block
	entries []wire.Entry
	byBody  map[wire.Hash]txn.Resolution
}

func (s *resolutions) find(body wire.Hash) (txn.Resolution, bool) {
	if s.byBody == nil {
		s.byBody = map[wire.Hash]txn.Resolution{}
		for _, b := range s.blocks {
			s.add(b.Entries, func(n int, _ *wire.Txn) wire.Hash { return b.Results[n].Ticket.Body })
		}
		s.add(s.entries, func(_ int, t *wire.Txn) wire.Hash { return t.Hash() })
	}
	found, ok := s.byBody[body]
	return found, ok
}

func (s *resolutions) add(entries []wire.Entry, bodyOf func(n int, t *wire.Txn) wire.Hash) {
	n := 0
	for i := range entries {
		entry := &entries[i]
		for j := 0; entry.Step == wire.StepResolve && j < len(entry.Signed.Txns); j++ {
			t := &entry.Signed.Txns[j]
			s.byBody[bodyOf(n+j, t)] = txn.Resolution{Entry: entry, Txn: t}
		}
		n += len(entry.Signed.Txns)
	}
}

// view is the committed state, and what is decided by the pending blocks and some admitted entries.
func (r *Replica) view(entries []wire.Entry) *txn.View {
	known := &resolutions{blocks: r.pending, entries: entries}
	at := txn.Context{Arc: r.cohort.Arc.Arc, Rules: r.cohort.Rules, Height: r.root.Height + 1, Time: r.root.Time}
	return &txn.View{State: r.Disk, At: at, Find: known.find}
}

// leadsView is a coordinator's view for a round that goes alone, and so may carry the resolutions
// that are still queued. wrap makes the round's message.
func (r *Replica) leadsView() (view *txn.View, wrap func(*wire.ReadRound) wire.Message) {
	view = r.view(nil)
	proposed, queued, room := view.Find, map[wire.Hash]*wire.Entry{}, maxDecidedBytes
	view.Find = func(body wire.Hash) (txn.Resolution, bool) {
		if found, ok := proposed(body); ok {
			return found, true
		}
		s := r.desk.byTicket[wire.Ticket{Body: body, Step: wire.StepResolve}]
		if s != nil && queued[body] == nil && s.entry.Msgsize() <= room {
			queued[body], room = &s.entry, room-s.entry.Msgsize()
		}
		if entry := queued[body]; entry != nil {
			return txn.Resolution{Entry: entry, Txn: &entry.Signed.Txns[0]}, true
		}
		return txn.Resolution{}, false
	}
	return view, func(round *wire.ReadRound) wire.Message {
		var entries []wire.Entry
		for _, body := range view.Used {
			if entry := queued[body]; entry != nil {
				entries = txn.Pack(entries, entry)
			}
		}
		if entries == nil {
			return round
		}
		txn.Thin(entries)
		return &wire.DecidedRound{Round: *round, Entries: entries, Lineages: r.lineagesFor(entries, r.lead.lineages)}
	}
}

func (r *Replica) onDecidedRound(from wire.Key, m *wire.DecidedRound) {
	r.learn(m.Lineages)
	if _, err := txn.AdmitBlock(r.Trust, r.Directory, r.cohort.Arc.Arc, m.Entries, r.root.Time); err == nil {
		r.onReadRound(from, &m.Round, m.Entries)
	}
}
