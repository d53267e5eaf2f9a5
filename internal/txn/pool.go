package txn

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	poolBytes = 128 << 20
	// waiterBytes is roughly what a queued transaction costs beyond its encoding.
	waiterBytes = 1 << 10
	// patience is how long a vote that meets a conflict stays queued. It is about the life of an
	// intent, and short enough that voters who time the entry see progress.
	patience = 250 * time.Millisecond
	// drainWait is how long a vote is kept from placing an intent in a waiter's way. The intents
	// already there must have time to end, or a key that is always being added to is never read.
	drainWait = 1200 * time.Millisecond
	// maxBacklog is how long a lane's oldest entry may have waited before new ones are refused.
	maxBacklog = time.Second
	// backlogBlocks is how many blocks a lane may fill before that, which tells sooner of large entries.
	backlogBlocks = 4
	// blockTxns bounds how long a block takes to check and run.
	blockTxns = 4096
)

// Pool is a coordinator's queue of admitted entries. Apps take turns, and the unsigned steps,
// which free keys, have the first turn.
type Pool struct {
	lanes   []*lane
	byOwner map[owner]*lane
	tickets map[wire.Ticket]struct{}
	bytes   int
	ration  ration
	// census is whether each block should count a slice of the arc.
	census bool
	// BlockBytes, if set, ends a block before it passes this size. The first entry always goes in.
	BlockBytes int
}

// owner is an app, or zero for the unsigned steps.
type owner struct {
	signed bool
	app    wire.ID
}

type lane struct {
	owner   owner
	waiters []*waiter
	bytes   int
	// next is how many of the waiters the present Fill has tried, and taken the size of those that it took.
	next, taken int
}

type waiter struct {
	entry wire.Entry
	body  wire.Hash
	since time.Duration
	// bytes leaves out held, the part that the voters have already.
	bytes, held int
	// tried is set once it waits for a key, and no longer for room in a block.
	tried bool
}

// NewPool makes an empty pool.
func NewPool() *Pool { return &Pool{byOwner: map[owner]*lane{}, tickets: map[wire.Ticket]struct{}{}} }

// Len is the number of queued transactions.
func (p *Pool) Len() int {
	if p.census {
		return len(p.tickets) + 1
	}
	return len(p.tickets)
}

// Bytes is about what the queued transactions would add to blocks, but for held ones.
func (p *Pool) Bytes() int { return p.bytes }

// TakeCensus adds a step to each block until the arc can split without a long read.
func (p *Pool) TakeCensus() { p.census = true }

// Backlogged reports whether an entry is new work for a lane that is already far behind. Refusing
// it at once keeps the wait of the rest short, and leaves other apps' lanes alone.
func (p *Pool) Backlogged(entry *wire.Entry, now time.Duration) bool {
	l := p.byOwner[ownerOf(entry)]
	if l == nil || len(entry.Evidence) > 0 {
		return false
	}
	oldest := slices.IndexFunc(l.waiters, func(w *waiter) bool { return !w.tried })
	if oldest < 0 {
		return false
	}
	waited := now - l.waiters[oldest].since
	return waited > maxBacklog || waited > patience && l.bytes > backlogBlocks*p.BlockBytes
}

func ownerOf(entry *wire.Entry) owner {
	if entry.Step == wire.StepVote {
		return owner{signed: true, app: entry.Signed.Grant.Card.App}
	}
	return owner{}
}

// Add queues an admitted entry's transactions, but for those that are queued already. An app may
// hold no more than is left free, so there is always room for another. Its error is a *Rejection.
func (p *Pool) Add(entry wire.Entry, now time.Duration) error { return p.add(entry, now, false) }

// AddHeld is Add for transactions that the voters have already. They do not count against
// BlockBytes, and the caller bounds their memory.
func (p *Pool) AddHeld(entry wire.Entry, now time.Duration) error { return p.add(entry, now, true) }

func (p *Pool) add(entry wire.Entry, now time.Duration, held bool) error {
	from := ownerOf(&entry)
	p.ration.note(from, now)
	for i, ticket := range Tickets(&entry) {
		if _, held := p.tickets[ticket]; held {
			continue
		}
		w := &waiter{entry: Only(&entry, i), body: ticket.Body, since: now}
		w.bytes = w.entry.Msgsize() - headerBytes(&entry)
		if held {
			w.held = entry.Signed.Txns[i].Msgsize()
			w.bytes -= w.held
		}
		l, cost := p.laneOf(from), w.bytes+waiterBytes
		if l.bytes+cost > poolBytes-p.bytes {
			return reject(wire.ReasonOverloaded, "the coordinator's queue is full: retry shortly")
		}
		l.waiters = append(l.waiters, w)
		l.bytes, p.bytes = l.bytes+cost, p.bytes+cost
		p.tickets[ticket] = struct{}{}
	}
	return nil
}

// headerBytes is the part of an entry that its transactions share.
func headerBytes(entry *wire.Entry) int {
	header := wire.Entry{Signed: entry.Signed}
	header.Signed.Txns = nil
	return header.Msgsize()
}

func (p *Pool) laneOf(o owner) *lane {
	l := p.byOwner[o]
	if l == nil {
		l = &lane{owner: o}
		p.byOwner[o] = l
		if o.signed {
			p.lanes = append(p.lanes, l)
		} else {
			p.lanes = slices.Insert(p.lanes, 0, l)
		}
	}
	return l
}

// Fill picks the next block's entries and runs them, exactly as Execute would.
func (p *Pool) Fill(layer *kv.Layer, at Context, now time.Duration, waitingReads []*wire.Query) ([]wire.Entry, Effect) {
	f := filling{block: begin(layer, at, min(p.Len(), blockTxns)), now: now, cited: map[wire.Hash]bool{}}
	for _, q := range waitingReads {
		f.queue.addRead(q)
	}
	if p.census = p.census && !slices.Equal(at.Tally.Census, censusOver); p.census {
		entry := Unsigned(wire.StepCensus, wire.Txn{})
		f.step(&entry, &entry.Signed.Txns[0], entry.Signed.Txns[0].Hash(), nil)
		f.entries = Pack(f.entries, &entry)
	}
	for tried := true; tried && !f.full; {
		tried = false
		for _, l := range p.lanes {
			tried = p.takeTurn(l, &f) || tried
		}
	}
	p.tidy()
	return f.entries, f.end()
}

// filling is a block that is being picked.
type filling struct {
	*block
	now     time.Duration
	queue   queue
	cited   map[wire.Hash]bool
	entries []wire.Entry
	bytes   int
	held    int
	full    bool
}

// repeatedBytes is the size of the signatures that Thin will drop from an entry's evidence.
func (f *filling) repeatedBytes(entry *wire.Entry) (bytes int) {
	for i := range entry.Evidence {
		if cert := &entry.Evidence[i].Cert; f.cited[cert.Vote.Block] {
			bytes += cert.Quorum.Msgsize()
		}
	}
	return bytes
}

func (f *filling) cite(entry *wire.Entry) {
	for i := range entry.Evidence {
		f.cited[entry.Evidence[i].Cert.Vote.Block] = true
	}
}

// takeTurn tries a batch of a lane's waiters, and reports whether there were any.
func (p *Pool) takeTurn(l *lane, f *filling) bool {
	const turnBytes = 256 << 10
	first, end := l.next, f.bytes+f.held+turnBytes
	for ; l.next < min(len(l.waiters), first+MaxBatch) && f.bytes+f.held < end && !p.ration.spent(l, f.now); l.next++ {
		w := l.waiters[l.next]
		bytes := w.bytes - f.repeatedBytes(&w.entry)
		if !joins(f.entries, &w.entry) {
			bytes += headerBytes(&w.entry)
		}
		f.full = f.full || p.BlockBytes > 0 && f.bytes > 0 && f.bytes+bytes > p.BlockBytes
		if f.full = f.full || f.bytes+f.held+bytes+w.held > MaxBlockBytes || len(f.results) == blockTxns || f.exhausted(); f.full {
			break
		}
		f.queue.waited, w.tried = f.now-w.since, true
		if f.step(&w.entry, &w.entry.Signed.Txns[0], w.body, &f.queue) {
			f.entries, f.bytes, f.held = Pack(f.entries, &w.entry), f.bytes+bytes, f.held+w.held
			l.waiters[l.next] = nil
			f.cite(&w.entry)
			l.taken += w.entry.Signed.Txns[0].Msgsize() - w.held
			l.bytes, p.bytes = l.bytes-w.bytes-waiterBytes, p.bytes-w.bytes-waiterBytes
			delete(p.tickets, wire.Ticket{Body: w.body, Step: w.entry.Step})
		}
	}
	return l.next > first
}

// tidy drops what was taken, and moves the lanes that had no turn to the front.
func (p *Pool) tidy() {
	rank := func(l *lane) int {
		switch {
		case l.next == 0:
			return 0
		case !l.owner.signed:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(p.lanes, func(a, b *lane) int { return rank(a) - rank(b) })
	p.lanes = slices.DeleteFunc(p.lanes, func(l *lane) bool {
		if l.owner.signed {
			p.ration.largest = max(p.ration.largest, l.taken)
		}
		l.waiters, l.next, l.taken = slices.DeleteFunc(l.waiters, func(w *waiter) bool { return w == nil }), 0, 0
		if len(l.waiters) == 0 {
			delete(p.byOwner, l.owner)
		}
		return len(l.waiters) == 0
	})
}

// queue is the keys that reads and votes are waiting for, while one block is picked. A name with
// no Key stands for its whole group.
type queue struct {
	wanted map[wire.Name]bool
	// waited is how long the vote being tried has been queued.
	waited time.Duration
}

func (q *queue) add(name wire.Name) {
	if q.wanted == nil {
		q.wanted = map[wire.Name]bool{}
	}
	q.wanted[name] = true
}

func (q *queue) addRead(query *wire.Query) {
	for i := range query.Ops {
		name := query.Ops[i].Name
		if query.Ops[i].Kind == wire.OpList {
			name.Key = wire.ID{}
		}
		q.add(name)
	}
}

// holds reports whether a vote should stay queued: it is hindered, or would put an intent in a
// waiter's way. One that is older than a pending intent goes ahead, since that may be waiting for it.
func (q *queue) holds(p *part, inWay obstacle, atOnce bool) bool {
	held := false
	for i := range p.cells {
		c := &p.cells[i]
		if c.hindrance() != unhindered {
			q.add(c.name)
		} else if !atOnce && conflicts(c.want.Mode, wire.ModeRead) && (q.wanted[c.name] || q.wanted[wire.Name{Group: c.name.Group}]) {
			held = held || c.youngest()
		}
	}
	if inWay != unhindered {
		return q.waited < patience
	}
	return held && q.waited < drainWait
}
