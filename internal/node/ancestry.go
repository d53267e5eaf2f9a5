package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/blocksync"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// strangersMilestones are enough to judge one term.
const strangersMilestones = 4

func (n *Node) inquirer() blocksync.Inquirer {
	return blocksync.Inquirer{Host: n.Host, Trust: n.Trust, Peers: n.overlay, Self: n.self}
}

// completeAncestry has a holding that began from a copy learn what came before, so that the arc
// remembers its past however its voters change.
func (n *Node) completeAncestry(h *holding) {
	if h.replica == nil {
		return
	}
	n.askAgain(h)
	n.dropSilentPredecessor(h)
	n.fetchPast(h)
	if h.backfill != nil || !blocklog.Ancestry(n.Disk, h.cohort.ID).Partial {
		return
	}
	var stored uint64 // the voters whose answers are on the disk
	storedCount := 0
	h.backfill = n.inquireOfPast(h, 0, h.replica.Base().Height, func() {
		switch q := h.backfill; {
		case q.Over() && q.HeardMost():
			n.Disk.Write([]kv.Change{blocklog.Complete(n.Disk, h.cohort.ID, q.Agreed())})
			n.Disk.AfterSync(func() {})
			h.stopBackfill()
			n.fetchPast(h)
		case q.Heard() != stored: // liars may have left much out, so the silent are still asked
			stored = q.Heard()
			if agreed := q.Agreed(); len(agreed) > storedCount {
				storedCount = len(agreed)
				n.Disk.Write([]kv.Change{blocklog.Supplement(n.Disk, h.cohort.ID, agreed)})
				n.Disk.AfterSync(func() {}) // those who agreed may be gone after a crash
				n.fetchPast(h)
			}
		}
	})
}

func (h *holding) stopBackfill() {
	if h.backfill != nil {
		h.backfill.Close()
		h.backfill = nil
	}
}

func (n *Node) onAncestryAsk(from host.Sender, ask *wire.AncestryAsk) {
	if !from.IsPeer() {
		return
	}
	h, cohort := n.holdingOf(ask.Cohort), n.heldOrArchived(ask.Cohort)
	if h == nil {
		n.route(from.ID, ask.Cohort, ask)
		if ask.From > ask.To || !n.opensArchive(ask.Cohort, from.ID) { // a roll call is about a seat that has ended
			return
		}
	}
	switch {
	case cohort == nil:
	case ask.Voter != n.self:
		if from.ID == ask.Asker && cohort.Seat(ask.Voter) >= 0 {
			n.send(ask.Voter, ask)
		}
	case n.awaitsFromPredecessor(cohort, ask):
	case h == nil:
		n.answerAncestry(from, cohort, ask, blocklog.Bequest(n.Disk, cohort.ID), true)
	case h.whole():
		n.answerAncestry(from, cohort, ask, blocklog.Ancestry(n.Disk, cohort.ID).Milestones, n.admits(cohort, from.ID))
	}
}

func (n *Node) answerAncestry(from host.Sender, cohort *lineage.Cohort, ask *wire.AncestryAsk, own []wire.Milestone, admitted bool) {
	limit := strangersMilestones
	if admitted {
		limit = blocklog.MaxMilestones
	}
	if ask.From > 0 { // from 0 is a newcomer's first question, which gets the newest
		own = blocklog.Joined(own, blocklog.PastOf(cohort).Bearing(n.Disk, ask.From, ask.To, limit)...)
	}
	answer := blocksync.AnswerAncestry(n.Trust, n.Signer, ask, own, limit)
	n.stayFor(len(answer.Milestones))
	send := func() { roster.SendLong(n.Host, from.Addr, answer) }
	if cohort.Seat(ask.Asker) >= 0 {
		n.Disk.AfterSync(send) // a fellow takes it as word that this peer will not forget its seat
	} else {
		send()
	}
}

func (n *Node) onAncestryAnswer(from host.Sender, answer *wire.AncestryAnswer) {
	switch ask := &answer.Ask; {
	case !from.IsPeer():
	case ask.Asker != n.self:
		if cohort := n.heldOrArchived(ask.Cohort); cohort != nil && from.ID == ask.Voter && cohort.Seat(from.ID) >= 0 && answer.Msgsize() <= maxParkedBytes {
			roster.SendLong(n.Host, n.overlay.Addr(ask.Asker), answer)
		}
	default:
		for _, h := range slices.Clone(n.holdings) {
			for _, q := range append([]*blocksync.Inquiry{h.backfill, h.page, h.rollCall}, h.descent.inquiries...) {
				if q != nil {
					q.Hear(answer)
				}
			}
		}
	}
}
