package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A calendar's days together span about two seconds, which holds nearly every message and timer.
const (
	dayBits = 23
	days    = 256
	minDay  = 64
)

// warmEvery is how many events ahead a calendar reads.
const warmEvery = 32

// call is a function that a host runs.
type call struct {
	// due is when a packet reached its host, whose process may be busy or frozen.
	due time.Duration
	// process is nil for what the host's kernel does.
	process *Process
	fire    func()
}

// Stop implements host.Timer. The call stays queued, and does nothing.
func (c *call) Stop() { c.fire = nil }

// event is either a call, or a message that arrives at one end of a connection.
type event struct {
	at time.Duration
	// order breaks ties by who caused the event, so that it does not depend on the sharding.
	order uint64
	host  *Host
	call  *call
	// path is nil unless the world is traced.
	path *leg

	end     *end
	message wire.Message
	bytes   int32
	// inbound is set until an arrival's packetBytes have crossed the downlink. Packets may
	// bring no message or call, and one may come with no packets of its own.
	packetBytes int32
	inbound     bool
	// repeated marks packets that the downlink has dropped before.
	repeated bool
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// calendar is a queue of events. A large world waits mostly for memory, so it files each event
// under its day and sorts a day when it comes, which touches far less of it than a heap does.
type calendar struct {
	today int64
	// agenda is today's events, and due the ones left, in order.
	agenda []event
	due    []*event
	coming [days][]event
	filed  int
	// others are for a day that has begun, or is too far off.
	others heap
	// warmth only keeps warm's reads from being compiled away.
	warmth uint64
}

func (c *calendar) push(e event) {
	if day := int64(e.at >> dayBits); day > c.today && day < c.today+days {
		c.coming[day%days] = append(c.coming[day%days], e)
		c.filed++
	} else {
		c.others.push(e)
	}
}

func (c *calendar) next() time.Duration {
	other := c.others.next()
	for len(c.due) == 0 && c.filed > 0 && int64(other>>dayBits) > c.today {
		c.turn()
	}
	if len(c.due) == 0 {
		return other
	}
	return min(other, c.due[len(c.due)-1].at)
}

// pop must follow next.
func (c *calendar) pop() event {
	last := len(c.due) - 1
	if last < 0 || len(c.others) > 0 && c.others[0].before(c.due[last]) {
		e := c.others.pop()
		c.today = max(c.today, int64(e.at>>dayBits)) // it moves only if nothing is filed
		return e
	}
	if last%warmEvery == warmEvery-1 || last == len(c.agenda)-1 {
		c.warm(c.due[last-last%warmEvery:])
	}
	e := c.due[last]
	c.due = c.due[:last]
	return *e
}

func (c *calendar) turn() {
	c.today++
	day := &c.coming[c.today%days]
	if clear(c.agenda); cap(c.agenda) > 4*len(c.agenda)+minDay {
		c.agenda = nil // or every day would keep room for the busiest
	}
	c.agenda, *day = *day, c.agenda[:0]
	c.filed -= len(c.agenda)
	for i := range c.agenda {
		c.due = append(c.due, &c.agenda[i])
	}
	slices.SortFunc(c.due, func(a, b *event) int {
		if a.at != b.at {
			return cmp.Compare(b.at, a.at)
		}
		return cmp.Compare(b.order, a.order)
	})
}

// warm reads what the next events will need, so that their cache misses overlap.
func (c *calendar) warm(events []*event) {
	var sum uint64
	for _, e := range events {
		sum += e.host.fingerprint + e.host.traffic.BytesIn + e.host.access.Seed
		if e.end != nil {
			sum += uint64(e.end.readable) + e.end.sender.Link
		} else if e.call.fire != nil {
			sum++
		}
	}
	for _, e := range events {
		if p := e.host.main; p != nil {
			sum += uint64(p.began)
		}
	}
	c.warmth = sum
}

// heap is four-way. container/heap would allocate for every event.
type heap []event

func (q heap) next() time.Duration {
	if len(q) == 0 {
		return never
	}
	return q[0].at
}

func (q *heap) push(e event) {
	events := append(*q, e)
	i := len(events) - 1
	for ; i > 0 && e.before(&events[(i-1)/4]); i = (i - 1) / 4 {
		events[i] = events[(i-1)/4]
	}
	events[i] = e
	*q = events
}

func (q *heap) pop() event {
	events, size := *q, len(*q)-1
	first, last := events[0], events[size]
	i := 0
	for child := 1; child < size; child = 4*i + 1 {
		least := child
		for j := child + 1; j < min(child+4, size); j++ {
			if events[j].before(&events[least]) {
				least = j
			}
		}
		if !events[least].before(&last) {
			break
		}
		events[i], i = events[least], least
	}
	events[i] = last
	events[size] = event{}
	*q = events[:size]
	return first
}
