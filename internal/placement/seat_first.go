package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A seat that would stay with an absent voter goes to a peer that is due a vote and is still copying. It votes once
// the copy ends, in the same epoch, so the cohort is final however long that takes. No voter that can vote gives way to it.
//
// The peer must first have probed the cohort, or it would be blank, and need a super-majority besides itself.
// If its copy stalls it falls silent, and is replaced as an absent voter is. In case it lies, the voters time it too.

// slowestSeatedCopy is the bytes a second below which a voter's copy is overdue.
const slowestSeatedCopy = 1 << 20

// takers lists the candidates that this voter would seat without a copy. A hurried change unseats voters that
// may be back in a moment, so it has none. Nor may more than f voters be left without a copy.
func (a *arcState) takers(members []member, q queue, grace time.Duration) []wire.Member {
	absent, copying := 0, 0
	for _, m := range members[:len(a.cohort.Voters)] {
		switch {
		case m.absentAfter(a.damping.Grace):
			absent++
		case m.absentAfter(grace):
			return nil
		case a.copying(m.ID):
			copying++
		}
	}
	if absent == 0 || absent+copying > a.cohort.Faults() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(q.candidates), func(m wire.Member) bool {
		w := a.findWatch(m.ID)
		// The block that seats it will lie above every committed one.
		return w == nil || w.seatFrom == 0 || w.seatFrom > a.seat.Base().Height+1 || a.ready(w) || !a.answers(w)
	})
}

// withFirst keeps this coordinator on if the next epoch might otherwise begin under a peer that has no copy.
func (a *arcState) withFirst(next []wire.Cohort) []wire.Cohort {
	if slices.ContainsFunc(next[0].Voters, func(m wire.Member) bool {
		return a.copying(m.ID) || a.cohort.Seat(m.ID) < 0 && !a.ready(a.findWatch(m.ID))
	}) {
		for i := range next {
			next[i].First = uint8(max(slices.IndexFunc(next[i].Voters, func(m wire.Member) bool { return m.ID == a.self }), 0))
		}
	}
	return next
}

// seatedCopy is a voter that said, from first to last, that it has no copy. whole means that it has since said that it has.
type seatedCopy struct {
	voter       wire.Key
	first, last time.Duration
	whole       bool
}

func (a *arcState) seatedCopyOf(voter wire.Key) *seatedCopy {
	if i := slices.IndexFunc(a.seatedCopies, func(c seatedCopy) bool { return c.voter == voter }); i >= 0 {
		return &a.seatedCopies[i]
	}
	return nil
}

func (a *arcState) copying(voter wire.Key) bool {
	c := a.seatedCopyOf(voter)
	return c != nil && !c.whole
}

// mayHaveCopied reports whether a voter said that it had no copy since it was last asked, or just before. It does not say when that ends.
func (a *arcState) mayHaveCopied(w *watch) bool {
	return a.copying(w.ID) && w.asked < a.seatedCopyOf(w.ID).last+answerLasts
}

// Lacks is how many of its voters' copies an arc needs before it can serve again, or 0 if it waits for none. It only steers timing.
func (p *Planner) Lacks(arc ring.Arc) int {
	a := p.findArc(func(a *arcState) bool { return a.cohort.Arc.Overlaps(arc) })
	if a == nil || len(a.seatedCopies) == 0 {
		return 0
	}
	lacks, copiers := a.cohort.Quorum(), 0
	for _, voter := range a.cohort.Voters {
		switch {
		case a.copying(voter.ID) && a.host.Elapsed()-a.seatedCopyOf(voter.ID).last < noticeTime:
			copiers++
		case !a.overlay.Down(voter.ID):
			lacks--
		}
	}
	return max(min(lacks, copiers), 0)
}

func (a *arcState) seatedCopyLimit() time.Duration { return a.timeToCopy(copyTime, slowestSeatedCopy) }

// copyOverdue reports whether a voter has been without a copy for so long that it gives way to any peer that is ready.
func (a *arcState) copyOverdue(voter wire.Key) bool {
	return a.copying(voter) && a.host.Elapsed()-a.seatedCopyOf(voter).first > a.seatedCopyLimit()
}

// onCopying spares a voter that has no copy the bar for not voting, and has it questioned until it says that it has one.
// Its time begins again only once it has done without the excuse for as long, and when that is up it cannot say both.
func (a *arcState) onCopying(from wire.Key) {
	now, seat := a.host.Elapsed(), a.cohort.Seat(from)
	if seat < 0 || from == a.self {
		return
	}
	a.seatedCopies = slices.DeleteFunc(a.seatedCopies, func(c seatedCopy) bool { return c.whole && now-c.last > a.seatedCopyLimit() })
	if a.seatedCopyOf(from) == nil {
		a.seatedCopies = append(a.seatedCopies, seatedCopy{voter: from, first: now})
	}
	c, w := a.seatedCopyOf(from), a.watch(a.cohort.Voters[seat])
	c.last, c.whole, w.copyless = now, false, true
	if !a.copyOverdue(from) || !a.ready(w) {
		a.seat.Excuse(from)
	}
	if !w.unanswered.on {
		w.doubted = true
		a.lookSoon()
	}
}

// noteCopy takes in what an answer says of the peer's copy.
func (a *arcState) noteCopy(w *watch, m *wire.Readiness) {
	if c := a.seatedCopyOf(w.ID); c != nil && w.canVote {
		c.whole = true
	}
	w.seatFrom = m.SeatFrom
	if next := a.seat.Base().Height + 1; has(a.successors, w.ID) && next < w.seatFrom && w.seatFrom <= next+safety.Window {
		a.seat.DriveTo(w.seatFrom - 1) // an idle arc's last certified blocks are not committed
	}
}

// seatFrom probes a voter that wants this peer, which is behind. It gives the height from which a block may seat it, or 0.
func (g *guest) seatFrom(from host.Sender, m *wire.Invite) uint64 {
	cohort := g.holdings.Cohort(m.Cohort)
	if cohort == nil || !m.Copy || cohort.Seat(m.Voter) < 0 || cohort.Seat(g.self) >= 0 {
		return 0
	}
	g.holdings.Probe(m.Cohort, m.Voter, from.Addr)
	height, probed := g.holdings.Probed(m.Cohort)
	v := g.visit(cohort.Arc.Arc)
	if !probed || !g.advances(v) {
		return 0
	}
	v.offered = true
	g.noteReady(cohort, m)
	return height + 1
}

// advances reports whether a visit's copy has ended, or has gained something within a voter's grace.
func (g *guest) advances(v *visit) bool {
	done, _, copying := g.holdings.Copying(v.arc)
	if done > v.copied {
		v.stallsAt = g.host.Elapsed() + g.damping.Grace
	}
	v.copied = done
	return !copying || g.host.Elapsed() < v.stallsAt
}

// arriving reports whether this peer has offered to take a seat in an arc without a copy, and is getting one.
// A voter that has lost its copy is not: a standby may be ready.
func (g *guest) arriving(arc ring.Arc) bool {
	_, _, copying := g.holdings.Copying(arc)
	return copying && slices.ContainsFunc(g.visits, func(v *visit) bool { return v.offered && v.arc.Overlaps(arc) && g.advances(v) })
}

// seated reports whether a visit has got this peer a seat, and its copy goes on.
func (g *guest) seated(v *visit) bool {
	return v.offered && slices.ContainsFunc(g.holdings.Unable(), func(c *lineage.Proved) bool { return c.Arc.Overlaps(v.arc) })
}
