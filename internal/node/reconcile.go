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
func (n *Node) reconcile(at ring.Position, from wire.Key) {
	newest := n.directory.At(at)
	if newest == nil {
		return
	}
	older := n.overlapping(newest.Arc.Arc)
	if slices.ContainsFunc(older, func(h *holding) bool { return !newest.Outranks(h.cohort.Cohort) }) {
		n.questionRival(newest, older)
		return
	}
	if len(older) == 0 && newest.Has(n.self) && (!n.planner.TooFar(newest.Arc.Arc) || holdings{n}.Keeps(newest.Arc.Arc)) {
		n.copyAfresh(newest)
	}
	for _, h := range older {
		if h.halted() && h.replica.Frozen() && newest.Generation == h.cohort.Generation {
			n.reviewFork(h, at)
			continue
		}
		if h.outdated == nil {
			h.outdated = host.NewAlarm(n.Host, func() { n.giveUpReplay(h, at) })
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

func (n *Node) giveUpReplay(h *holding, at ring.Position) {
	newest := n.directory.At(at)
	if newest == nil || !newest.Outranks(h.cohort.Cohort) {
		return
	}
	if h.replica != nil {
		h.replica.CheckDescent(newest)
	}
	holdsBack := func(h *holding) bool {
		return h.forked() && newest.Generation == h.cohort.Generation || !n.mayGiveUp(h, newest, func() { n.giveUpReplay(h, at) })
	}
	switch runs := canRun(&newest.Cohort.Cohort); {
	case h.forked() && newest.Generation == h.cohort.Generation:
	case runs && n.revive(h, newest):
	case runs && h.replica != nil && h.replica.Base().Height > h.outdatedHeight && newest.Generation == h.cohort.Generation:
		n.reconcile(at, n.self)
	case runs && n.awaitsSuccessor(h, newest):
		n.reconcile(at, n.self)
	case runs && (newest.Has(n.self) || !h.cohort.Has(n.self) && newest.Arc == h.cohort.Arc):
		if !slices.ContainsFunc(n.overlapping(newest.Arc.Arc), holdsBack) {
			n.copyAfresh(newest)
		}
	case !holdsBack(h):
		n.drop(h, newest.Cohort)
	}
}

// drop releases a holding's data, which stays on the disk as a head start for a later copy.
func (n *Node) drop(h *holding, newest *lineage.Cohort, with ...kv.Change) {
	bytes := h.bytes()
	n.Log.Info("gave up an arc", "arc", h.arc(), "epoch", h.cohort.Epoch)
	n.unhold(h)
	changes := append(noteLastHeld(h.cohort.Cohort, n.wasBlank(h)), n.release(h.arc(), newest, bytes))
	n.Disk.Write(append(changes, with...), blocklog.Records(h.cohort.ID))
	for _, rest := range outside(h.arc(), newest.Arc.Arc) {
		n.lookUp(rest.Start) // the peer may have a seat in another part
	}
}

// copyAfresh starts to hold a cohort's arc from a verified copy, in place of older holdings.
func (n *Node) copyAfresh(cohort *lineage.Proved) {
	if !canRun(&cohort.Cohort.Cohort) || n.sawEnd(cohort.Cohort) || n.oneSliverTooMany(cohort.Arc.Arc, 0) {
		return
	}
	older := n.overlapping(cohort.Arc.Arc)
	if len(older) == 1 && older[0].whole() && older[0].arc().Covers(cohort.Arc.Arc) {
		if h := older[0]; h.goal().ID != cohort.ID {
			n.replace(h, cohort)
		}
		return
	}
	lost := len(older) == 0 && cohort.Has(n.self) && !holdings{n}.Keeps(cohort.Arc.Arc)
	changes, cleared := n.supersede(cohort, older)
	if lost {
		changes = append(changes, n.regain(cohort.Arc.Arc)...)
	}
	for _, h := range older {
		n.unhold(h)
	}
	n.Disk.Write(changes, cleared...)
	n.startCopy(n.hold(cohort))
}

// supersede returns the write that gives up older holdings for a copy of a cohort's arc.
func (n *Node) supersede(cohort *lineage.Proved, older []*holding) (changes []kv.Change, cleared []kv.Range) {
	blank := !n.signedNothingIn(cohort.Cohort)
	for _, h := range older {
		blank = blank && n.wasBlank(h)
		changes = append(changes, noteLastHeld(h.cohort.Cohort, n.wasBlank(h))...)
		changes = append(changes, n.release(h.arc(), cohort.Cohort, h.bytes()))
		cleared = append(cleared, blocklog.Records(h.cohort.ID))
		for _, rest := range outside(h.arc(), cohort.Arc.Arc) {
			n.lookUp(rest.Start)
		}
	}
	changes = append(changes, n.reclaim(cohort.Arc.Arc)...)
	return append(changes, blocklog.Remember(cohort.ID, blank), save(recordOf(wire.DutyCopy, cohort))), cleared
}

// startCopy fills a holding that has no whole copy.
func (n *Node) startCopy(h *holding) {
	n.Log.Info("copying", "arc", h.arc(), "epoch", h.cohort.Epoch)
	h.copy = n.copier.Start(h.cohort.Cohort, func(base wire.Base) { n.copied(h, base) })
}

func (n *Node) copied(h *holding, base wire.Base) {
	installed, cleared := blocklog.Install(&base)
	n.Disk.Write(append(installed, save(recordOf(wire.DutyFollow, h.cohort)), n.scrubTurn(h.arc())), cleared...)
	n.Disk.AfterSync(func() {})
	n.Log.Info("copied", "arc", h.arc(), "height", base.Height)
	h.copy, h.predecessor = nil, nil
	h.stopBackfill()
	n.open(h)
	n.completeAncestry(h)
}
