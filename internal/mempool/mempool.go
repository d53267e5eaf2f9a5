// Package mempool holds the entries that a voter has been handed and has not yet seen committed.
// Any voter can give the receipt, since each runs the blocks, and each times the coordinator by its
// oldest entry. A coordinator also has a Queue, from which it fills blocks.
package mempool

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxPendingEntries = 1 << 15
	maxPendingBytes   = 32 << 20
	maxWaiters        = 8
	// EntryLife is how long an entry is kept after it was last sent.
	EntryLife = 20 * time.Second
	// heavyLife is the same for an entry that was never relayed.
	heavyLife = 3 * time.Second
)

var errChore = &txn.Rejection{Reason: wire.ReasonDenied, Detail: "only an arc's own voters may ask it to tidy up"}

// Terms is what a mempool needs of the pacemaker.
type Terms interface {
	Coordinator() wire.Key
	Timeout() time.Duration
	Waited(since time.Duration) time.Duration
	CheckWithin(time.Duration)
	Expect()
}

// Mempool is one voter's pending requests in one epoch.
type Mempool struct {
	*roster.Roster
	Terms Terms

	byTicket map[wire.Ticket]*request
	// oldest is in order of arrival, and may still hold requests that are done.
	oldest []*request
	bytes  int
	// resolutions counts those that have been filed, each of which may free a read.
	resolutions uint64
	heavy       heavyApps
	// nudged is when late entries were last sent to the coordinator again, and shared to all voters.
	nudged, shared time.Duration

	// queue is nil unless this voter coordinates, and blockBytes how large its blocks could be when it last did.
	queue      *Queue
	blockBytes int
}

type request struct {
	ticket  wire.Ticket
	entry   wire.Entry
	size    int
	clients []host.Addr
	// unpin lets the directory forget the cohorts that signed its evidence.
	unpin func()
	// since is when the present coordinator was given it, and asked when it was last sent here.
	since, asked           time.Duration
	shared, passedOn, done bool
	// unrelayed is set if it was kept back because its app was heavy.
	unrelayed bool
	// told is whether it was this voter that shared it.
	told bool
}

// New makes an empty mempool.
func New(members *roster.Roster, terms Terms) *Mempool {
	return &Mempool{Roster: members, Terms: terms, byTicket: map[wire.Ticket]*request{}, heavy: heavyApps{}}
}

// Close lets the requests go, once the next epoch has had its chance to inherit them.
func (m *Mempool) Close() {
	if len(m.byTicket) == 0 {
		return
	}
	m.Host.After(0, func() {
		for _, s := range m.oldest {
			if !s.done {
				s.unpin()
				s.unpin = func() {}
			}
		}
	})
}

// Submit takes entries from a client or a voter.
func (m *Mempool) Submit(from host.Sender, submit *wire.Submit) {
	if m.Seat < 0 || submit.Relayed && m.Cohort.Seat(from.ID) < 0 {
		return
	}
	m.Learn(submit.Lineages)
	now := wire.TimeOf(m.Host.Now())
	var fresh []wire.Entry
	var taken []wire.Hash
	for i := range submit.Entries {
		entry := &submit.Entries[i]
		tickets := txn.Tickets(entry)
		err := txn.Admit(m.Trust, m.Directory, m.Cohort.Arc.Arc, entry, now)
		if (entry.Step == wire.StepForget || entry.Step == wire.StepCensus) && m.Cohort.Seat(from.ID) < 0 {
			err = errChore
		}
		if err == nil {
			for j := range entry.Signed.Txns {
				m.Parcels.Complete(&entry.Signed.Txns[j]) // so that it is relayed by name
			}
			var novel []wire.Entry
			novel, err = m.file(from.Addr, submit.Relayed, entry, tickets)
			if !m.isHeavy(entry) {
				fresh = append(fresh, novel...)
			}
		}
		bodies := make([]wire.Hash, len(tickets))
		for i, ticket := range tickets {
			bodies[i] = ticket.Body
		}
		if err == nil {
			taken = append(taken, bodies...)
		} else if submit.Cohort == m.Cohort.ID && !submit.Relayed {
			// With a stale cohort the fault may be the arc, which the redirect mends.
			m.Refuse(from.Addr, bodies, err)
		}
	}
	if m.queue == nil {
		m.relay(m.Terms.Coordinator(), fresh)
	}
	if !submit.Relayed && len(taken) > 0 && m.QuorumLost() {
		m.Refuse(from.Addr, taken, roster.ErrNoQuorum)
	}
	m.Terms.Expect()
}

// file records who waits for an admitted entry, and returns the parts that were not here yet.
func (m *Mempool) file(client host.Addr, relayed bool, entry *wire.Entry, tickets []wire.Ticket) ([]wire.Entry, error) {
	now := m.Host.Elapsed()
	// A coordinator's pool has bounds of its own, which are fair between apps. It takes what voters
	// relay even when it is behind, since they would depose it otherwise.
	if m.queue == nil && (len(m.byTicket) >= maxPendingEntries || m.bytes >= maxPendingBytes) ||
		m.queue != nil && !relayed && m.byTicket[tickets[0]] == nil && m.queue.Backlogged(entry, now) {
		return nil, roster.ErrOverloaded
	}
	var novel []wire.Entry
	if !slices.ContainsFunc(tickets, func(t wire.Ticket) bool { return m.byTicket[t] != nil }) {
		novel = []wire.Entry{*entry}
	} else {
		for i, ticket := range tickets {
			if m.byTicket[ticket] == nil {
				novel = append(novel, txn.Only(entry, i))
			}
		}
	}
	if m.queue != nil {
		for _, part := range novel {
			if err := m.queue.Add(part, now); err != nil {
				return nil, err
			}
		}
		m.queue.wake()
	}
	header := *entry // its grant and evidence, which the transactions share
	header.Signed.Txns = nil
	share := header.Msgsize() / len(tickets)
	for i, ticket := range tickets {
		s := m.byTicket[ticket]
		if s == nil {
			s = &request{ticket: ticket, entry: txn.Only(entry, i), size: share + entry.Signed.Txns[i].Msgsize(), since: now, asked: now, shared: relayed}
			s.unpin = m.Directory.Pin(&s.entry)
			s.unrelayed = m.queue == nil && m.isHeavy(entry)
			m.byTicket[ticket], m.oldest, m.bytes = s, append(m.oldest, s), m.bytes+s.size
			if ticket.Step == wire.StepResolve {
				m.resolutions++
			}
		}
		if relayed {
			continue // or voters would keep an entry alive for each other long after its client had gone
		}
		s.asked = now
		if !slices.Contains(s.clients, client) {
			s.clients = append(s.clients[max(len(s.clients)+1-maxWaiters, 0):], client)
		}
	}
	return novel, nil
}

// InheritRequests lets a coordinator carry on in the next epoch with the entries that were waiting, and
// with blocks as large as before. Starting small, it would fall seconds behind in a busy arc.
func (m *Mempool) InheritRequests(last *Mempool) {
	if last.Terms.Coordinator() != m.Self {
		return
	}
	m.queue.BlockBytes = max(m.queue.BlockBytes, last.blockBytes)
	if last.Cohort.Arc != m.Cohort.Arc {
		return // the entries were admitted for the whole of an arc that has split
	}
	for _, s := range last.oldest {
		if s.done || m.lapsed(&s.entry) {
			continue
		}
		for _, client := range s.clients {
			_, _ = m.file(client, false, &s.entry, []wire.Ticket{s.ticket}) // its client sends it again in any case
		}
	}
}

func (m *Mempool) remove(s *request) {
	delete(m.byTicket, s.ticket)
	s.unpin()
	m.bytes -= s.size
	s.done, s.entry = true, wire.Entry{}
	for len(m.oldest) > 0 && m.oldest[0].done {
		m.oldest[0] = nil
		m.oldest = m.oldest[1:]
	}
}

// Answer sends receipts for a committed block. Without a certificate of the block's own
// there is no receipt, so its entries go round again and repeat their results.
func (m *Mempool) Answer(b *blocklog.Block, cert *wire.Cert) {
	if len(m.byTicket) == 0 {
		return
	}
	var replies roster.Outbox[wire.Proven]
	var again []*request
	for i := range b.Results {
		s := m.byTicket[b.Results[i].Ticket]
		if s == nil {
			continue
		}
		if cert == nil && len(s.clients) > 0 {
			s.since = m.Host.Elapsed()
			again = append(again, s)
			continue
		}
		for _, client := range s.clients {
			replies.Add(client, wire.Proven{Result: b.Results[i], Index: uint32(i), Path: b.Tree.Path(i)})
		}
		m.remove(s)
	}
	for i, client := range replies.Clients {
		m.Host.Send(client, &wire.Receipt{Cert: *cert, Results: replies.Items[i]})
	}
	m.hand(again)
}

// Slow reports whether the oldest waiting entry has taken longer than a write should.
func (m *Mempool) Slow() bool {
	return len(m.oldest) > 0 && m.Host.Elapsed()-m.oldest[0].since > m.Terms.Timeout()/2
}

// Clients lists those who wait for a receipt, perhaps more than once.
func (m *Mempool) Clients() (clients []host.Addr) {
	for _, s := range m.oldest {
		clients = append(clients, s.clients...)
	}
	return clients
}

// Resolutions counts those that have ever been filed.
func (m *Mempool) Resolutions() uint64 { return m.resolutions }

// Resolution is the pending entry that resolves an attempt, or nil.
func (m *Mempool) Resolution(body wire.Hash) *wire.Entry {
	if s := m.byTicket[wire.Ticket{Body: body, Step: wire.StepResolve}]; s != nil {
		return &s.entry
	}
	return nil
}
