package node

import (
	"fmt"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// canRun reports whether this release has a cohort's rules. The peer never holds one that it cannot
// run. A holding that a newer release stored waits among the leftovers, where nothing changes its
// data or its promises, and where it keeps the arc's earlier epochs from being copied over it.
func canRun(cohort *wire.Cohort) bool { return cohort.Rules <= lineage.Rules }

// rulesWarnings looks at the arcs that the peer has held, and at the one that it lies in.
func (rp *reporter) rulesWarnings() []string {
	var cohorts []*wire.Cohort
	if own := rp.directory.At(identity.Position(&rp.Card)); own != nil {
		cohorts = append(cohorts, &own.Cohort.Cohort)
	}
	for _, record := range rp.storage.allLeftovers() {
		cohorts = append(cohorts, &record.Lineage.Cohort)
	}
	for _, cohort := range cohorts {
		if !canRun(cohort) {
			return []string{fmt.Sprintf("this release is too old for arc %s, which runs rules %d and not %d: install a newer one, and restart the peer",
				cohort.Arc.Arc, cohort.Rules, lineage.Rules)}
		}
	}
	return nil
}
