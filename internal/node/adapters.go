package node

import (
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// owner is the node as its replicas see it.
type owner struct{ *Node }

func (o owner) CheckEnding(r *replica.Replica, b *wire.Block) error {
	return placement.CheckEnding(o.Trust, r.Cohort().Cohort, b)
}
func (o owner) Full(r *replica.Replica) bool           { return o.planner.Full(r) }
func (o owner) AllowsFull(r *replica.Replica) bool     { return o.planner.AllowsFull(r) }
func (o owner) Pinned(cohort wire.Hash) (uint64, bool) { return o.copier.Pinned(cohort) }
func (o owner) Moved(*replica.Replica)                 { o.settle.Within(0) }

func (o owner) Stranded(r *replica.Replica) {
	switch h := o.holdingOf(r.Cohort().ID); {
	case r.Forked():
		o.stopAtFork(h)
	case r.Closed():
		o.rotten(h)
	default:
		o.stranded(h)
	}
}

func (o owner) Certified(r *replica.Replica, b *blocklog.Block) {
	commit.TellCertified(o.courier, votesIn(r, b))
}

func (o owner) Committed(r *replica.Replica, b *blocklog.Block, cert *wire.Cert) {
	results := b.Results
	if cert != nil {
		o.noteSigners(r.Cohort().Cohort, cert.Quorum.Signers)
	}
	if r.Leading() && cert != nil {
		commit.TellCommitted(o.courier, votesIn(r, b), cert)
		o.gate.Committed(votesIn(r, b), cert)
	}
	o.copier.Committed(source{r, o.Node})
	if len(results) > 0 {
		o.planner.Wrote()
	}
	if h := o.holdingOf(r.Cohort().ID); h.finisher != nil {
		h.finisher.Committed(results)
	}
}

func (o owner) Ended(r *replica.Replica, end *wire.Cert, next []*lineage.Cohort) {
	o.noteSigners(r.Cohort().Cohort, end.Quorum.Signers)
	o.ended(o.holdingOf(r.Cohort().ID), end, next)
}

// source is a replica as the copier sees it.
type source struct {
	*replica.Replica
	node *Node
}

func (s source) Cohort() *lineage.Cohort   { return s.Replica.Cohort().Cohort }
func (s source) Admits(peer wire.Key) bool { return s.node.admits(s.Cohort(), peer) }

func (n *Node) source(cohort wire.Hash) handoff.Source {
	if h := n.holdingOf(cohort); h != nil && h.replica != nil {
		return source{h.replica, n}
	}
	return nil
}

// busy reports whether writes are waiting longer than they should, so that copies yield.
func (n *Node) busy() bool {
	return n.holdingWhere(func(h *holding) bool { return h.replica != nil && h.replica.Slow() }) != nil
}

// holdings is the node as placement sees it.
type holdings struct{ *Node }

func (n holdings) Seats() []placement.Seat {
	seats := make([]placement.Seat, 0, len(n.holdings))
	for _, h := range n.holdings {
		if h.replica != nil {
			seats = append(seats, h.replica)
		}
	}
	return seats
}

func (n holdings) Unable() (cohorts []*lineage.Proved) {
	for _, h := range n.holdings {
		if (h.replica == nil && h.copy != nil || h.replica != nil && n.syncs.hung()) && h.cohort.Seat(n.self) >= 0 {
			cohorts = append(cohorts, h.cohort)
		}
	}
	return cohorts
}

func (n holdings) Cohort(id wire.Hash) *lineage.Proved {
	if h := n.holdingOf(id); h != nil {
		return h.cohort
	}
	if known := n.directory.Get(id); known != nil && n.newestAt(known.Arc.Start) == known {
		return known
	}
	return nil
}

// Enquire asks one of a cohort's voters at a time, since all of them invite at once and a lineage is
// long. It also asks a few at random, so that a liar cannot take every turn.
func (n holdings) Enquire(id wire.Hash, of host.Addr) {
	if n.mayExplain(n.self, id) || n.Host.Rand().IntN(16) == 0 {
		n.Host.Send(of, &wire.Which{Cohort: id, Serial: n.serial, Known: n.heldNear(of.ID)})
	}
}

func (n holdings) Keeps(arc ring.Arc) bool {
	return slices.ContainsFunc(n.leftovers, func(record *wire.Holding) bool {
		return record.Duty != wire.DutyArchive && record.Arc.Overlaps(arc)
	})
}

func (n holdings) Learn(cohort *lineage.Proved) error {
	if !canRun(&cohort.Cohort.Cohort) {
		return errors.New("the arc runs newer rules than this release")
	}
	if held := n.overlapping(cohort.Arc.Arc); len(held) > 0 {
		for _, h := range held {
			h.invited = n.Host.Elapsed()
		}
		n.reconcile(cohort.Arc.Start, cohort.Coordinator(n.Host.Rand().Uint64()))
	} else {
		n.copyAfresh(cohort)
	}
	return nil
}

func (n holdings) Copying(arc ring.Arc) (done, total uint64, ok bool) {
	h := n.holdingWhere(func(h *holding) bool { return h.copy != nil && h.arc().Overlaps(arc) })
	if h == nil {
		return 0, 0, false
	}
	done, total = h.copy.Progress()
	return done, total, true
}

func (n holdings) Unlearn(arc ring.Arc) {
	for _, h := range n.overlapping(arc) {
		if h.arc() == arc && !n.hasPlaceIn(h) && !n.mayBeSeated(h) { // each half of an arc that has split has a visit of its own
			n.drop(h, h.cohort.Cohort)
		}
	}
}

func (n holdings) StoredBytes() (bytes uint64) {
	for _, h := range n.holdings {
		bytes += h.bytes()
	}
	for _, record := range n.leftovers {
		bytes += record.Bytes
	}
	return bytes
}

func (n holdings) Shed(limit uint64) { n.shedSpares(limit) }
