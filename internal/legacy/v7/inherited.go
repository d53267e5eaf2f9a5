package v7

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Earlier rules could leave a request's failure in only one of its arcs, or different ones in two. A resend that
// is refused afresh in one arc may thus have been told otherwise before. So, for as long as such a resend may come,
// an upgraded arc says that its refusals are in doubt. The sender then resolves the attempt in every arc, and
// each says which failure it has inherited. None of those is ever replaced.

const (
	// ownFailure is the Stamp of a failure that the live rules stored.
	ownFailure = 1
	// neverUpgraded is the wire.Timeline's Upgraded of an arc that inherited nothing.
	neverUpgraded = 1
)

func isInherited(m memo) bool { return isOutcome(m.Verdict) && m.Stamp != ownFailure }

// noteUpgrade must come before the block has stored anything.
func (b *block) noteUpgrade() {
	if b.timeline.Upgraded != 0 {
		return
	}
	if b.timeline.Upgraded = b.Time; b.Tally.Bytes == 0 {
		b.timeline.Upgraded = neverUpgraded
	}
}

// tellInherited adds those words to the result of a step.
func (p *part) tellInherited() {
	if len(p.others) == 0 || !remembersFailure(p.txn) {
		return
	}
	if p.tellOwnFailure(); p.upkeep.Settled > DoubtEnds(p.timeline.Upgraded) {
		return
	}
	if endsRequest(p.result.Verdict) {
		p.result.Ops = []wire.OpResult{{}}
	}
	i := slices.IndexFunc(p.memos, isInherited)
	if i < 0 || p.entry.Step != wire.StepResolve {
		return
	}
	told := failure{verdict: wire.VerdictTooOld}
	if m := &p.memos[i]; p.sameRequest(m) {
		told = failure{m.Verdict, m.Detail}
	}
	p.result.Ops = []wire.OpResult{{Item: uint64(told.verdict), Value: wire.Blob(told.detail)}}
}

// tellOwnFailure answers the resolution of an attempt that another arc has refused without remembering the request.
func (p *part) tellOwnFailure() {
	if p.entry.Step != wire.StepResolve || p.heard.failed.verdict != 0 || p.rules6() {
		return
	}
	if i := slices.IndexFunc(p.memos, func(m memo) bool { return isOutcome(m.Verdict) }); i >= 0 && p.sameRequest(&p.memos[i]) {
		p.result.Ops = []wire.OpResult{{Item: uint64(p.memos[i].Verdict), Value: wire.Blob(p.memos[i].Detail)}}
	}
}

func endsRequest(verdict wire.Verdict) bool {
	return isOutcome(verdict) || verdict == wire.VerdictFull || verdict == wire.VerdictTooLarge
}

func remembersFailure(t *wire.Txn) bool { return Writes(t) && !isLoan(t) }

// DoubtEnds is the last time at which a resend from before an upgrade may come.
func DoubtEnds(upgraded wire.Time) wire.Time { return upgraded.Add(probation) }
