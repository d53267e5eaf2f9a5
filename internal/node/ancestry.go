package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/blocksync"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ancestry learns and tells each arc's past, so that a copy is given up only for a history that includes it.
type ancestry struct {
	*services
	ancestryNeeds

	// stayUntil is when newcomers will have had time to ask the peer for more of an arc's past.
	stayUntil time.Duration
	// longAnswers has the last that each peer was lately sent.
	longAnswers map[wire.Key]longAnswer
}

// longAnswer is taken to be on its way for longAnswerTime. To repeat it sooner would only fill the slow line that delays it.
type longAnswer struct {
	ask        wire.AncestryAsk
	milestones int
	at         time.Duration
}

const longAnswerTime = 4 * host.RequestTimeout

type ancestryNeeds struct {
	arcs interface {
		holdingFinder
		drop(h *holding, newest *lineage.Cohort, with ...kv.Change)
		reconcile(at ring.Position, from wire.Key)
		reopen(h *holding)
	}
	storage interface {
		allLeftovers() []*wire.Holding
		archived(cohort wire.Hash) *wire.Holding
		giveUpRival(arc ring.Arc)
		heir(id wire.Hash) *lineage.Cohort
		keepsRival(arc ring.Arc) bool
	}
	recovery interface {
		anchorDenies(h *holding, at ring.Position) bool
		bypassed(h *holding) bool
		halt(h *holding)
		longAway(cohort *lineage.Cohort) bool
		showSuccessor(h *holding)
	}
	locator interface {
		lookUp(p ring.Position)
		newestAt(p ring.Position) *lineage.Proved
	}
	router interface {
		admits(cohort *lineage.Cohort, peer wire.Key) bool
		opensArchive(id wire.Hash, peer wire.Key) bool
		route(from wire.Key, id wire.Hash, m wire.Message)
	}
}

// ancestryState is what ancestry keeps for each holding.
type ancestryState struct {
	descent descent
	// backfill asks for the ancestry that a copy lacks.
	backfill *blocksync.Inquiry
	// page asks for some of the arc's older past.
	page *blocksync.Inquiry
	// predecessor is who both of those ask, for a while after a handoff.
	predecessor *predecessor
}

func (an *ancestry) receive(from host.Sender, m wire.Message) (taken bool) {
	switch m := m.(type) {
	case *wire.AncestryAsk:
		an.onAncestryAsk(from, m)
	case *wire.AncestryAnswer:
		an.onAncestryAnswer(from, m)
	default:
		return false
	}
	return true
}

// strangersMilestones are enough to judge one term.
const strangersMilestones = 4

// completeAncestry has a holding that began from a copy learn what came before, so that the arc
// remembers its past however its voters change.
func (an *ancestry) completeAncestry(h *holding) {
	if h.replica == nil {
		return
	}
	an.askAgain(h)
	an.dropSilentPredecessor(h)
	an.fetchPast(h)
	if h.backfill != nil || !blocklog.Ancestry(an.Disk, h.cohort.ID).Partial {
		return
	}
	var stored uint64 // the voters whose answers are on the disk
	storedCount := 0
	h.backfill = an.inquireOfPast(h, 0, h.replica.Base().Height, func() {
		switch q := h.backfill; {
		case q.Over() && q.HeardMost():
			an.Disk.Write([]kv.Change{blocklog.Complete(an.Disk, h.cohort.ID, q.Agreed())})
			an.Disk.AfterSync(func() {})
			h.stopBackfill()
			an.fetchPast(h)
		case q.Heard() != stored: // liars may have left much out, so the silent are still asked
			stored = q.Heard()
			if agreed := q.Agreed(); len(agreed) > storedCount {
				storedCount = len(agreed)
				an.Disk.Write([]kv.Change{blocklog.Supplement(an.Disk, h.cohort.ID, agreed)})
				an.Disk.AfterSync(func() {}) // those who agreed may be gone after a crash
				an.fetchPast(h)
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

func (an *ancestry) onAncestryAsk(from host.Sender, ask *wire.AncestryAsk) {
	if !from.IsPeer() {
		return
	}
	h, cohort := an.arcs.holdingOf(ask.Cohort), an.heldOrArchived(ask.Cohort)
	if h == nil {
		an.router.route(from.ID, ask.Cohort, ask)
		if heir := an.storage.heir(ask.Cohort); heir != nil && heir.Seat(an.self) < 0 && ask.Voter == an.self {
			an.answerAncestry(from, heir, ask, blocklog.Bequest(an.Disk, heir.Previous), heir.Has(from.ID))
			return
		}
		if ask.From > ask.To || !an.router.opensArchive(ask.Cohort, from.ID) { // a roll call is about a seat that has ended
			return
		}
	}
	switch {
	case cohort == nil || ask.Voter != an.self:
	case an.awaitsFromPredecessor(cohort, ask):
	case h == nil:
		an.answerAncestry(from, cohort, ask, blocklog.Bequest(an.Disk, cohort.ID), true)
	case h.whole():
		an.answerAncestry(from, cohort, ask, blocklog.Ancestry(an.Disk, cohort.ID).Milestones, an.router.admits(cohort, from.ID))
	}
}

func (an *ancestry) answerAncestry(from host.Sender, cohort *lineage.Cohort, ask *wire.AncestryAsk, own []wire.Milestone, admitted bool) {
	now := an.Host.Elapsed()
	maps.DeleteFunc(an.longAnswers, func(_ wire.Key, sent longAnswer) bool { return now-sent.at > longAnswerTime })
	if sent := an.longAnswers[from.ID]; sent.ask == *ask {
		an.stayFor(sent.milestones)
		return
	}
	limit := strangersMilestones
	if admitted {
		limit = blocklog.MaxMilestones
	}
	if ask.From > 0 { // from 0 is a newcomer's first question, which gets the newest
		own = blocklog.Joined(own, blocklog.PastOf(cohort).Bearing(an.Disk, ask.From, ask.To, limit)...)
	}
	answer := blocksync.AnswerAncestry(an.Trust, an.Signer, ask, own, limit)
	if an.stayFor(len(answer.Milestones)); len(answer.Milestones) >= blocklog.MaxMilestones/4 {
		an.longAnswers[from.ID] = longAnswer{*ask, len(answer.Milestones), now}
	}
	send := func() { roster.SendLong(an.Host, from.Addr, answer) }
	if cohort.Seat(ask.Asker) >= 0 {
		an.Disk.AfterSync(send) // a fellow takes it as word that this peer will not forget its seat
	} else {
		send()
	}
}

func (an *ancestry) onAncestryAnswer(from host.Sender, answer *wire.AncestryAnswer) {
	if from.IsPeer() && answer.Ask.Asker == an.self {
		for _, h := range slices.Clone(an.arcs.all()) {
			for _, q := range append([]*blocksync.Inquiry{h.backfill, h.page, h.rollCall, h.descent.outgoing}, h.descent.inquiries...) {
				if q != nil {
					q.Hear(answer)
				}
			}
		}
	}
}

func (an *ancestry) warnings() (warnings []warning) {
	for _, h := range an.arcs.all() {
		switch {
		case h.forked() || h.descent.disputed && h.replica != nil:
			warnings = append(warnings, warning{h, twoHistories, fmt.Sprintf(
				"arc %s has two histories, as when many homes are restored from backups. This peer keeps its own, at height %d, and has stopped. "+
					"Stop the peers whose history is to be given up, and have the stewards run `ringcohort recover '%[1]s'`", h.arc(), h.replica.Base().Height)})
		case h.descent.unproved:
			warnings = append(warnings, warning{h, stopped, fmt.Sprintf(
				"this peer stays out of arc %s: too few of its voters can say whether it still has the writes in this peer's copy. "+
					"Check the network. If this lasts, and the stewards know of no homes that were restored from backups, run `ringcohort rejoin '%[1]s'`", h.arc())})
		}
	}
	return warnings
}
