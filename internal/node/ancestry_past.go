package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A holder gives its copy up only to voters that show its last block, however long it has been away.
// So each member also gets the milestones that are older than its ancestry, a page at a time, oldest first.

// pageRest is how many times as long as a page took the peer waits before the next, so that a slow line is mostly free.
const pageRest = 4

// fetchPast asks for the next page. An arc that has had few terms has none.
func (an *ancestry) fetchPast(h *holding) {
	if h.page != nil || !h.cohort.Has(an.self) {
		return
	}
	past, recent := blocklog.PastOf(h.cohort.Cohort), blocklog.Ancestry(an.Disk, h.cohort.ID).Milestones
	if len(recent) < blocklog.MaxMilestones/4 {
		return
	}
	fetched, to, began := past.Fetched(an.Disk), recent[0].Height, an.Host.Elapsed()
	if to <= fetched || to == fetched+1 {
		return
	}
	stored := false
	h.page = an.inquireOfPast(h, fetched+1, to, func() {
		q := h.page
		if stored {
			return
		}
		page, reached := unbroken(q.Agreed(), fetched), to
		if len(page) > 0 {
			reached = page[len(page)-1].Height
		}
		joins := len(page) > 0 && follows(fetched, page[0])
		ample := joins && (reached == to || len(page) >= blocklog.MaxMilestones/2)
		if !ample && (!q.Over() || !joins && !q.HeardMost()) {
			return // liars may have left some out, so the silent are still asked
		}
		changes, full := past.Add(an.Disk, page)
		an.Disk.Write(append(changes, past.NoteFetched(reached)))
		an.Disk.AfterSync(func() {})
		an.noteProgress(h)
		q.Close()
		stored = true
		an.Host.After(pageRest*(an.Host.Elapsed()-began), func() {
			if h.page != q {
				return
			}
			h.page = nil
			if !full && len(page) >= blocklog.MaxMilestones/2 { // or a captured arc could keep the peer busy; the rest waits for upkeep
				an.fetchPast(h)
			}
		})
	})
}

// follows reports whether no milestone is missing between a height that has one, and m.
func follows(height uint64, m wire.Milestone) bool { return m.Since <= height || m.Height == height+1 }

// unbroken is the milestones above a height, up to the first that some are missing before.
func unbroken(milestones []wire.Milestone, above uint64) []wire.Milestone {
	run := slices.DeleteFunc(blocklog.Joined(milestones), func(m wire.Milestone) bool { return m.Height <= above })
	for i := 1; i < len(run); i++ {
		if !follows(run[i-1].Height, run[i]) {
			return run[:i]
		}
	}
	return run
}

func (h *holding) stopPaging() {
	if h.page != nil {
		h.page.Close()
		h.page = nil
	}
}

// tidyPasts deletes those of arcs of which the peer keeps no part.
func (an *ancestry) tidyPasts() {
	for _, past := range blocklog.Pasts(an.Disk) {
		held := an.arcs.holdingWhere(func(h *holding) bool { return past.Includes(blocklog.PastOf(h.cohort.Cohort)) }) != nil
		if !held && !slices.ContainsFunc(an.storage.allLeftovers(), func(record *wire.Holding) bool {
			return past.Includes(blocklog.Past{Arc: record.Arc.Arc, Generation: record.Lineage.Cohort.Generation})
		}) {
			an.Disk.Write(nil, past.Records())
		}
	}
}
