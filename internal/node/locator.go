package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocksync"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// locator finds out which cohort holds a position, and proves that to others.
type locator struct {
	*services
	locatorNeeds

	lookups map[ring.Position]*courier.Errand
	// waitingBytes is the size of the entries that wait for the lineages of cohorts that they cite.
	waitingBytes int
	scout        scout
}

type locatorNeeds struct {
	arcs interface {
		holdingFinder
		eachReplica(visit func(*replica.Replica))
		reconcile(at ring.Position, from wire.Key)
		renounce(madeUp wire.Hash, inOffice *lineage.Cohort)
	}
	storage interface {
		allLeftovers() []*wire.Holding
		keepRivals(leftovers []*wire.Holding, inOffice *lineage.Cohort) (found bool)
		keepsSpareIn(arc ring.Arc) bool
		noteSuccessor(next *lineage.Cohort, holder wire.Key, cert *wire.Cert)
		redate(leftovers []*wire.Holding, inOffice *lineage.Cohort) (found bool)
	}
	ancestry interface{ questionUntraced(id wire.Hash) }
	recovery interface{ towardRival(h *holding) []wire.Hint }
	router   interface {
		mayExplain(peer wire.Key, cohort wire.Hash) bool
	}
	checkpoints interface{ storedSerial() uint64 }
}

// locatorState is what locator keeps for each holding.
type locatorState struct {
	// rollCall asks the fellow voters that have not been seen to sign.
	rollCall *blocksync.Inquiry
	// leave gives up a whole copy whose cohort a scout has disproved. It awaits the owner's word.
	leave func()
	// lastRun committed the last block that ran anything, or is nil.
	lastRun *wire.Cert
}

func (lc *locator) receive(from host.Sender, m wire.Message) (taken bool) {
	lc.scout.overhear(from, m)
	switch m := m.(type) {
	case *wire.Which:
		lc.onWhich(from, m)
	case *wire.LineageAsk:
		lc.Host.SendBulk(from.Addr, lc.provedCohort(m.Cohort).Page(lc.Trust, m))
	case *wire.LineagePage:
		lc.courier.TakePage(from.Addr, m)
	case *wire.Cited:
		if h := lc.arcs.holdingOf(m.Cohort); h != nil && h.cohort.Seat(from.ID) >= 0 {
			for _, arc := range m.Arcs {
				lc.lookUpCited(arc.Arc)
			}
		}
	case *wire.Located:
		lc.onLocated(from, m)
	default:
		return false
	}
	return true
}

const lookupLife = 20 * time.Second

// newestAt does not rely on the directory alone, which may have dropped a held cohort for room.
func (lc *locator) newestAt(p ring.Position) *lineage.Proved {
	known := lc.directory.At(p)
	if h := lc.arcs.holdingAt(p); h != nil && (known == nil || !known.Outranks(h.cohort.Cohort)) {
		return h.cohort
	}
	return known
}

// needsLineage covers every arc of which the peer has or is due any data, and, unless its link is metered, the one that it
// lies in: stewards find a lost cohort there.
func (lc *locator) needsLineage(c *lineage.Cohort) bool {
	return c.Has(lc.self) || !lc.Metered && c.Arc.Contains(identity.Position(&lc.Card)) ||
		lc.arcs.holdingWhere(func(h *holding) bool { return h.arc().Overlaps(c.Arc.Arc) }) != nil ||
		slices.ContainsFunc(lc.storage.allLeftovers(), func(record *wire.Holding) bool { return record.Arc.Overlaps(c.Arc.Arc) })
}

// locate is the answer for a fellow holder.
func (lc *locator) locate(p ring.Position, serial uint64, known wire.Hash) *wire.Located {
	return lc.answer(&wire.Locate{Position: p, Serial: serial, Known: known})
}

// redirection is the answer to a request that named the cohort known, and went astray.
func (lc *locator) redirection(p ring.Position, known wire.Hash) *wire.Located {
	return lc.answer(&wire.Locate{Position: p, Serial: lc.checkpoints.storedSerial(), Known: known, Wants: wire.WantsShort})
}

// answer says who holds a position, or who may know better. Only a holder proves that to a first lookup, which ends at one anyway.
func (lc *locator) answer(m *wire.Locate) *wire.Located {
	p := m.Position
	located := &wire.Located{Position: p}
	cohort := lc.newestAt(p)
	if h := lc.arcs.holdingAt(p); h != nil && (h.forked() || h.descent.disputed) && cohort.Generation == h.cohort.Generation && h.cohort.Follows(lc.Trust) {
		cohort = h.cohort // or the stewards could not find its history
	}
	if cohort != nil {
		located.Lineage = cohort.ProofFor(lc.Trust, m)
		located.Hints = lc.holderHints(cohort.Cohort)
		if h := lc.arcs.holdingOf(cohort.ID); h != nil && h.replica != nil {
			located.Holds, located.Term = true, h.replica.Term()
			located.Hints = append(lc.recovery.towardRival(h), located.Hints...)
			return located
		}
		if m.Wants == wire.WantsShort && m.Known == lineage.Brief {
			located.Lineage = nil
		}
		located.Hints = located.Hints[:min(len(located.Hints), hopWidth)]
	}
	located.Hints = slices.Concat(lc.nextHops(p), located.Hints, lc.hopsBeyond(p))
	return located
}

func (lc *locator) hintsFor(members []wire.Member) (hints []wire.Hint) {
	for _, member := range members {
		if addr := lc.overlay.Addr(member.ID).Dial; member.Public && addr != "" {
			hints = append(hints, wire.Hint{ID: member.ID, Addr: addr})
		}
	}
	return hints
}

// nextHops aims at the position, and also at its arc's centre, where the cohort is when the
// arc is wider than the peers that hold it.
func (lc *locator) nextHops(p ring.Position) []wire.Hint {
	hints := lc.overlay.Nearer(p, hopWidth)
	for _, hint := range lc.overlay.Nearer(lc.centreAt(p), hopWidth/2) {
		if !slices.Contains(hints, hint) {
			hints = append(hints, hint)
		}
	}
	return hints
}

func (lc *locator) redirect(clients []host.Addr, cohort *lineage.Proved) {
	if len(clients) == 0 {
		return
	}
	located := lc.redirection(cohort.Arc.Start, cohort.Previous)
	for _, client := range clients {
		lc.Host.Send(client, located)
	}
}

func (lc *locator) provedCohort(id wire.Hash) *lineage.Proved {
	if h := lc.arcs.holdingOf(id); h != nil {
		return h.cohort
	}
	return lc.directory.Get(id)
}

func (lc *locator) onWhich(from host.Sender, which *wire.Which) {
	if cohort := lc.provedCohort(which.Cohort); cohort != nil {
		lc.Host.Send(from.Addr, lc.locate(cohort.Arc.Start, which.Serial, which.Known))
	}
}

func (lc *locator) onLocated(from host.Sender, located *wire.Located) {
	if located.Lineage != nil {
		lc.directory.Witness(from.ID, &located.Lineage.Cohort)
	}
	lc.courier.PullRest(from.Addr, located, func(located *wire.Located) { lc.takeLocated(from, located) })
}

func (lc *locator) takeLocated(from host.Sender, located *wire.Located) {
	understood := true
	if located.Lineage != nil {
		if cohort, err := lc.directory.Learn(located.Lineage); err == nil {
			if cohort.Has(lc.self) || len(lc.arcs.overlapping(cohort.Arc.Arc)) > 0 || lc.storage.keepsSpareIn(cohort.Arc.Arc) {
				lc.takeHints(from, cohort, located.Hints)
			}
			if from.IsPeer() {
				lc.entry.Hear(from.ID, cohort, located)
			}
			if located.Holds {
				lc.storage.noteSuccessor(cohort.Cohort, from.ID, nil)
			}
			lc.arcs.reconcile(cohort.Arc.Start, from.ID)
			lc.arcs.eachReplica((*replica.Replica).Reconsider)
		} else if len(lc.arcs.overlapping(located.Lineage.Cohort.Arc.Arc)) > 0 {
			lc.lookUp(located.Lineage.Cohort.Arc.Start) // the proof may have begun from a cohort unknown here
			lc.ancestry.questionUntraced(located.Lineage.Cohort.Hash())
			understood = false
		}
	}
	if h := lc.arcs.holdingAt(located.Position); h != nil && h.replica != nil && understood {
		h.replica.Located(from.ID, located.Hints)
	}
	if from.IsPeer() {
		lc.courier.TakeLocated(from, located)
	}
}

// takeHints notes where another peer says that a proved cohort's members are.
func (lc *locator) takeHints(from host.Sender, cohort *lineage.Proved, hints []wire.Hint) {
	for _, hint := range hints {
		if from.IsPeer() && cohort.Has(hint.ID) {
			lc.overlay.Hint(from.ID, hint)
		}
	}
}

// lookUp asks the ring who holds a position. Whatever is learnt arrives through onLocated.
func (lc *locator) lookUp(p ring.Position) {
	if lc.lookups[p] != nil {
		return
	}
	errand := lc.courier.Locate(p, true, func(courier.Delivery) {})
	lc.lookups[p] = errand
	lc.Host.After(lookupLife, func() {
		errand.Cancel()
		delete(lc.lookups, p)
	})
}

func (lc *locator) upkeep(refresh bool) {
	lc.reviewPaths()
	// Knowing who holds its own position lets a peer end the lookups that reach it.
	if position := identity.Position(&lc.Card); lc.arcs.holdingAt(position) == nil && (refresh || lc.directory.At(position) == nil) && lc.drawsLookup() {
		lc.lookUp(position)
	}
}

// Lineages are too short to wait for until their checkpoint is quickLineage old. At longLineage they have a megabyte, and the mean wait is 20 upkeeps.
const quickLineage, longLineage = 36 * time.Hour, 720 * time.Hour

// drawsLookup has a peer that few can ask, and that knows no cohort at its position, wait by lot: the longer the lineage,
// the longer. Otherwise a whole ring's restart would have every resting phone fetch one at once.
func (lc *locator) drawsLookup() bool {
	age := min(lc.Host.Now().Sub(time.UnixMilli(int64(lc.Trust.Charter().Issued))), longLineage)
	return age <= quickLineage || lc.overlay.Public() || lc.directory.At(identity.Position(&lc.Card)) != nil ||
		lc.arcs.holdingWhere(func(*holding) bool { return true }) != nil || lc.Host.Rand().Int64N(int64(age)) < int64(quickLineage)
}
