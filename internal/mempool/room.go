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
		size, freesKeys := entry.Msgsize(), entry.Step != wire.StepVote || entry.ShowsVotes()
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

const (
	// maxSubmitTxns is as many as a client puts in one message.
	maxSubmitTxns = 1024
	// maxSubmitSignatures is more than fit the evidence in a client's megabyte, or that of any one transaction.
	maxSubmitSignatures = 16 << 10
	// relayFactor is how much more of each a voter's message may hold, which it fills by size alone.
	relayFactor = 8
)

var errLongSubmit = &txn.Rejection{Reason: wire.ReasonTooLarge, Detail: "the message has too many transactions, or too much evidence: send them apart"}

// CheckLength bounds the work that one message can ask for, since no other is handled meanwhile.
func (m *Mempool) CheckLength(from wire.Key, submit *wire.Submit) error {
	txns, signatures, factor := 0, 0, 1
	for i := range submit.Entries {
		entry := &submit.Entries[i]
		txns += max(len(entry.Signed.Txns), 1)
		for j := range entry.Evidence {
			signatures += max(len(entry.Evidence[j].Cert.Quorum.Signatures), 1)
		}
	}
	if submit.Relayed && m.Cohort.Seat(from) >= 0 {
		factor = relayFactor
	}
	if txns > factor*maxSubmitTxns || signatures > factor*maxSubmitSignatures {
		return errLongSubmit
	}
	return nil
}
