package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// An arc splits above splitBytes, or when it spans splitMargin times its share of peers.
	// Voters approve from a little below that, since their estimates differ.
	splitBytes      = 2 << 30
	splitMargin     = 1.2
	splitSlack      = 0.85
	splitConfidence = 0.5
	splitAfter      = 3 * time.Second
)

// lead is the coordinator's round of one arc. It says how soon to look again.
func (p *Planner) lead(t *tenure) time.Duration {
	now := p.host.Elapsed()
	if t.poll != nil && now >= t.nextPoll {
		p.closePoll(t)
	}
	s := p.survey(t)
	busy := p.invite(t, s)
	// A handoff gives the role to the nearest anyway, and an heir might begin the wait for it afresh.
	changing := t.differs.on || len(s.graced) > 0 || t.awaitsVoter(now)
	if !changing && p.passBack(t) {
		return busyTick
	}
	plan := p.gather(t, s)
	next := choose(p.settings(), t.cohort.Cohort, plan)[0]
	for _, member := range t.incoming(next) {
		p.ask(t, t.prospect(member, now)) // a voter may have found it, and its Ready must stay fresh
	}
	t.differs.note(!sameChoice(next, t.cohort.Cohort.Cohort) && countPublic(next.Voters) > 0, now, 0)
	split := t.oversized.note(p.oversized(t, 1), now, splitAfter) && now >= t.nextSplit
	switch {
	case now < t.nextPoll:
	case split && !s.urgent:
		t.nextSplit = now + 30*time.Second // if it fails, handoffs get their turn
		p.startPoll(t, &wire.Plan{Cohort: t.cohort.ID, Split: true})
	case t.differs.on && now >= p.dueAt(t, s, plan, next):
		p.startPoll(t, plan)
	}
	if busy || s.exploring || t.differs.on || t.oversized.on || len(s.absent) < len(t.announced) {
		return busyTick
	}
	t.justSplit = t.justSplit && now-t.began < p.damping.Delay
	return leadingTick
}

// invite asks for a Ready from each peer that may soon get a seat, and reports whether there is one.
func (p *Planner) invite(t *tenure, s survey) (busy bool) {
	now := p.host.Elapsed()
	vacancy := t.votersAmong(s.absent) > 0 || t.awaitsVoter(now)
	for _, standby := range t.cohort.Standbys {
		if vacancy && !slices.Contains(t.announced, standby.ID) {
			p.ask(t, t.prospect(standby, now))
		}
	}
	for _, c := range t.prospects {
		if (c.wanted.on || c.returning) && now >= c.excusedUntil || c.stillInvited(now) {
			p.ask(t, c)
			busy = true
		}
	}
	return busy
}

// oversized reports whether an arc is past the given share of a limit at which it splits. A cut
// can only lower the estimate, and no estimate is acted on while much of the ring is missing.
func (p *Planner) oversized(t *tenure, share float64) bool {
	arc, size, limit := t.cohort.Arc, p.overlay.Size(), float64(p.settings().ArcPeers)
	if arc.Depth >= ring.MaxDepth || p.restrained {
		return false
	}
	crowded := limit > 0 && size.Known && size.Confidence >= splitConfidence*share && size.Peers*arc.Share() > limit*splitMargin*share
	return crowded || p.hot(t, share) || float64(t.seat.Base().Tally.Bytes) > splitBytes*share
}
