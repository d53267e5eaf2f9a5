package courier

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client that knows no cohort of an arc needs two round trips to learn one. Its seeds name the holders, and send
// nothing else, since a whole app shares their uplinks. Then two holders send the proof, while the coordinator,
// whose uplink is the arc's busiest, is only greeted and handed the reads that wait. So a read costs one round trip
// more than it would have with the cohort known, and a write two.

const (
	// provers is how many holders are asked for the proof at once.
	provers = 2
	// smallDepth is that of a ring in which a seed is likely to hold the arc itself.
	smallDepth = 2
)

// ahead is the peer that a read was sent to before its cohort was known, and when.
type ahead struct {
	to wire.Key
	at time.Duration
}

// asksTheWay reports whether the lookup wants only addresses of its seeds.
func (l *lookup) asksTheWay() bool {
	return l.round == 0 && l.place.Depth > smallDepth && l.courier.isFirstContact(l.at)
}

// askOneToFetch has a page's write ask one seed for the proof, which that fetches sooner than a holder's door opens.
// Lookups that begin together choose different seeds, since a handshake has room for one proof.
func (l *lookup) askOneToFetch() {
	if connector, can := l.courier.host.(host.Connector); can && connector.UsesDoors() && l.forWrite {
		if i := len(l.courier.lookups); i < min(paths, len(l.spare)) { // the first seed is left to answer at once
			l.spare[i].terse = false
		}
	}
}

func (c *Courier) isFirstContact(at ring.Position) bool {
	m := c.locate(at)
	return m.Known == lineage.Brief && m.Wants == wire.WantsShort
}

// approach continues a path whose last peer has named the holders, coordinator first. Each path chooses at most one
// of the provers, so one liar cannot choose both.
func (l *lookup) approach(holders, others []wire.Hint) {
	coordinator, holders := holders[0], slices.Concat(holders[1:], holders[:1])
	if l.proving() < provers {
		if next := slices.IndexFunc(holders, l.try); next >= 0 {
			l.hops[len(l.hops)-1].holder, holders = true, holders[next+1:]
		}
	}
	if !l.greeted && l.courier.client {
		l.greeted = true
		l.ask(step{coordinator, true})
		l.sendReadsAhead(coordinator)
	}
	first := min(len(holders), 1)
	l.spare = slices.Concat(stepsTo(holders[:first]), stepsTo(others[:min(len(others), 1)]), l.spare, stepsTo(holders[first:]), stepsTo(others))
	if !slices.ContainsFunc(l.hops, func(h hop) bool { return h.open && !h.terse }) {
		l.advance(1)
	}
}

func (l *lookup) proving() (holders int) {
	for _, h := range l.hops {
		if h.open && h.holder {
			holders++
		}
	}
	return holders
}

// sendReadsAhead sends none to an arc that the courier has used, since each must say how far it has seen that get.
func (l *lookup) sendReadsAhead(coordinator wire.Hint) {
	c, m := l.courier, &wire.Read{Position: l.at, Cohort: lineage.Brief}
	if len(coordinator.Addr) > maxAddrBytes || c.hasStoredSeen(l.at) || slices.ContainsFunc(c.routes.Values(), func(r *route) bool { return r.cohort.Arc.Contains(l.at) }) {
		return
	}
	for _, e := range l.waiters {
		if e.kind == kindRead && e.at == l.at && e.twin == nil && len(m.Queries) < maxHints {
			e.ahead, e.sent, m.Queries = ahead{coordinator.ID, c.host.Elapsed()}, true, append(m.Queries, *e.query)
		}
	}
	if len(m.Queries) > 0 {
		c.host.Send(host.Addr{ID: coordinator.ID, Dial: coordinator.Addr}, m)
	}
}

// takeOver counts a read that went ahead as asked of its voter, if that coordinates. Any other drops it.
func (r *route) takeOver(e *Errand) {
	if voter := r.seatOf(e.ahead.to); e.ahead.to != (wire.Key{}) && voter == r.leader() {
		e.asked, e.began, r.solicited = e.asked|voter, e.ahead.at, r.solicited|voter
	}
	e.ahead = ahead{}
}
