package txn

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A no is final only if it leaves a mark, and a member that is past its budget has no room for one. From rules 7 on,
// its refusals then share one mark in the group, which bars all of its attempts there up to the latest of their deadlines.

func (p *part) sharedMark(at ring.Position, member wire.ShortID) *memo {
	m := &memo{at: at, key: sharedMarkKey(at, p.txn.App, member)}
	p.loadMemo(m)
	return m
}

// barWithOthers reports whether the attempt has a shared mark to use.
func (p *part) barWithOthers() bool {
	if !p.signedByGrantee() {
		return false
	}
	granted := p.standings()[slices.IndexFunc(p.standings(), standing.hasRight)]
	p.raiseFloor(p.sharedMark(wire.Name{Group: granted.group}.Position(p.txn.App), p.txn.Acting.Member), p.txn.Deadline)
	return true
}

// sharedFloor is the latest deadline that the member's shared marks bar at the attempt's positions.
func (p *part) sharedFloor() (floor wire.Time) {
	for i := 0; p.txn.Acting.ByMember() && !p.traceless() && !p.strikes() && i < len(p.memos); i++ {
		floor = max(floor, p.sharedMark(p.memos[i].at, p.txn.Acting.Member).Floor)
	}
	return floor
}

// whyBarred does not ask for another attempt that could only be told full, since each would bar the next of its fellows.
func (p *part) whyBarred() failure {
	stores := slices.ContainsFunc(p.txn.Ops, func(op wire.Op) bool { return makesKey(&op) })
	if stores && p.txn.Deadline <= p.sharedFloor() && p.signedByGrantee() && !p.withinBudget(memoBytes, writeOverdraft) {
		return budgetUsed
	}
	return failure{verdict: wire.VerdictRetry}
}

// A pass with no grant is denied with no mark, since no budget would bound those. Its attempt must still never apply. So
// the arc keeps the latest deadline of all such writes, and each new grant begins with that as its member's shared floor.

func (p *part) noteUngranted() {
	if !p.reads {
		p.timeline.Ungranted = min(max(p.timeline.Ungranted, p.txn.Deadline), p.Time.Add(MaxLife))
	}
}

// barUngranted follows each change of a head.
func (p *part) barUngranted(c *cell) {
	floor := p.timeline.Ungranted
	if floor < p.Time || floor > p.Time.Add(MaxLife) || c.before.Kind != wire.KindAbsent || c.head.Kind != wire.KindValue {
		return
	}
	if kind, member := RecordOf(c.name); kind == RecordGrant {
		p.raiseFloor(p.sharedMark(c.at, member), floor)
	}
}
