package mempool

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Held is the memory that pending requests take: one sender's, and all.
func (m *Mempool) Held(sender wire.ID) (own, all int) {
	if s := m.senders[sender]; s != nil {
		own = s.bytes
	}
	return own, m.bytes + requestBytes*len(m.byTicket)
}

// Fitting refuses the new entries of senders for whom the whole peer has no room, and gives the rest. The windows
// bound the small entries that voters share.
func (m *Mempool) Fitting(from host.Sender, submit *wire.Submit, hasRoom func(sender wire.ID, bytes int, freesKeys bool) bool) *wire.Submit {
	taken := 0
	refuses := func(entry wire.Entry) bool {
		size, freesKeys := entry.Msgsize(), entry.Step != wire.StepVote || len(entry.Evidence) > 0
		if hasRoom(originOf(from, submit.Relayed, &entry).sender, taken+size, freesKeys) || submit.Relayed && size <= maxSharedBytes {
			taken += size
			return false
		}
		var bodies []wire.Hash
		for _, ticket := range txn.Tickets(&entry) {
			if m.byTicket[ticket] == nil {
				bodies = append(bodies, ticket.Body)
			}
		}
		if bodies != nil && !submit.Relayed {
			m.Refuse(from.Addr, bodies, roster.ErrOverloaded)
		}
		return bodies != nil
	}
	rest := *submit
	rest.Entries = slices.DeleteFunc(slices.Clone(submit.Entries), refuses)
	return &rest
}
