package node

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Until a new cohort has committed a block, the old epoch's last blocks may be the only way into
// it. So its voters do not give up on those blocks, and a peer that has them has not yet left.

// releaseGap paces a leaving peer's questions to the cohorts that have replaced it.
const releaseGap = time.Second

// noteSuccessor records a sign that the next epoch of a holding can be copied: a voter that holds
// it, or a certificate, which stands for a super-majority of them.
func (st *storage) noteSuccessor(next *lineage.Cohort, holder wire.Key, cert *wire.Cert) {
	h, seat := st.arcs.holdingOf(next.Previous), next.Seat(holder)
	if h == nil || next.Seat(st.self) < 0 {
		return
	}
	if h.successors == nil {
		h.successors = map[wire.Hash]uint64{}
	}
	switch {
	case cert == nil && seat >= 0:
		h.successors[next.ID] |= 1 << seat
	case cert != nil && next.CheckCert(st.Trust, cert) == nil:
		h.successors[next.ID] = 1<<len(next.Voters) - 1
	}
}

// awaitsSuccessor reports whether too few voters are known to hold next to vouch for a copy. If
// so it asks them again, and leaves the blocks to the replica's fetcher. A copy needs more than f, and f of those who say
// that they hold it may be lying. Once the blocks are pruned, or have long failed to come, a copy is the only way in.
func (st *storage) awaitsSuccessor(h *holding, next *lineage.Proved) bool {
	if h.replica == nil || next.Previous != h.cohort.ID || next.Generation != h.cohort.Generation ||
		next.Seat(st.self) < 0 {
		return false
	}
	holders := next.Signers(&wire.Quorum{Signers: h.successors[next.ID] &^ (1 << next.Seat(st.self))})
	h.replica.FetchAlsoFrom(holders)
	if bits.OnesCount64(h.successors[next.ID]) > 2*next.Faults() || h.copy != nil || h.replica.Starved() {
		return false
	}
	for _, voter := range next.Voters {
		if voter.ID != st.self {
			st.send(voter.ID, &wire.Fetch{Cohort: next.ID, Arc: next.Arc, Height: math.MaxUint64})
			st.send(voter.ID, &wire.Locate{Position: next.Arc.Start, Serial: st.Trust.Charter().Serial, Known: h.cohort.ID})
		}
	}
	return true
}

// releasing lists the epochs that a leaving peer held to their end, and whose data no later cohort
// has yet been seen to do without, or whose past newcomers may still be getting.
func (st *storage) releasing() (archives []*wire.Holding) {
	for _, record := range st.leftovers {
		if st.planner.Leaving() && record.Duty == wire.DutyArchive && (st.ancestry.staysFor(record) || slices.ContainsFunc(st.leftovers, func(other *wire.Holding) bool {
			return other.Duty == wire.DutyRelease && other.Lineage.Cohort.Previous == cohortOf(record)
		})) {
			archives = append(archives, record)
		}
	}
	return archives
}

func (st *storage) hastenRelease() {
	if len(st.releasing()) > 0 {
		st.tidyLeftovers()
		st.leaving.Within(releaseGap)
	}
}

func (st *storage) watchRelease() {
	if len(st.releasing()) > 0 {
		st.leaving.Within(releaseGap / 2)
	}
}
