package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/blocksync"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A handoff does not wait for newcomers to get the arc's past, and may replace every voter that has it.
// So a newcomer goes on asking the voters of the epoch that ended. They answer from its archive, and one that is leaving stays for that.

const (
	// predecessorSilence is how long a newcomer gets nothing from them before it asks its own cohort.
	predecessorSilence = time.Minute
	// stayPerMilestone covers an answer's way down a slow line, and the asker's rest before its next question.
	stayPerMilestone = 10 * time.Millisecond
	// maxStay after an epoch's end keeps a liar's questions from holding a leaving peer.
	maxStay = 3 * time.Minute
)

// predecessor is an ended epoch whose voters a holding asks for the past.
type predecessor struct {
	cohort *lineage.Cohort
	// end is its last height that later epochs do not use again.
	end uint64
	// progressed is when it ended, or last gave a page.
	progressed time.Duration
}

// predecessorAfter is for the holdings that follow one whose epoch has ended. It is nil if that had nothing left to ask for.
func (an *ancestry) predecessorAfter(h *holding, end uint64) *predecessor {
	switch {
	case h.cohort.Has(an.self) && h.backfill == nil && h.page == nil:
		return nil
	case h.predecessor != nil && !an.fallenSilent(h.predecessor): // the voters since then may be newcomers too
		return h.predecessor
	}
	return &predecessor{h.cohort.Cohort, end, an.Host.Elapsed()}
}

// predecessorOfCopy is for a holding that has copied a cohort's first state, as all of its fellows may have. It is nil for a later state.
func (an *ancestry) predecessorOfCopy(cohort *lineage.Proved, base wire.Base) *predecessor {
	if base.Block != cohort.ID || cohort.Outgoing(an.Trust) == nil {
		return nil
	}
	ended := &lineage.Cohort{Cohort: cohort.Links[len(cohort.Links)-1].Cohort, ID: cohort.Previous}
	return &predecessor{ended, base.Height, an.Host.Elapsed()}
}

func (an *ancestry) inquireOfPast(h *holding, from, to uint64, changed func()) *blocksync.Inquiry {
	if p := h.predecessor; p != nil {
		return an.inquirer().Inquire(p.cohort, from, min(to, p.end), changed)
	}
	return an.inquirer().Inquire(h.cohort.Cohort, from, to, changed)
}

func (an *ancestry) noteProgress(h *holding) {
	if h.predecessor != nil {
		h.predecessor.progressed = an.Host.Elapsed()
	}
}

func (an *ancestry) fallenSilent(p *predecessor) bool {
	return an.Host.Elapsed()-p.progressed > predecessorSilence
}

func (an *ancestry) dropSilentPredecessor(h *holding) {
	if h.predecessor != nil && an.fallenSilent(h.predecessor) {
		h.predecessor = nil
		h.stopBackfill()
		h.stopPaging()
	}
}

// awaitsFromPredecessor reports whether a question is about pages that are still to come. An answer now would say that there are none.
func (an *ancestry) awaitsFromPredecessor(cohort *lineage.Cohort, ask *wire.AncestryAsk) bool {
	return slices.ContainsFunc(an.arcs.overlapping(cohort.Arc.Arc), func(h *holding) bool {
		if h.predecessor == nil || h.page == nil || h.predecessor.cohort.ID == cohort.ID {
			return false
		}
		recent := blocklog.Ancestry(an.Disk, h.cohort.ID).Milestones
		return len(recent) > 0 && blocklog.PastOf(h.cohort.Cohort).Fetched(an.Disk) < ask.From && ask.From < recent[0].Height
	})
}

// heldOrArchived is a cohort whose milestones are here, or nil.
func (an *ancestry) heldOrArchived(id wire.Hash) *lineage.Cohort {
	if h := an.arcs.holdingOf(id); h != nil {
		return h.cohort.Cohort
	}
	if record := an.storage.archived(id); record != nil {
		return &lineage.Cohort{Cohort: record.Lineage.Cohort, ID: id}
	}
	return nil
}

// stayFor gives newcomers the time to take in so many milestones, and to ask for more.
func (an *ancestry) stayFor(milestones int) {
	an.stayUntil = max(an.stayUntil, an.Host.Elapsed()+time.Duration(milestones)*stayPerMilestone)
}

func (an *ancestry) staysFor(archive *wire.Holding) bool {
	return an.Host.Elapsed() < an.stayUntil && an.within(maxStay, archive.Since)
}
