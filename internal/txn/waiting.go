package txn

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator leaves a vote out of its block while that is better than any verdict it could get now. Voters check none of this.
//
// A vote across arcs may hold locks elsewhere, so if it waits for an older intent it can close a cycle. In every cycle some
// older vote waits for a younger one's intent. That arc tells the younger one's other arcs, where it then waits for nothing older:
// it goes ahead, or is refused. This is wound-wait. If the word is lost, drainWait ends the cycle.

// MaxPartners bounds the other positions of a transaction whose arcs speak to each other, since each tells every other.
const MaxPartners = 24

// Partners is the other arcs of a coordinator's votes. Nothing that they say is proved, and it only changes who waits.
type Partners interface {
	Urgency(body wire.Hash) Urgency
	// Tell takes the attempts that a new block gives an intent, and those whose intents an older vote waits for.
	Tell(proposed, inTheWay []wire.Hash)
}

// Urgency is what its other arcs have said of a vote.
type Urgency struct {
	// Follows is set if a busier key has just taken its intent. More reads wait there than it would hold up here.
	Follows bool
	// InTheWay is set if an older vote waits for its intent.
	InTheWay bool
}

// queue is the keys that reads and votes are waiting for, while one block is picked. A name with
// no Key stands for its whole group.
type queue struct {
	partners Partners
	// wanted has the age of the oldest vote that waits for each, or else that of a read.
	wanted ages
	// starved has the same for writes that have waited long, which further readers must not pass.
	starved ages
	// spoilt has the keys where a vote has waited its longest, and takes its intent.
	spoilt ages
	// waited is how long the vote being tried has been queued.
	waited time.Duration
	// intentLife is how long most intents last.
	intentLife time.Duration
	// inTheWay has the intents that older votes wait for.
	inTheWay []wire.Hash
	stalls   *stalls
}

// Reads are younger than any vote.
const (
	newRead = math.MaxInt64
	oldRead = newRead - 1
)

// ages has the oldest that waits for each key.
type ages map[wire.Name]wire.Time

func (a *ages) add(name wire.Name, age wire.Time) {
	if *a == nil {
		*a = ages{}
	}
	if oldest, ok := (*a)[name]; !ok || age < oldest {
		(*a)[name] = age
	}
}

func (a ages) precedes(c *cell) bool {
	oldest, ok := a[c.name]
	return ok && oldest < c.want.Born
}

// addReads takes when the last block's reads began to wait, and gives the same for these.
func (q *queue) addReads(queries []*wire.Query, before map[*wire.Query]time.Duration, now time.Duration) map[*wire.Query]time.Duration {
	if len(queries) == 0 {
		return nil
	}
	began := make(map[*wire.Query]time.Duration, len(queries))
	for _, query := range queries {
		since, seen := before[query]
		if !seen {
			since = now
		}
		if began[query] = since; now-since < patience {
			q.addRead(query, newRead)
		} else {
			q.addRead(query, oldRead)
		}
	}
	return began
}

func (q *queue) addRead(query *wire.Query, age wire.Time) {
	for i := range query.Ops {
		name := query.Ops[i].Name
		if query.Ops[i].Kind == wire.OpList {
			name.Key = wire.ID{}
		}
		if !awaitsInserts(&query.Ops[i]) {
			q.wanted.add(name, age)
		}
	}
}

// yields reports whether an intent on a key should give way to those who wait for it. One that is
// older than a pending intent need not, since that may be waiting for it, unless a waiter is older still.
func (q *queue) yields(c *cell, follows bool) bool {
	if !conflicts(c.want.Mode, wire.ModeRead) {
		return q.starved.precedes(c)
	}
	oldest, wanted := q.wanted[c.name]
	_, listed := q.wanted[wire.Name{Group: c.name.Group}]
	wanted = wanted && (!follows || oldest != newRead)
	return (wanted || listed) && c.youngest() || q.wanted.precedes(c)
}

// urgency also reports whether the vote's other arcs would say anything.
func (q *queue) urgency(p *part) (u Urgency, heard bool) {
	if len(p.others) == 0 || q.partners == nil || len(p.others)+len(p.memos) > MaxPartners {
		return u, false
	}
	return q.partners.Urgency(p.body), true
}

// holds reports whether a vote should stay queued: it is hindered, or would put an intent in a
// waiter's way.
func (q *queue) holds(p *part, inWay obstacle, atOnce bool) bool {
	urgency, heard := q.urgency(p)
	// Reads that queued with their other keys locked would leave writes no time.
	held, inTurn := false, inWay == youngerLock || inWay == olderLock && heard && !urgency.InTheWay && !p.reads && !q.stalls.meets(p)
	for i := range p.cells {
		c := &p.cells[i]
		// One that waits wants its free keys too, or they would be taken by the time that the others were free.
		if inTurn || c.hindrance() != unhindered {
			q.wanted.add(c.name, c.want.Born)
		} else if _, spoilt := q.spoilt[c.name]; !atOnce && !urgency.InTheWay && !spoilt {
			held = held || q.yields(c, urgency.Follows) && !q.stalls.isStuck(c)
		}
		if inTurn && (q.waited >= q.intentLife || !p.sharesLocks()) {
			q.losePatience(c)
		}
	}
	if inWay == olderLock && !inTurn {
		return len(p.others) == 0 && q.waited < patience
	}
	// The others that are held go with it. One by one, they would never leave the key free, and so would all be held as long.
	for i := 0; held && !inTurn && q.waited >= drainWait && i < len(p.cells); i++ {
		q.spoilt.add(p.cells[i].name, 0)
	}
	return (held || inTurn) && q.waited < drainWait
}

// sharesLocks is true of payments and audits. They often meet younger intents and seldom in a cycle, so they give those time to end.
// Other votes would thrash if they did: under a backlog, each deadlock would last long enough to cause the next.
func (p *part) sharesLocks() bool {
	return p.reads || IsPayment(p.txn)
}

// IsPayment reports whether a transaction only adds and inserts, and so shares all its locks with its like.
func IsPayment(t *wire.Txn) bool {
	excludes := func(op wire.Op) bool { return op.Kind != wire.OpAdd && op.Kind != wire.OpInsert }
	reads := func(check wire.Check) bool { return check.Kind != wire.CheckExists }
	return !slices.ContainsFunc(t.Ops, excludes) && !slices.ContainsFunc(t.Checks, reads)
}

func (q *queue) losePatience(c *cell) {
	if conflicts(c.want.Mode, wire.ModeRead) {
		q.starved.add(c.name, c.want.Born)
	}
	c.eachInTheWay(func(held *wire.Lock) {
		if !older(held, &c.want) && len(q.inTheWay) < blockTxns {
			q.inTheWay = append(q.inTheWay, held.Body)
		}
	})
}

// tell follows the block's last entry.
func (q *queue) tell(results []wire.Result) {
	if q.partners == nil {
		return
	}
	var proposed []wire.Hash
	for i := range results {
		if results[i].Verdict == wire.VerdictYes {
			proposed = append(proposed, results[i].Ticket.Body)
		}
	}
	q.partners.Tell(proposed, q.inTheWay)
}
