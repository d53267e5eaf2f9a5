package v7

import "github.com/lanternfield/ringcohort/internal/wire"

// A signed attempt can outlive its call, on a slow path or in a liar's hands. A withdrawal has one position refuse
// every attempt at a request id up to a deadline, as if the latest of them had come and been turned away. That is
// enough, since each needs a yes from every position. It never takes back a yes, and later attempts may still use the id.

// stillPending is the Detail of a withdrawal that met an undecided yes.
const stillPending = "pending"

func isWithdrawal(t *wire.Txn) bool {
	return len(t.Checks) == 0 && len(t.Ops) == 1 && t.Ops[0].Kind == wire.OpWithdraw
}

// withdraw reaches as far ahead as a sender may date an attempt.
func (p *part) withdraw() {
	switch voted := p.memos[0].Verdict; {
	case voted != 0 && voted != wire.VerdictYes:
		p.result.Verdict = wire.VerdictDuplicate
	case p.txn.Deadline > p.Time.Add(MaxLead+MaxLife) && !p.outdated():
		p.result.Verdict = wire.VerdictEarly
	case voted == wire.VerdictYes:
		p.refuse(failure{wire.VerdictRetry, stillPending})
	default:
		p.deny(failure{verdict: wire.VerdictRetry})
	}
}
