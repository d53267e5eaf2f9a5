package handoff

import (
	"github.com/lanternfield/ringcohort/internal/lineage"
)

// Until a cohort has committed a block, too few of its voters may hold it to vouch for a copy. More than f honest voters
// of the cohort before it have the state that it starts with, since they signed the ending. So a new voter asks those too.
// The question and the answer are the same. Each cohort has its own liars, so their signatures are never added up.

// panel is the voters of whom more than f must vouch.
type panel struct {
	cohort *lineage.Cohort
	voters []voter // by seat
}

func newPanel(cohort *lineage.Cohort) panel {
	p := panel{cohort: cohort}
	for _, member := range cohort.Voters {
		p.voters = append(p.voters, voter{Member: member})
	}
	return p
}

// count is how many voters pass a test.
func (p *panel) count(test func(v *voter) bool) (n int) {
	for i := range p.voters {
		if test(&p.voters[i]) {
			n++
		}
	}
	return n
}

func (p *panel) answered() bool {
	return p.cohort != nil && p.count(func(v *voter) bool { return v.standing != nil }) > p.cohort.Faults()
}

// inheritance is a copy's recourse to the outgoing voters.
type inheritance struct {
	heir *lineage.Proved
	// reserve is the panel that the present attempt does not rest on, if there are two.
	reserve panel
}

// OrInherit lets a voter's copy be of its cohort's first state, on the word of the voters that handed that over.
func (k *Copy) OrInherit(heir *lineage.Proved) *Copy {
	if outgoing := heir.Outgoing(k.copier.config.Trust); outgoing != nil && heir.Seat(k.copier.self) >= 0 {
		k.cohort, k.inheritance = heir.Cohort, inheritance{heir, newPanel(outgoing)}
	}
	return k
}

// inherits reports whether the present attempt rests on the outgoing voters.
func (k *Copy) inherits() bool { return k.heir != nil && k.cohort != k.heir.Cohort }

// turnToReserve also follows each attempt that fails, since f liars and one honest voter can draw a copy to either panel.
func (k *Copy) turnToReserve() {
	if k.heir != nil {
		k.panel, k.reserve = k.reserve, k.panel
	}
}

// reviewInheritance ends the recourse once it is of no use, or a checkpoint has retired the outgoing voters' keys.
func (k *Copy) reviewInheritance() {
	if k.heir == nil || max(k.credible(heightOf), k.floor()) <= k.heir.Start.Height && k.heir.Outgoing(k.copier.config.Trust) != nil {
		return
	}
	if k.inherits() {
		k.turnToReserve()
	}
	k.inheritance = inheritance{}
}
