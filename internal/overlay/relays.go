package overlay

import (
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer that only dials out keeps links to the public peers around it, so those are its relays. Anyone who knows its
// position can name them: nothing is reserved or published, and nothing goes stale when one of them leaves.

// maxRelays is more than may lie in a cohort.
const maxRelays = 8

// LimitRelaying is that of host.DialBacks.
func (o *Overlay) LimitRelaying(metered bool, copyBytesPerSecond uint64, fellows ...wire.Key) {
	if o.cfg.DialBacks != nil {
		o.cfg.DialBacks.LimitRelaying(metered, copyBytesPerSecond, fellows...)
	}
}

// relaysOf puts last those that offer to store nothing, since they may be metered.
func (t *table) relaysOf(e *entry) (relays []host.Addr) {
	var unwilling []host.Addr
	for _, relay := range t.closest(e.position, maxRelays, (*entry).worthAsking) {
		if relay.reach > 0 {
			relays = append(relays, relay.to())
		} else {
			unwilling = append(unwilling, relay.to())
		}
	}
	return append(relays, unwilling...)
}

// addrOf names the relays of a peer that cannot be dialled.
func (t *table) addrOf(e *entry) host.Addr {
	if e.public || !e.placed || e == t.self {
		return e.to()
	}
	dial, known := t.relayed[e]
	if !known {
		dial = host.Via(t.relaysOf(e), math.MaxInt)
		t.relayed[e] = dial
	}
	return host.Addr{ID: e.id, Dial: dial}
}

// HintFor is how others may reach a peer. Its address is empty if none is known.
func (o *Overlay) HintFor(id wire.Key) wire.Hint {
	dial := o.Addr(id).Dial
	if e := o.table.byID[id]; e != nil && e.placed && !e.public {
		relays := o.table.relaysOf(e)
		if self := o.table.self; self.public && e.linked {
			relays = slices.Insert(relays, 0, self.to())
		}
		dial = host.Via(relays, maxAddrBytes)
	}
	return wire.Hint{ID: id, Addr: dial}
}

// Beyond lists up to n live peers nearest p that only dial out, if this is one of the last public peers on the way there.
func (o *Overlay) Beyond(p ring.Position, n int) (hints []wire.Hint) {
	t := o.table
	if !t.span.contains(p) {
		return nil
	}
	last := t.closest(p, 2*guardsPerSide, (*entry).livePublic)
	if len(last) == 2*guardsPerSide && p.Compare(last[len(last)-1].position, t.self.position) < 0 {
		return nil
	}
	for _, e := range t.closest(p, n, func(e *entry) bool { return e.state == up && !e.public && e.reach > 0 }) {
		hints = append(hints, o.HintFor(e.id))
	}
	return hints
}
