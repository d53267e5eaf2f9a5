package consensus

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxDeskEntries = 1 << 15
	maxDeskBytes   = 32 << 20
	maxWaiters     = 8
	// entryLife is how long an entry is kept after it was last sent.
	entryLife = 20 * time.Second
	// heavyLife is the same for an entry that was never relayed.
	heavyLife = 3 * time.Second
)

var (
	errNoQuorum   = &txn.Rejection{Reason: wire.ReasonNoQuorum, Detail: "this peer cannot reach a super-majority of the cohort"}
	errChore      = &txn.Rejection{Reason: wire.ReasonDenied, Detail: "only an arc's own voters may ask it to tidy up"}
	errOverloaded = &txn.Rejection{Reason: wire.ReasonOverloaded, Detail: "the arc has too many requests waiting"}
)

// desk is the entries that a voter has been handed and has not yet seen committed. Any voter can
// give the receipt, since each runs the blocks, and each times the coordinator by its oldest.
type desk struct {
	byTicket map[wire.Ticket]*submission
	// queue is oldest first, and may still hold submissions that are done.
	queue []*submission
	bytes int
	// resolutions counts those that have been filed, each of which may free a read.
	resolutions uint64
	// blockBytes is how large this voter's blocks could be when it last coordinated.
	blockBytes int
	// displaced is clients whose reads a former coordinator dropped.
	displaced []host.Addr
}

type submission struct {
	ticket  wire.Ticket
	entry   wire.Entry
	size    int
	clients []host.Addr
	// since is when the present coordinator was given it, and asked when it was last sent here.
	since, asked           time.Duration
	shared, passedOn, done bool
	// unrelayed is set if it was kept back because its app was heavy.
	unrelayed bool
	// told is whether it was this voter that shared it.
	told bool
}

// Submit takes entries from a client or a voter.
func (r *Replica) Submit(from host.Sender, submit *wire.Submit) {
	if r.seat < 0 || submit.Relayed && r.cohort.Seat(from.ID) < 0 {
		return
	}
	r.learn(submit.Lineages)
	now := wire.TimeOf(r.Host.Now())
	var fresh []wire.Entry
	var taken []wire.Hash
	for i := range submit.Entries {
		entry := &submit.Entries[i]
		tickets := txn.Tickets(entry)
		err := txn.Admit(r.Trust, r.Directory, r.cohort.Arc.Arc, entry, now)
		if (entry.Step == wire.StepForget || entry.Step == wire.StepCensus) && r.cohort.Seat(from.ID) < 0 {
			err = errChore
		}
		if err == nil {
			for j := range entry.Signed.Txns {
				r.Parcels.Complete(&entry.Signed.Txns[j]) // so that it is relayed by name
			}
			var novel []wire.Entry
			novel, err = r.file(from.Addr, submit.Relayed, entry, tickets)
			if !r.isHeavy(entry) {
				fresh = append(fresh, novel...)
			}
		}
		bodies := make([]wire.Hash, len(tickets))
		for i, ticket := range tickets {
			bodies[i] = ticket.Body
		}
		if err == nil {
			taken = append(taken, bodies...)
		} else if submit.Cohort == r.cohort.ID && !submit.Relayed {
			// With a stale cohort the fault may be the arc, which the redirect mends.
			r.refuse(from.Addr, bodies, err)
		}
	}
	if r.lead == nil {
		r.relay(r.Coordinator(), fresh)
	}
	if !submit.Relayed && len(taken) > 0 && r.Out() {
		r.refuse(from.Addr, taken, errNoQuorum)
	}
	r.terms.alarm.Within(r.patience() / 2)
}

// file records who waits for an admitted entry, and returns the parts that were not here yet.
func (r *Replica) file(client host.Addr, relayed bool, entry *wire.Entry, tickets []wire.Ticket) ([]wire.Entry, error) {
	d, now := &r.desk, r.Host.Elapsed()
	// A coordinator's pool has bounds of its own, which are fair between apps. It takes what voters
	// relay even when it is behind, since they would depose it otherwise.
	if r.lead == nil && (len(d.byTicket) >= maxDeskEntries || d.bytes >= maxDeskBytes) ||
		r.lead != nil && !relayed && d.byTicket[tickets[0]] == nil && r.lead.pool.Backlogged(entry, now) {
		return nil, errOverloaded
	}
	if d.byTicket == nil {
		d.byTicket = map[wire.Ticket]*submission{}
	}
	var novel []wire.Entry
	if !slices.ContainsFunc(tickets, func(t wire.Ticket) bool { return d.byTicket[t] != nil }) {
		novel = []wire.Entry{*entry}
	} else {
		for i, ticket := range tickets {
			if d.byTicket[ticket] == nil {
				novel = append(novel, txn.Only(entry, i))
			}
		}
	}
	if r.lead != nil {
		for _, part := range novel {
			if err := r.lead.pool.Add(part, now); err != nil {
				return nil, err
			}
		}
		r.lead.wake.Within(0)
	}
	header := *entry // its grant and evidence, which the transactions share
	header.Signed.Txns = nil
	share := header.Msgsize() / len(tickets)
	for i, ticket := range tickets {
		s := d.byTicket[ticket]
		if s == nil {
			s = &submission{ticket: ticket, entry: txn.Only(entry, i), size: share + entry.Signed.Txns[i].Msgsize(), since: now, asked: now, shared: relayed}
			s.unrelayed = r.lead == nil && r.isHeavy(entry)
			d.byTicket[ticket], d.queue, d.bytes = s, append(d.queue, s), d.bytes+s.size
			if ticket.Step == wire.StepResolve {
				d.resolutions++
			}
		}
		if relayed {
			continue // or voters would keep an entry alive for each other long after its client had gone
		}
		if s.asked = now; !slices.Contains(s.clients, client) {
			s.clients = append(s.clients[max(len(s.clients)+1-maxWaiters, 0):], client)
		}
	}
	return novel, nil
}

// inheritDesk lets a coordinator carry on in the next epoch with the entries that were waiting, and
// with blocks as large as before. Starting small, it would fall seconds behind in a busy arc.
func (r *Replica) inheritDesk(old *Replica) {
	if old.Coordinator() != r.self {
		return
	}
	r.lead.pool.BlockBytes = max(r.lead.pool.BlockBytes, old.desk.blockBytes)
	if old.cohort.Arc != r.cohort.Arc {
		return // the entries were admitted for the whole of an arc that has split
	}
	for _, s := range old.desk.queue {
		if s.done || r.lapsed(&s.entry) {
			continue
		}
		for _, client := range s.clients {
			_, _ = r.file(client, false, &s.entry, []wire.Ticket{s.ticket}) // its client sends it again in any case
		}
	}
}

func (d *desk) remove(s *submission) {
	delete(d.byTicket, s.ticket)
	d.bytes -= s.size
	s.done, s.entry = true, wire.Entry{}
	for len(d.queue) > 0 && d.queue[0].done {
		d.queue[0] = nil
		d.queue = d.queue[1:]
	}
}

// Slow reports whether the oldest waiting entry has taken longer than a write should.
func (r *Replica) Slow() bool {
	return len(r.desk.queue) > 0 && r.Host.Elapsed()-r.desk.queue[0].since > r.patience()/2
}
