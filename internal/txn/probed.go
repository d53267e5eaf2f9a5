package txn

import "github.com/lanternfield/ringcohort/internal/wire"

// While a leap in time has not settled, as after every outage, a probe's no is final only if it leaves a
// mark. Keys in other arcs stay locked until then, so it must not depend on the room that the app has. But
// a probe rests on the word of another arc, which may lie, so it must take none of that room either. Its
// marks therefore have an account of their own for each app, of hearsayBytes.

// probedDetail is the Detail of such a mark. It stays until the mark is dropped, or a vote replaces it.
const probedDetail = "probed"

// probeAccount stands in an app's place in the count of overhead. It is a hash, so that it is no app's id.
func probeAccount(app wire.ID) wire.ID { return shapeOf(append([]byte(probedDetail), app[:]...)) }

// probedBytes is how much of a stored memo is charged to its app's probeAccount.
func probedBytes(m *wire.Memo, stored int) int {
	if m.Verdict == 0 && m.Detail == probedDetail {
		return stored
	}
	return 0
}

// chargeMemo counts a memo's growth, of which probed is not for the app to bear.
func (b *block) chargeMemo(key []byte, growth, probed int) {
	app := idOf(key, 0)
	if b.chargeOverhead(app, int64(growth-probed)); space(key[1]) == spaceMemo && !b.recount.passed(key) {
		b.usageOf(app).forgive(int64(probed - growth)) // the recount will come to it
	}
	if probed != 0 {
		b.chargeOverhead(probeAccount(app), int64(probed))
	}
}

func (p *part) marksAsProbe() bool { return p.entry.Step == wire.StepProbe }

func (p *part) roomForProbe() bool {
	if p.usageOf(probeAccount(p.txn.App)).overhead.Bytes <= hearsayBytes {
		return true
	}
	p.Tally.Debt = max(p.Tally.Debt, sweepSteps) // some of the marks may have lapsed
	return false
}

// borrowsProbesRoom lets an app be refused whose requests took all its room before its quota fell. A member has its shared mark.
func (p *part) borrowsProbesRoom() bool {
	return p.entry.Step == wire.StepVote && !p.reads && !p.txn.Acting.ByMember() &&
		p.roomFor(0, memoBytes, refusalOverdraft+2*memoBytes).verdict != 0 && // marks alone never take it so far
		p.usageOf(probeAccount(p.txn.App)).overhead.Bytes <= hearsayBytes/2
}
