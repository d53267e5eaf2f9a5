package node

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/blocksync"
	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// holding is one arc that the peer keeps, in one epoch. It has a replica, a copy, or both
// while the replica waits to be replaced.
type holding struct {
	cohort   *lineage.Proved
	replica  *replica.Replica
	copy     *handoff.Copy
	audit    *handoff.Copy
	finisher *commit.Finisher
	// replacement is set while the copy is to take the place of whole data.
	replacement *replacement
	descent     descent
	// backfill asks for the ancestry that a copy lacks.
	backfill *blocksync.Inquiry
	// page asks for some of the arc's older past.
	page *blocksync.Inquiry
	// predecessor is who both of those ask, for a while after a handoff.
	predecessor *predecessor
	// rollCall asks the fellow voters that have not been seen to sign.
	rollCall *blocksync.Inquiry
	// invited is when enough voters last asked the peer to copy the arc, or when this was first looked at.
	invited time.Duration
	// out is whether the arc lacked a super-majority when that was last looked at, and unsureUntil is a while after it last did.
	out         bool
	unsureUntil time.Duration
	// unscrubbed is set if the last audit came to no verdict.
	unscrubbed bool
	// watched is the coordinator that the overlay was last told of.
	watched wire.Key
	// outdated rings if the holding does not reach the end of its epoch by itself.
	outdated       *host.Alarm
	outdatedHeight uint64
	// successors has, for each cohort of the next epoch, a bit for each voter known to hold it.
	successors map[wire.Hash]uint64
	// finals are the statements that a halted holding passes on for members that only dial out.
	finals map[wire.Key]*wire.Final
	// canvasser is the steward who last sent a cue.
	canvasser host.Addr
}

func (h *holding) arc() ring.Arc { return h.cohort.Arc.Arc }

func (n *Node) holdingAt(p ring.Position) *holding {
	return n.holdingWhere(func(h *holding) bool { return h.arc().Contains(p) })
}

func (n *Node) holdingOf(cohort wire.Hash) *holding {
	return n.holdingWhere(func(h *holding) bool { return h.cohort.ID == cohort })
}

func (n *Node) holdingWhere(match func(*holding) bool) *holding {
	if i := slices.IndexFunc(n.holdings, match); i >= 0 {
		return n.holdings[i]
	}
	return nil
}

func (n *Node) overlapping(arc ring.Arc) []*holding {
	return slices.DeleteFunc(slices.Clone(n.holdings), func(h *holding) bool { return !h.arc().Overlaps(arc) })
}

func (n *Node) hold(cohort *lineage.Proved) *holding {
	h := &holding{cohort: cohort}
	n.holdings = append(n.holdings, h)
	n.directory.Add(cohort)
	n.noteSeat(cohort.Cohort)
	n.settle.Within(0)
	return h
}

// unhold stops a holding's work, and leaves the disk to the caller.
func (n *Node) unhold(h *holding) {
	n.holdings = slices.DeleteFunc(slices.Clone(n.holdings), func(other *holding) bool { return other == h })
	h.stop()
	if h.outdated != nil {
		h.outdated.Close()
	}
	n.settle.Within(0)
	// The overlay keeps its links until it is clear that no next epoch takes the arc over.
	n.Host.After(0, func() {
		if n.holdingWhere(func(other *holding) bool { return other.arc() == h.arc() }) == nil {
			n.overlay.Unwatch(h.arc())
		}
	})
}

func (h *holding) stop() {
	h.stopReplica()
	h.stopCopying()
	h.stopAsking()
}

func (h *holding) stopAsking() {
	h.descent.close()
	h.stopBackfill()
	h.stopPaging()
	h.stopRollCall()
}

func (h *holding) stopReplica() {
	if h.replica != nil {
		h.replica.Close()
	}
	h.stopFinisher()
	h.replica = nil
}

func (h *holding) stopCopying() {
	if h.copy != nil {
		h.copy.Cancel()
	}
	if h.audit != nil {
		h.audit.Cancel()
	}
	h.copy, h.audit = nil, nil
}

// settleFinisher gives each voter the finisher that suits its role.
func (n *Node) settleFinisher(h *holding) {
	seat := h.cohort.Seat(n.self)
	switch r := h.replica; {
	case r == nil || seat < 0 || h.halted():
		h.stopFinisher()
	case h.finisher != nil && h.finisher.Leads() == r.Leading():
	case r.Leading():
		h.stopFinisher()
		h.finisher = commit.NewFinisher(n.Host, n.courier, n.Disk, h.arc())
	default:
		h.stopFinisher()
		h.finisher = commit.NewBackupFinisher(n.Host, n.courier, n.Disk, h.arc(), seat)
	}
}

func (h *holding) stopFinisher() {
	if h.finisher != nil {
		h.finisher.Stop()
		h.finisher = nil
	}
}

func (n *Node) settleHoldings() {
	for _, h := range n.holdings {
		r, coordinator := h.replica, h.cohort.Coordinator(0)
		if r != nil {
			coordinator = r.Coordinator()
			n.redirect(r.Displaced(), h.cohort)
			n.noteOutage(h)
		}
		if coordinator != h.watched {
			h.watched = coordinator
			n.overlay.Watch(h.arc(), h.goal().Members(), coordinator)
		}
		n.settleFinisher(h)
		if n.stopping && r != nil && r.Resign() {
			n.settle.Within(250 * time.Millisecond)
		}
	}
	if len(n.releasing()) > 0 {
		n.leaving.Within(releaseGap / 2)
	}
	n.replayParked()
	n.planner.Changed()
}

// ended moves a holding whose epoch is over into the next, or releases it. One write does it
// all, so that a crash leaves the peer in one epoch or the other.
func (n *Node) ended(h *holding, end *wire.Cert, next []*lineage.Cohort) {
	r, old, before := h.replica, h.cohort, n.predecessorAfter(h, next[0].Start.Height)
	n.unhold(h)
	archive := recordOf(wire.DutyArchive, &lineage.Proved{Cohort: old.Cohort})
	changes := []kv.Change{erase(recordOf(wire.DutyFollow, old)), n.noteLeftover(archive)}
	changes = append(changes, noteLastHeld(old.Cohort, r.Blank())...)
	links := lineage.Extend(n.Trust, old.Links, wire.Link{Cohort: old.Cohort.Cohort, End: *end})
	var kept, all []*lineage.Proved
	for _, cohort := range next {
		proved := &lineage.Proved{Cohort: cohort, Links: links}
		n.directory.Add(proved)
		all = append(all, proved)
		surplus := len(next) > 1 && n.oneSliverTooMany(cohort.Arc.Arc, cohort.Start.Bytes)
		// A learner follows on until placement stops it.
		if canRun(&cohort.Cohort) && !surplus && (cohort.Has(n.self) || !old.Has(n.self) || n.planner.Lingers(r, cohort)) {
			kept = append(kept, proved)
			changes = append(append(changes, blocklog.Begin(cohort, r.Blank())...), blocklog.Inherit(n.Disk, cohort), save(recordOf(wire.DutyFollow, proved)))
		} else {
			changes = append(changes, n.release(cohort.Arc.Arc, cohort, cohort.Start.Bytes))
		}
	}
	n.Disk.Write(changes)
	n.Disk.AfterSync(func() {}) // others give up the old epoch on hearing that this peer holds the new
	n.trimArchives(old.Arc.Arc)
	n.stayFor(len(blocklog.PastOf(old.Cohort).Bearing(n.Disk, 1, math.MaxUint64, blocklog.MaxMilestones/8))) // newcomers page only once they are members
	n.Log.Info("epoch ended", "arc", old.Arc.Arc, "epoch", old.Epoch, "arcs_after", len(next), "arcs_kept", len(kept))
	for _, proved := range kept {
		next := n.hold(proved)
		next.replica, next.predecessor = r.Succeed(proved), before
		n.completeAncestry(next)
	}
	displaced := r.Displaced()
	for _, proved := range all {
		n.redirect(displaced, proved)
		n.Host.After(0, func() { n.reconcile(proved.Arc.Start, n.self) })
	}
}

func (h *holding) bytes() uint64 {
	if h.replica != nil {
		return h.replica.Base().Tally.Bytes
	}
	if h.replacement != nil {
		return h.replacement.paused.Tally.Bytes
	}
	done, _ := h.copy.Progress()
	return done
}
