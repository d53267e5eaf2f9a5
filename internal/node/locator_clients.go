package node

import (
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Guide implements host.Guide.
func (n *Node) Guide(from host.Sender, m *wire.Locate) wire.Message {
	defer n.arcs.contain()
	n.recovery.noticeSleep()
	return n.locator.introduce(from, m)
}

// introduce answers a lookup. A holder gives a client the arc's time too, so that its first write need not probe for it.
// A coordinator also gives it to a peer, which may be fetching for a page.
func (lc *locator) introduce(from host.Sender, m *wire.Locate) *wire.Located {
	if m.Wants == wire.WantsNoProof || lc.leavesToHolders(m) || lc.mayBeFetch(from, m) && !lc.affordFetch(m.Position) {
		return lc.directions(m.Position)
	}
	located := lc.answer(m)
	if located.Holds && (!from.IsPeer() || lc.mayBeFetch(from, m)) {
		h := lc.arcs.holdingAt(m.Position)
		located.Time = cmp.Or(h.lastRun, h.replica.LastCommit())
	}
	return located
}

func isFirstLookup(m *wire.Locate) bool {
	return m.Wants == wire.WantsShort && m.Known == lineage.Brief
}

// leavesToHolders reports whether a lookup is a first one, of an arc that is not served here.
func (lc *locator) leavesToHolders(m *wire.Locate) bool {
	h := lc.arcs.holdingAt(m.Position)
	return isFirstLookup(m) && (h == nil || h.replica == nil)
}

// directions names an arc's coordinator, some of its other holders by lot, and then nearer peers in case those have gone.
func (lc *locator) directions(p ring.Position) *wire.Located {
	holders := lc.holdersAt(p)
	others := holders[min(len(holders), 1):]
	lc.Host.Rand().Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	direct := slices.DeleteFunc(slices.Clone(others), func(h wire.Hint) bool { return host.Relayed(h.Addr) })
	if len(direct) > 1 { // a relay would add a round trip
		holders = append(holders[:1], direct...)
	}
	holders = holders[:min(len(holders), hopWidth)]
	return &wire.Located{Position: p, Hints: slices.Concat(holders, lc.nextHops(p), lc.hopsBeyond(p)), Named: uint8(len(holders))}
}

func (lc *locator) holdersAt(p ring.Position) []wire.Hint {
	if h := lc.arcs.holdingAt(p); h != nil && h.replica != nil {
		return lineage.First(lc.holderHints(h.cohort.Cohort), h.replica.Coordinator())
	}
	lc.filler.noteAsked(p)
	if holders := lc.directory.Holders(p); len(holders) > 0 {
		return holders
	}
	if cohort := lc.newestAt(p); cohort != nil {
		return lineage.First(lc.holderHints(cohort.Cohort), cohort.Coordinator(0))
	}
	return nil
}
