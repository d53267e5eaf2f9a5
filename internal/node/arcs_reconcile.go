package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// replayWait is how long a holding whose epoch is over may go without getting a block before
// it is copied afresh.
const replayWait = 3 * time.Second

// reconcile acts on the newest cohort known at a position. A holding in an older epoch first
// tries to get there by blocks, which from may have.
func (as *arcs) reconcile(at ring.Position, from wire.Key) {
	newest := as.directory.At(at)
	if newest == nil {
		return
	}
	older := as.overlapping(newest.Arc.Arc)
	if slices.ContainsFunc(older, func(h *holding) bool { return !newest.Outranks(h.cohort.Cohort) }) {
		as.recovery.questionRival(newest, older)
		return
	}
	if len(older) == 0 && newest.Has(as.self) && (!as.planner.TooFar(newest.Arc.Arc) || as.storage.keeps(newest.Arc.Arc)) {
		as.copyAfresh(newest)
	}
	for _, h := range older {
		if h.halted() && h.replica.Frozen() && newest.Generation == h.cohort.Generation {
			as.ancestry.reviewFork(h, at)
			continue
		}
		if h.outdated == nil {
			h.outdated, h.heading = host.NewAlarm(as.Host, func() { as.giveUpReplay(h, h.heading) }), at
		}
		if h.thwarted && newest.Has(as.self) && !newest.Arc.Contains(h.heading) && !h.awaitsVouchedCopy() {
			h.heading, h.thwarted = at, false
		}
		r := h.replica
		if r == nil || newest.Generation != h.cohort.Generation {
			h.outdated.Within(0)
			continue
		}
		h.outdatedHeight = r.Base().Height
		h.outdated.Within(replayWait)
		if i := slices.IndexFunc(newest.Links, func(l wire.Link) bool { return l.End.Vote.Cohort == h.cohort.ID }); i >= 0 {
			r.Observe(from, &newest.Links[i].End)
		} else {
			r.CatchUp()
		}
	}
}

func (h *holding) awaitsVouchedCopy() bool { return h.copy != nil && h.copy.Vouched() }

// tryOtherParts keeps a holding whose arc has split from waiting for a part that is out.
func (as *arcs) tryOtherParts(h *holding) {
	if h.thwarted = h.outdated != nil && !h.awaitsVouchedCopy() && h.arc().Contains(h.heading); h.thwarted {
		for _, rest := range outside(h.arc(), as.locator.newestAt(h.heading).Arc.Arc) {
			as.locator.lookUp(rest.Start)
		}
	}
}

func (as *arcs) giveUpReplay(h *holding, at ring.Position) {
	newest := as.directory.At(at)
	if newest == nil || !newest.Outranks(h.cohort.Cohort) {
		return
	}
	if h.copy != nil && h.copy.Verified() { // it needs nobody's help to end, and the next may
		h.outdated.Within(replayWait)
		return
	}
	if h.replica != nil {
		h.replica.CheckDescent(newest)
	}
	holdsBack := func(h *holding) bool {
		return h.forked() && newest.Generation == h.cohort.Generation || !as.ancestry.mayGiveUp(h, newest, func() { as.giveUpReplay(h, at) })
	}
	switch runs := canRun(&newest.Cohort.Cohort); {
	case h.forked() && newest.Generation == h.cohort.Generation:
	case runs && as.recovery.revive(h, newest):
	case runs && h.replica != nil && h.replica.Base().Height > h.outdatedHeight && newest.Generation == h.cohort.Generation:
		as.reconcile(at, as.self)
	case runs && as.storage.awaitsSuccessor(h, newest):
		as.reconcile(at, as.self)
	case runs && (newest.Has(as.self) || !h.cohort.Has(as.self) && newest.Arc == h.cohort.Arc):
		if !slices.ContainsFunc(as.overlapping(newest.Arc.Arc), holdsBack) {
			as.copyAfresh(newest)
		}
	case !holdsBack(h):
		as.drop(h, newest.Cohort)
	}
}

// drop releases a holding's data, which stays on the disk as a head start for a later copy.
func (as *arcs) drop(h *holding, newest *lineage.Cohort, with ...kv.Change) {
	bytes := h.bytes()
	as.Log.Info("gave up an arc", "arc", h.arc(), "epoch", h.cohort.Epoch)
	as.unhold(h)
	changes := append(as.noteLastHeld(h.cohort.Cohort, as.wasBlank(h)), as.storage.release(h.arc(), newest, bytes))
	as.Disk.Write(append(changes, with...), blocklog.Records(h.cohort.ID))
	for _, rest := range outside(h.arc(), newest.Arc.Arc) {
		as.locator.lookUp(rest.Start) // the peer may have a seat in another part
	}
}

// renounce ends the holding of a made-up cohort. One that was only on its way there keeps its data.
func (as *arcs) renounce(madeUp wire.Hash, inOffice *lineage.Cohort) {
	switch h := as.holdingWhere(func(h *holding) bool { return h.goal().ID == madeUp }); {
	case h == nil:
	case h.leadsTo(inOffice):
		as.replace(h, h.cohort)
	case !h.halted():
		as.drop(h, inOffice)
	}
}

// copyAfresh starts to hold a cohort's arc from a verified copy, in place of older holdings.
func (as *arcs) copyAfresh(cohort *lineage.Proved) {
	if !cohort.Traced() || !canRun(&cohort.Cohort.Cohort) || as.storage.sawEnd(cohort.Cohort) || as.storage.oneSliverTooMany(cohort.Arc.Arc, 0) {
		return
	}
	older := as.overlapping(cohort.Arc.Arc)
	if len(older) == 1 && older[0].whole() && older[0].arc().Covers(cohort.Arc.Arc) {
		if h := older[0]; h.goal().ID != cohort.ID {
			as.replace(h, cohort)
		}
		return
	}
	lost := len(older) == 0 && cohort.Has(as.self) && !as.storage.keeps(cohort.Arc.Arc)
	bequeathed := as.storage.heir(cohort.ID) != nil
	changes, cleared := as.supersede(cohort, older)
	if lost {
		changes = append(changes, as.recovery.regain(cohort.Arc.Arc)...)
	}
	for _, h := range older {
		as.unhold(h)
	}
	if bequeathed { // a copy would bring nothing new, and the peer could not vouch meanwhile
		installed, _ := blocklog.Install(new(blocklog.Start(cohort.Cohort)))
		as.Disk.Write(append(slices.Concat(changes, installed), blocklog.Inherit(as.Disk, cohort.Cohort), save(recordOf(wire.DutyFollow, cohort))))
		as.open(as.hold(cohort))
		return
	}
	as.Disk.Write(changes, cleared...)
	if cohort.Seat(as.self) >= 0 {
		as.Disk.AfterSync(func() {}) // or a crash would undo what its notes have earned it
	}
	as.startCopy(as.hold(cohort))
}

// supersede returns the write that gives up older holdings for a copy of a cohort's arc.
func (as *arcs) supersede(cohort *lineage.Proved, older []*holding) (changes []kv.Change, cleared []kv.Range) {
	blank := !as.signedNothingIn(cohort.Cohort)
	for _, h := range older {
		blank = blank && as.wasBlank(h)
		changes = append(changes, as.noteLastHeld(h.cohort.Cohort, as.wasBlank(h))...)
		changes = append(changes, as.storage.release(h.arc(), cohort.Cohort, h.bytes()))
		cleared = append(cleared, blocklog.Records(h.cohort.ID))
		for _, rest := range outside(h.arc(), cohort.Arc.Arc) {
			as.locator.lookUp(rest.Start)
		}
	}
	changes = append(changes, as.storage.reclaim(cohort.Arc.Arc)...)
	return append(changes, blocklog.Remember(cohort.ID, blank || as.mayHaveSignedIn(cohort.Cohort)), save(recordOf(wire.DutyCopy, cohort))), cleared
}

// startCopy fills a holding that has no whole copy.
func (as *arcs) startCopy(h *holding) {
	as.Log.Info("copying", "arc", h.arc(), "epoch", h.cohort.Epoch)
	h.copy = as.copier.Start(h.cohort.Cohort, func(base wire.Base) { as.copied(h, base) }).OrInherit(h.cohort)
}

func (as *arcs) copied(h *holding, base wire.Base) {
	installed, cleared := blocklog.Install(&base)
	as.Disk.Write(append(installed, save(recordOf(wire.DutyFollow, h.cohort)), as.storage.scrubTurn(h.arc())), cleared...)
	as.Disk.AfterSync(func() {})
	as.Log.Info("copied", "arc", h.arc(), "height", base.Height)
	h.copy, h.predecessor = nil, as.ancestry.predecessorOfCopy(h.cohort, base)
	h.stopBackfill()
	as.open(h)
	as.ancestry.completeAncestry(h)
}
