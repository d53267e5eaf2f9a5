package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter that doubts its disk may need the word of every member. But two public peers get no relay, and may have no
// path, as behind one router. So the members pass its questions on, and the answers back. Those are signed, and name
// the asker's nonces, so a member in between can only drop them.

const (
	// asksBeforeProxy take about a second.
	asksBeforeProxy = 3
	// The receiver charges what is passed on to this peer, so a liar must not be able to have it send much.
	proxyBytesPerSecond = 50_000
)

// askByProxy sends the open queries through one of the members that have answered, each in its turn.
func (rc *recovery) askByProxy(h *holding, r *roll) {
	open := r.Open()
	proxies := slices.DeleteFunc(h.cohort.Members(), func(m wire.Member) bool {
		return m.ID == rc.self || slices.ContainsFunc(open, func(query *wire.HaltQuery) bool { return query.Member == m.ID })
	})
	if r.asks < asksBeforeProxy || len(proxies) == 0 || h.replica == nil {
		return
	}
	for i, query := range open {
		rc.send(proxies[(r.asks+i)%len(proxies)].ID, &wire.RollCall{Query: *query, Probe: h.replica.Probe()})
	}
}

func (rc *recovery) onRollCall(from host.Sender, call *wire.RollCall) {
	h := rc.arcs.holdingOf(call.Probe.Cohort)
	switch {
	case !from.IsPeer():
	case call.Query.Member == rc.self:
		rc.onHaltQuery(from, &call.Query)
		if h != nil && h.replica != nil && call.Probe.Asker == call.Query.Asker {
			h.replica.Receive(from.ID, &call.Probe)
		}
	case call.Query.Asker == from.ID:
		rc.passOn(h, from.ID, call.Query.Member, call)
	}
}

// passOn sends one member's message to another.
func (rc *recovery) passOn(h *holding, from, to wire.Key, m wire.Message) {
	cost := time.Duration(m.Msgsize()) * time.Second / proxyBytesPerSecond
	if h != nil && to != rc.self && h.cohort.Has(from) && h.cohort.Has(to) && rc.proxied.Take(rc.Host.Elapsed(), cost, time.Second) {
		rc.send(to, m)
	}
}
