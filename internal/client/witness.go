package client

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A request for a locked key meets the same silence as one for an arc that is out. So one that is
// late also reads a key that cannot exist, and its error blames the arc only if that got no answer either.

// witness follows those reads of an arc.
type witness struct {
	open bool
	// served is when the last one that got an answer was sent, or 0.
	served time.Duration
}

// late is told of each arc that a request still waits for. An arc has one witness at a time, and none if it has given a reason.
func (r *request) late(p courier.Progress) {
	c := r.client
	name, ok := r.nameIn(p.Arc)
	if !ok || !p.Located || p.Out || p.Overloaded || r.left() > r.timeout/2 || r.left() <= 0 || c.witnesses[p.Arc].open || r.witnessed(p) {
		return
	}
	asked, served := c.host.Elapsed(), c.witnesses[p.Arc].served
	c.witnesses[p.Arc], name.Key = witness{open: true, served: served}, host.NewID(c.host)
	within(c, r.left(),
		func(answered func(courier.Delivery)) *courier.Errand {
			return c.courier.Read(name.Position(c.keys.app), absentQuery(c.keys.app, name), answered)
		},
		func(d courier.Delivery) (bool, error) { return d.Cohort.Arc.Arc == p.Arc, nil },
		func(answered bool, _ error) {
			if answered {
				served = asked
			}
			c.witnesses[p.Arc] = witness{served: served}
		})
}

func absentQuery(app wire.ID, name wire.Name) wire.Query {
	return wire.Query{App: app, Ops: []wire.Op{{Kind: wire.OpGet, Name: name}}}
}

// witnessed reports whether an arc has proved an answer in the second half of the request's time.
func (r *request) witnessed(p courier.Progress) bool {
	return r.client.witnesses[p.Arc].served >= r.deadline-r.timeout/2
}

// stuck says why a request's time ran out.
func (r *request) stuck(code Code, p courier.Progress) *Error {
	if !p.Located || p.Out || p.Overloaded || !r.witnessed(p) {
		return stuck(code, p)
	}
	e := Errorf(code, "arc %s answers reads of other keys, but did not answer this request in time: "+
		"a key may be locked by a transaction that waits for another arc, or the request or its answer may be slow to carry", p.Arc)
	e.Arc, e.Answered, e.Voters = p.Arc.String(), max(p.Answered, p.Need), p.Voters
	return e
}
