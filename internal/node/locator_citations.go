package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Entries cite the results of other arcs, whose cohorts a voter may not know. A short proof rides with
// them. It gets a long one from that arc's own holders, since one sender's uplink could not serve all the voters in
// time, and asks the sender only for what is still missing.

const (
	// maxCitedArcs bounds the arcs that one message, or all that wait, can have a peer look up.
	maxCitedArcs = 64
	// maxWaitingBytes bounds the entries that wait for lineages.
	maxWaitingBytes = 4 << 20
)

// citation is an unknown cohort, and where its evidence says that it is.
type citation struct {
	cohort wire.Hash
	arc    ring.Arc
}

func (lc *locator) unknownIn(entries []wire.Entry) (unknown []citation) {
	for i := range entries {
		for j := range entries[i].Evidence {
			receipt := &entries[i].Evidence[j]
			if id := receipt.Cert.Vote.Cohort; len(unknown) < maxCitedArcs && len(receipt.Results) > 0 && lc.directory.Get(id) == nil &&
				!slices.ContainsFunc(unknown, func(c citation) bool { return c.cohort == id }) {
				unknown = append(unknown, citation{id, receipt.Results[0].Result.Arc.Arc})
			}
		}
	}
	return unknown
}

// pullCited gets the lineages of some cohorts, and then calls then, even if that has failed.
func (lc *locator) pullCited(from host.Addr, unknown []citation, then func()) {
	waiting := 1
	done := func() {
		if waiting--; waiting == 0 {
			then()
		}
	}
	for _, c := range unknown {
		pull := lc.courier.Pull
		if lc.Trust.AnchorAt(c.arc.Start).Cohort != c.cohort && lc.lookUpCited(c.arc) {
			pull = lc.courier.PullLater
		}
		if pull(from, c.cohort, c.arc, func() { lc.pullFromHolder(c, done) }) {
			waiting++
		}
	}
	done()
}

// pullFromHolder is the last resort for a cohort that has ended, as when a checkpoint has voided the sender's bridges to it.
func (lc *locator) pullFromHolder(c citation, then func()) {
	heir := lc.directory.At(c.arc.Start)
	if lc.directory.Get(c.cohort) != nil || heir == nil ||
		!lc.courier.Pull(lc.courier.Addr(heir.Coordinator(lc.Host.Rand().Uint64())), c.cohort, c.arc, then) {
		then()
	}
}

// lookUpCited looks for an arc of which no cohort is known, and reports whether it does. Each peer
// aims at a position of its own, so that they share the asking among the arc's holders.
func (lc *locator) lookUpCited(arc ring.Arc) bool {
	at := arc.Start | identity.Position(&lc.Card)<<32>>arc.Depth
	if lc.directory.At(at) != nil || len(lc.lookups) >= maxCitedArcs && lc.lookups[at] == nil {
		return false
	}
	lc.lookUp(at)
	return true
}

// submit gives entries to a holding's replica, and again later those that cite an unknown cohort.
func (lc *locator) submit(h *holding, from host.Sender, submit *wire.Submit) {
	h.replica.Submit(from, submit)
	unknown := lc.unknownIn(submit.Entries)
	if len(unknown) == 0 || h.cohort.Seat(lc.self) < 0 {
		return
	}
	if !submit.Relayed {
		lc.tellCited(h, unknown)
	}
	again := *submit
	again.Entries = slices.DeleteFunc(slices.Clone(submit.Entries), func(e wire.Entry) bool { return lc.unknownIn([]wire.Entry{e}) == nil })
	size := submit.Msgsize() // the entries keep the whole message in memory
	if lc.waitingBytes+size > maxWaitingBytes {
		lc.pullCited(from.Addr, unknown, func() {}) // the sender will try again
		return
	}
	lc.waitingBytes += size
	lc.pullCited(from.Addr, unknown, func() {
		lc.waitingBytes -= size
		if h := lc.arcs.holdingAt(again.Position); h != nil && h.replica != nil {
			h.replica.Submit(from, &again)
		}
	})
}

// tellCited has the other voters look arcs up at the same time, so that no block waits for them.
func (lc *locator) tellCited(h *holding, unknown []citation) {
	m := &wire.Cited{Cohort: h.cohort.ID}
	for _, c := range unknown {
		if lc.directory.At(c.arc.Start) == nil {
			m.Arcs = append(m.Arcs, wire.Arc{Arc: c.arc})
		}
	}
	if len(m.Arcs) == 0 || !lc.router.mayExplain(lc.self, unknown[0].cohort) {
		return
	}
	for _, voter := range h.cohort.Voters {
		if voter.ID != lc.self {
			lc.send(voter.ID, m)
		}
	}
}

// pullProposed gets the lineages that a voter's proposal, round of reads or chain needs.
func (lc *locator) pullProposed(h *holding, from wire.Key, m wire.Message) {
	var entries []wire.Entry
	switch m := m.(type) {
	case *wire.Proposal:
		entries = m.Block.Entries
	case *wire.Manifest, *wire.Shard:
		if h.replica != nil {
			from, entries = h.replica.Coordinator(), h.replica.TakeUnproved()
		}
	case *wire.DecidedRound:
		entries = m.Entries
	case *wire.Chain:
		if h.replica != nil { // the chain may have ended the epoch
			entries = h.replica.TakeUnproved()
		}
	}
	if unknown := lc.unknownIn(entries); len(unknown) > 0 && h.cohort.Seat(from) >= 0 {
		lc.pullCited(lc.overlay.Addr(from), unknown, func() { lc.arcs.eachReplica((*replica.Replica).Reconsider) })
	}
}
