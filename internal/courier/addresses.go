package courier

import "time"

const (
	// addressLife is how often a client in use asks where an arc's voters listen. A coordinator that serves
	// it says nothing of the others, who may all have moved by the time that they are needed.
	addressLife = time.Minute
	// It asks only so many arcs in that time, or in a large ring most requests would bring a question. Any live peer can find the rest.
	addressArcs = 8
)

// keepAddresses follows a proof. A client that only watches is not in use.
func (r *route) keepAddresses(e *Errand, now time.Duration) {
	c := r.courier
	if !c.client || now < r.nextAddresses || e.kind == kindRead && e.query.IsCheck() {
		return
	}
	if r.nextAddresses != 0 { // the first came with the cohort
		if !c.addressAsks.Take(now, addressLife/addressArcs, addressLife) {
			return
		}
		r.solicited |= r.leader()
		c.host.Send(c.book.addr(r.id(r.leader())), c.locate(e.at))
	}
	r.nextAddresses = now + addressLife
}
