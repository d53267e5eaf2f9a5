package replica

import "github.com/lanternfield/ringcohort/internal/wire"

// showLock sends the voters the certificate for whose sake this one refused a term, so that the next term starts from it.
func (r *Replica) showLock() {
	r.roster.Broadcast(&wire.Chain{Cohort: r.cohort.ID, High: r.voter.High()}, 0)
}
