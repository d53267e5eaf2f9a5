package node

import (
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/blocksync"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A holder that cannot reach a later state by blocks asks that state's voters whether its own last block
// is in their past, before it gives anything up. If not, it keeps its data, leaves its seat empty and warns.
// That is no halt, and nothing of it is stored: retired keys can make up such voters, so a checkpoint, a
// restart or a later cohort has it ask again. If too few can tell, it keeps its data too, and goes on asking.

// descent is a holding's questions about its last committed block.
type descent struct {
	// own is the milestones of the holding's last term.
	own       []wire.Milestone
	inquiries []*blocksync.Inquiry
	// outgoing asks the voters that handed over to a cohort in which this peer votes. Too few of its own may hold it.
	outgoing *blocksync.Inquiry
	// witnesses are the cohorts that must all deny the block. They are the holders of the arc's two ends, since one half may be captured.
	witnesses []wire.Hash
	// retry is set while the holding waits, and runs once it may give its data up.
	retry    func()
	disputed bool
	// unproved is set once the voters have had their chance, and too few could tell.
	unproved bool
	// waived is set once the peer's owner has given up the copy that ends with own.
	waived bool
}

func (d *descent) close() {
	for _, q := range d.inquiries {
		q.Close()
	}
	d.stopAskingOutgoing()
	d.inquiries, d.retry, d.unproved = nil, nil, false
}

func (d *descent) stopAskingOutgoing() {
	if d.outgoing != nil {
		d.outgoing.Close()
		d.outgoing = nil
	}
}

func (an *ancestry) lastTerm(h *holding) []wire.Milestone {
	all := blocklog.Ancestry(an.Disk, h.cohort.ID).Milestones
	return slices.DeleteFunc(slices.Clone(all), func(m wire.Milestone) bool {
		return m.Since != all[len(all)-1].Since || m.Since == 1 && h.cohort.Generation > 0 // a recovery's leap is no term
	})
}

// mayGiveUp reports whether a holding's data may yield to a later cohort's, or to its own cohort's.
// If not it asks, and calls retry should that change. A later generation is the stewards' choice.
func (an *ancestry) mayGiveUp(h *holding, later *lineage.Proved, retry func()) bool {
	if !h.whole() || later.Generation != h.cohort.Generation || h.replacement != nil && h.goal().ID == later.ID {
		return true
	}
	d, own := &h.descent, an.lastTerm(h)
	if !slices.Equal(own, d.own) {
		d.close()
		d.own, d.waived = own, false
	}
	switch {
	case d.waived:
		return true
	case len(own) == 0 && (h.cohort.Start.Height == 0 || passesThrough(later, h.cohort.ID)):
		return !h.forked()
	case len(own) == 0: // the copy is as its epoch began, and it has no block to ask about
		d.retry, d.unproved = retry, true
		return false
	}
	earlier := d.inquiries
	d.retry, d.inquiries, d.witnesses = retry, nil, nil
	ask := func(cohort *lineage.Cohort) *blocksync.Inquiry {
		last := own[len(own)-1]
		return an.inquirer().Inquire(cohort, last.Since, last.Height, func() { an.heardOfDescent(h) })
	}
	if d.outgoing == nil || d.outgoing.Cohort.ID != later.ID {
		d.stopAskingOutgoing()
		if outgoing := later.Outgoing(an.Trust); outgoing != nil && later.Seat(an.self) >= 0 && later.ID != h.cohort.ID {
			d.outgoing = ask(outgoing)
		}
	}
	inquire := func(cohort *lineage.Cohort) {
		of := func(q *blocksync.Inquiry) bool { return q.Cohort.ID == cohort.ID }
		if i := slices.IndexFunc(earlier, of); i >= 0 {
			d.inquiries, earlier = append(d.inquiries, earlier[i]), slices.Delete(earlier, i, i+1)
		} else if !slices.ContainsFunc(d.inquiries, of) {
			d.inquiries = append(d.inquiries, ask(cohort))
		}
	}
	inquire(later.Cohort)
	for _, end := range []ring.Position{h.arc().Start, h.arc().Last()} {
		witness := later
		if !later.Arc.Contains(end) {
			if an.recovery.anchorDenies(h, end) {
				continue
			}
			witness = an.locator.newestAt(end)
		}
		d.witnesses = append(d.witnesses, witness.ID)
		if witness.Outranks(h.cohort.Cohort) && witness.Generation == later.Generation {
			inquire(witness.Cohort)
		} else if witness != later {
			an.locator.lookUp(end)
		}
	}
	for _, q := range earlier {
		q.Close()
	}
	return an.judgeDescent(h)
}

func passesThrough(later *lineage.Proved, cohort wire.Hash) bool {
	return later.ID == cohort || later.Previous == cohort || slices.ContainsFunc(later.Links, func(l wire.Link) bool {
		return l.End.Vote.Cohort == cohort || l.Cohort.Previous == cohort
	})
}

// questionUntraced lets a long sleeper warn of a rival that it cannot trace from its seat, and so would never follow.
// A voter in office must not ask, or retired keys could empty its seat.
func (an *ancestry) questionUntraced(id wire.Hash) {
	later := an.directory.Get(id)
	if later == nil {
		return
	}
	for _, h := range an.arcs.overlapping(later.Arc.Arc) {
		if h.lapsed() && an.recovery.longAway(h.cohort.Cohort) && later.Outranks(h.cohort.Cohort) && an.locator.newestAt(later.Arc.Start).ID == h.cohort.ID {
			an.mayGiveUp(h, later, func() {})
		}
	}
}

func (an *ancestry) heardOfDescent(h *holding) {
	if retry := h.descent.retry; retry != nil && an.judgeDescent(h) {
		retry()
	}
}

// judgeDescent reports whether some cohort has cleared the holding.
func (an *ancestry) judgeDescent(h *holding) (cleared bool) {
	d := &h.descent
	if q := d.outgoing; q != nil && q.Descent(h.cohort.Cohort, d.own) == blocksync.Extends {
		d.close()
		d.outgoing, d.disputed = q, false // its answers still hold
		return true
	}
	undecided := slices.Clone(d.witnesses)
	for _, q := range d.inquiries {
		switch q.Descent(h.cohort.Cohort, d.own) {
		case blocksync.Pending:
		case blocksync.Diverges:
			q.Close()
			undecided = slices.DeleteFunc(undecided, func(id wire.Hash) bool { return id == q.Cohort.ID })
		case blocksync.Unproved:
			if !d.unproved {
				an.Log.Warn("too few voters can say whether the arc descends from this peer's copy, which it keeps", "arc", h.arc())
			}
			d.unproved = true
		case blocksync.Extends:
			d.close()
			d.inquiries, d.disputed = []*blocksync.Inquiry{q}, false // its answers still hold
			return true
		}
	}
	if len(undecided) == 0 && !d.disputed {
		an.Log.Error("the arc has two histories; this peer keeps its own, and stops", "arc", h.arc(), "height", d.own[len(d.own)-1].Height)
		d.disputed = true
		if h.replica != nil {
			an.arcs.reopen(h)
		}
	}
	return false
}

// askAgain is for voters that were still getting the arc's past when they answered.
func (an *ancestry) askAgain(h *holding) {
	d := &h.descent
	if !d.unproved {
		return
	}
	if !d.disputed && !slices.Equal(d.own, an.lastTerm(h)) { // blocks have come after all
		d.close()
	}
	for _, q := range d.inquiries {
		if q.Descent(h.cohort.Cohort, d.own) == blocksync.Unproved {
			q.Repeat()
		}
	}
}

// doubtRivals follows a new checkpoint, from which the cohorts that a holding has not followed must be proved again.
func (an *ancestry) doubtRivals() {
	for _, h := range an.arcs.all() {
		if h.descent.disputed || h.forked() {
			h.descent.close()
			h.descent.disputed = false
			an.directory.Forget(h.arc())
			an.directory.Add(h.cohort)
			an.locator.lookUp(h.arc().Start)
		}
	}
}

func (an *ancestry) rejoin(arc ring.Arc, acceptLoss bool) error {
	h := an.arcs.holdingWhere(func(h *holding) bool { return h.arc() == arc })
	mayBeLast := fmt.Errorf("arc %s has two histories, and this copy may be the last of one: ask the stewards, and if they do not want it, add --accept-loss", arc)
	switch {
	case an.storage.keepsRival(arc) && !acceptLoss:
		return mayBeLast
	case an.storage.keepsRival(arc):
		an.storage.giveUpRival(arc)
		return nil
	case h == nil:
		return fmt.Errorf("this peer has no copy of arc %s: `ringcohort status` lists its arcs", arc)
	case h.halted() && !an.haltedByForkAlone(h):
		return fmt.Errorf("arc %s is halted, and its recovery may rest on this copy: the stewards must run `ringcohort recover '%[1]s'`", arc)
	case an.recovery.bypassed(h):
		return fmt.Errorf("arc %s was recovered twice, and the stewards may yet choose this copy: if they do not want it, stop the peer and delete its data/", arc)
	case !h.forked() && !h.descent.disputed && !h.descent.unproved && !an.offTheLine(h):
		return fmt.Errorf("this peer is not staying out of arc %s, so there is nothing to give up", arc)
	case (h.forked() || h.descent.disputed || an.offTheLine(h)) && !acceptLoss:
		return mayBeLast
	}
	an.Log.Warn("giving up a copy on the owner's word", "arc", arc)
	if h.forked() {
		an.leaveFork(h, an.locator.newestAt(arc.Start), arc.Start)
		return nil
	}
	if an.offTheLine(h) {
		h.leave()
		return nil
	}
	d, retry := &h.descent, h.descent.retry
	d.close()
	d.own, d.disputed, d.waived = an.lastTerm(h), false, true
	if retry != nil {
		retry()
	}
	an.locator.lookUp(arc.Start)
	return nil
}
