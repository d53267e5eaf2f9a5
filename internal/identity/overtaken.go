package identity

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// OvertakenQuotas lists the apps whose quota is set only by checkpoints that missed a change of council.
// Whoever had the change first refuses those, unless enough voters vouch for them.
func (t *Trust) OvertakenQuotas() map[wire.ID]bool { return t.current.Load().overtaken }

func (a *adopted) overtakenQuotas() map[wire.ID]bool {
	var clauses []wire.Clause
	for i := range a.chain {
		if charter := &a.chain[i].Charter; includes(ChangesOf(charter), ChangesOf(a.charter)) {
			clauses = append(clauses, charter.Clauses...)
		}
	}
	agreed, apps := Quotas(clauses), map[wire.ID]bool{}
	for app, clause := range a.quotas {
		if clause.Number != agreed[app].Number {
			apps[app] = true
		}
	}
	return apps
}

// QuotasClaimed gives the quotas in which the sender of an answer to a swap differs: those that it has and that would supersede these,
// and any in place of the OvertakenQuotas. It is the sender's word, since no signature shows what a peer lacks.
func (t *Trust) QuotasClaimed(answer *wire.CheckpointSwap) map[wire.ID]uint64 {
	a := t.current.Load()
	chain := slices.Clone(answer.Chain)
	for i := range a.chain {
		if slices.Contains(answer.Have, a.digests[i]) {
			chain = append(chain, a.chain[i])
		}
	}
	if len(chain) < len(answer.Have) { // the rest lies beyond the first page
		return nil
	}
	var clauses []wire.Clause
	for i := range chain {
		clauses = append(clauses, chain[i].Charter.Clauses...)
	}
	theirs, claimed := Quotas(clauses), map[wire.ID]uint64{}
	for app, merged := range Quotas(slices.Concat(clauses, a.charter.Clauses)) {
		if own := a.quotas[app].Number; theirs[app].Number != own && (merged.Number != own || a.overtaken[app]) {
			claimed[app] = theirs[app].Number
		}
	}
	return claimed
}
