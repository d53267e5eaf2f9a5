package v7

import "github.com/lanternfield/ringcohort/internal/wire"

// A device that may not write must not stop its app's writes either. So in each arc, such devices together have MaxHold
// of credit. A hold takes all that it asks for, and gives back what it did not use. Time restores the rest.

// restFactor is how much longer credit takes to come back than to use.
const restFactor = 20

// onCredit reports whether the sender's holds are rationed.
func (p *part) onCredit() bool {
	device := p.entry.Signed.Grant.Device
	return device != nil && device.ReadOnly && !p.rules6()
}

// spendCredit reports whether there was enough for a hold. A negative one is given back.
func (p *part) spendCredit(hold wire.Time) bool {
	key, now := p.restedKey(p.txn.App), int64(p.Time)
	stored, latest := p.loanCount(key), now+restFactor*MaxHold.Milliseconds()
	rested := min(max(stored, now), latest) // time may have gone back
	enough := rested+restFactor*int64(hold) <= latest
	if enough {
		rested += restFactor * int64(hold)
	}
	p.addToLoanCount(key, rested-stored)
	return enough
}
