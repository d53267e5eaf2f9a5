package node

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// arcs keeps the list of holdings, and takes each through its life: copied, opened, moved into the next epoch, and given up.
type arcs struct {
	*services
	arcsNeeds

	holdings []*holding
	// settle runs what follows from a change of holdings, outside the event that made it.
	settle   *host.Alarm
	stopping bool
	departure
}

type arcsNeeds struct {
	storage interface {
		allLeftovers() []*wire.Holding
		archived(cohort wire.Hash) *wire.Holding
		awaitsSuccessor(h *holding, next *lineage.Proved) bool
		bequeath(heir *lineage.Proved) kv.Change
		heir(id wire.Hash) *lineage.Cohort
		keeps(arc ring.Arc) bool
		loadLeftover(record *wire.Holding)
		noteLeftover(record *wire.Holding) kv.Change
		oneSliverTooMany(arc ring.Arc, bytes uint64) bool
		reclaim(arc ring.Arc) (changes []kv.Change)
		release(arc ring.Arc, asOf *lineage.Cohort, bytes uint64) kv.Change
		sawEnd(cohort *lineage.Cohort) bool
		scrubTurn(arc ring.Arc) kv.Change
		trimArchives(arc ring.Arc)
		watchRelease()
	}
	ancestry interface {
		completeAncestry(h *holding)
		mayGiveUp(h *holding, later *lineage.Proved, retry func()) bool
		predecessorAfter(h *holding, end uint64) *predecessor
		predecessorOfCopy(cohort *lineage.Proved, base wire.Base) *predecessor
		reviewFork(h *holding, at ring.Position)
		stayFor(milestones int)
	}
	recovery interface {
		checkArcsAround(find arcFinder, done func(all bool))
		doubtDisk(records []*wire.Holding)
		drowsy() bool
		haltReplaced()
		moved(h *holding)
		questionRival(rival *lineage.Proved, holdings []*holding)
		regain(arc ring.Arc) []kv.Change
		revive(h *holding, revived *lineage.Proved) bool
	}
	locator interface {
		askUnseenFellows(h *holding)
		loadSeats()
		lookUp(p ring.Position)
		newestAt(p ring.Position) *lineage.Proved
		notePath(cohort *lineage.Proved)
		noteSeat(cohort *lineage.Cohort)
		redirect(clients []host.Addr, cohort *lineage.Proved)
	}
	router  interface{ replayParked() }
	bridges interface{ reviewSoon() }
}

// holdingFinder is how the other parts look holdings up.
type holdingFinder interface {
	all() []*holding
	holdingAt(p ring.Position) *holding
	holdingOf(cohort wire.Hash) *holding
	holdingWhere(match func(*holding) bool) *holding
	overlapping(arc ring.Arc) []*holding
}

func (as *arcs) all() []*holding { return as.holdings }

func (as *arcs) settleSoon() { as.settle.Within(0) }

func (as *arcs) holdingAt(p ring.Position) *holding {
	return as.holdingWhere(func(h *holding) bool { return h.arc().Contains(p) })
}

func (as *arcs) holdingOf(cohort wire.Hash) *holding {
	return as.holdingWhere(func(h *holding) bool { return h.cohort.ID == cohort })
}

func (as *arcs) holdingWhere(match func(*holding) bool) *holding {
	if i := slices.IndexFunc(as.holdings, match); i >= 0 {
		return as.holdings[i]
	}
	return nil
}

func (as *arcs) overlapping(arc ring.Arc) []*holding {
	return slices.DeleteFunc(slices.Clone(as.holdings), func(h *holding) bool { return !h.arc().Overlaps(arc) })
}

func (as *arcs) eachReplica(visit func(*replica.Replica)) {
	for _, h := range slices.Clone(as.holdings) { // a block may end an epoch
		if h.replica != nil {
			visit(h.replica)
		}
	}
}

func (as *arcs) parcelsChanged() { as.eachReplica((*replica.Replica).ParcelsChanged) }

func (as *arcs) peerChanged(id wire.Key) {
	for _, h := range as.holdings {
		if h.replica != nil {
			h.replica.PeerChanged(id)
		}
	}
	as.settleSoon()
}

func (as *arcs) hold(cohort *lineage.Proved) *holding {
	h := &holding{cohort: cohort}
	as.holdings, as.placeless = append(as.holdings, h), false
	as.directory.Add(cohort)
	as.locator.notePath(cohort)
	as.locator.noteSeat(cohort.Cohort)
	as.settleSoon()
	return h
}

// unhold stops a holding's work, and leaves the disk to the caller.
func (as *arcs) unhold(h *holding) {
	as.watches.ReviewSoon()
	as.holdings = slices.DeleteFunc(slices.Clone(as.holdings), func(other *holding) bool { return other == h })
	h.stop()
	if h.outdated != nil {
		h.outdated.Close()
	}
	as.settleSoon()
	// The overlay keeps its links until it is clear that no next epoch takes the arc over.
	as.Host.After(0, func() {
		if as.holdingWhere(func(other *holding) bool { return other.arc() == h.arc() }) == nil {
			as.overlay.Unwatch(h.arc())
		}
	})
}

// settleFinisher gives each voter the finisher that suits its role.
func (as *arcs) settleFinisher(h *holding) {
	seat := h.cohort.Seat(as.self)
	switch r := h.replica; {
	case r == nil || seat < 0 || h.halted():
		h.stopFinisher()
	case h.finisher != nil && h.finisher.Leads() == r.Leading():
	case r.Leading():
		h.stopFinisher()
		h.finisher = commit.NewFinisher(as.Host, as.courier, as.Disk, h.arc())
	default:
		h.stopFinisher()
		h.finisher = commit.NewBackupFinisher(as.Host, as.courier, as.Disk, h.arc(), seat)
	}
}

func (as *arcs) settleHoldings() {
	for _, h := range as.holdings {
		r, coordinator := h.replica, h.cohort.Coordinator(0)
		if r != nil {
			coordinator = r.Coordinator()
			as.locator.redirect(r.Displaced(), h.cohort)
			as.noteOutage(h)
			as.recovery.moved(h)
		}
		if coordinator != h.watched {
			h.watched = coordinator
			as.overlay.Watch(h.arc(), h.goal().Members(), coordinator)
		}
		as.settleFinisher(h)
		if as.stopping && r != nil && r.Resign() {
			as.settle.Within(250 * time.Millisecond)
		}
	}
	as.storage.watchRelease()
	as.seekPlaces()
	if as.ceiling() == 0 {
		as.limitRelaying()
	}
	as.router.replayParked()
	as.watches.ReviewSoon()
	as.bridges.reviewSoon()
	as.planner.Changed()
}

// ended moves a holding whose epoch is over into the next, or releases it. One write does it
// all, so that a crash leaves the peer in one epoch or the other.
func (as *arcs) ended(h *holding, end *wire.Cert, next []*lineage.Cohort) {
	r, old, before := h.replica, h.cohort, as.ancestry.predecessorAfter(h, next[0].Start.Height)
	as.unhold(h)
	archive := recordOf(wire.DutyArchive, &lineage.Proved{Cohort: old.Cohort})
	changes := []kv.Change{erase(recordOf(wire.DutyFollow, old)), as.storage.noteLeftover(archive)}
	changes = append(changes, as.noteLastHeld(old.Cohort, r.Blank())...)
	var kept []*lineage.Proved
	all := old.Heirs(as.Trust, end, next...)
	for _, proved := range all {
		cohort := proved.Cohort
		as.directory.Add(proved)
		surplus := len(next) > 1 && as.storage.oneSliverTooMany(cohort.Arc.Arc, cohort.Start.Bytes)
		// A learner follows on until placement stops it.
		if canRun(&cohort.Cohort) && !surplus && (cohort.Has(as.self) || !old.Has(as.self) || as.planner.Lingers(r, cohort)) {
			kept = append(kept, proved)
			changes = append(append(changes, blocklog.Begin(cohort, r.Blank())...), blocklog.Inherit(as.Disk, cohort), save(recordOf(wire.DutyFollow, proved)))
		} else {
			changes = append(changes, as.storage.bequeath(proved))
		}
	}
	as.Disk.Write(changes)
	as.Disk.AfterSync(func() {}) // others give up the old epoch on hearing that this peer holds the new
	as.storage.trimArchives(old.Arc.Arc)
	as.ancestry.stayFor(len(blocklog.PastOf(old.Cohort).Bearing(as.Disk, 1, math.MaxUint64, blocklog.MaxMilestones/8))) // newcomers page only once they are members
	as.Log.Info("epoch ended", "arc", old.Arc.Arc, "epoch", old.Epoch, "arcs_after", len(next), "arcs_kept", len(kept))
	for _, proved := range kept {
		next := as.hold(proved)
		next.replica, next.predecessor = r.Succeed(proved), before
		as.ancestry.completeAncestry(next)
	}
	displaced := r.Displaced()
	for _, proved := range all {
		as.locator.redirect(displaced, proved)
		as.Host.After(0, func() { as.reconcile(proved.Arc.Start, as.self) })
	}
}

// limitRelaying has a peer that offers nothing still join up the voters of its arcs. One that restarts must hear from the rest.
func (as *arcs) limitRelaying() {
	var fellows []wire.Key
	for _, h := range as.holdings {
		if h.cohort.Seat(as.self) >= 0 {
			fellows = append(fellows, idsOf(h.cohort.Members())...)
		}
	}
	as.overlay.LimitRelaying(as.ceiling() == 0, as.UploadBytesPerSecond, fellows...)
}

func (as *arcs) resign() {
	as.stopping = true
	as.settleSoon()
}

func (as *arcs) upkeep(prune bool) {
	for _, h := range as.holdings {
		if h.replica == nil || !h.replica.Current() || h.halted() || h.descent.disputed || as.overlay.Down(h.replica.Coordinator()) {
			as.locator.lookUp(h.arc().Start) // its whole cohort may have been replaced
		}
		as.tryOtherParts(h)
		if h.replica != nil {
			h.replica.Compare()
			as.ancestry.completeAncestry(h)
			as.locator.askUnseenFellows(h)
			if prune {
				h.replica.Prune()
			}
		}
		if prune && h.finisher != nil {
			h.finisher.Tidy()
		}
	}
}

func (as *arcs) warnings() (warnings []warning) {
	for _, h := range as.holdings {
		switch r := h.replica; {
		case r != nil && r.Blank() && h.cohort.Seat(as.self) >= 0 && as.Host.Elapsed() > startGrace:
			warnings = append(warnings, warning{h, behind, fmt.Sprintf(
				"this peer does not vote in arc %s: its disk lacks what it may have signed, and it needs to hear from %d other voters whose disks are whole. "+
					"Start them. If there are too few, the stewards run `ringcohort recover '%[1]s'`", h.arc(), h.cohort.Quorum())})
		case r != nil && h.copy == nil && r.Starved() && !r.Current(),
			h.lapsed() && r.AwaitsBlocks() && r.Out() && as.Host.Elapsed() > startGrace:
			warnings = append(warnings, warning{h, behind, fmt.Sprintf(
				"this peer lacks saved writes of arc %s, and too few voters have them, as when many homes are restored from backups. "+
					"Start every holder. If the arc still refuses, stop the peers that give this warning, and have the stewards run `ringcohort recover '%[1]s'`", h.arc())})
		case r != nil && r.Out() && as.Host.Elapsed() > startGrace && h.cohort.Has(as.self): // nobody owes a learner word of a handoff
			warnings = append(warnings, warning{h, outOfTouch, fmt.Sprintf(
				"arc %s refuses its keys: this peer reaches %d of its %d voters and %d are needed. Check the network and start the missing peers. "+
					"If they are gone for good, the stewards run `ringcohort recover '%[1]s'`",
				h.arc(), r.Reachable(), len(h.cohort.Voters), h.cohort.Quorum())})
		}
	}
	return warnings
}
