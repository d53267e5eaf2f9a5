package safety

import (
	"math/bits"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer that is seated before it has a copy looks like a wiped voter, and would be blank. So it first probes the
// cohort that invites it. Had the next cohort existed when the nonce was drawn, any super-majority's answers
// would include a certificate as high as its start. If none does, the peer has forgotten no vote in it.
// The model is probe.pml.

// Newcomer is one such probe. It must not outlast the process, or the promises of the holding that it is made for.
type Newcomer struct {
	trust  *identity.Trust
	cohort *lineage.Cohort
	probe  wire.Probe
	heard  uint64
	height uint64
}

// NewNewcomer begins a probe, with a nonce that has just been drawn.
func NewNewcomer(trust *identity.Trust, cohort *lineage.Cohort, self wire.Key, nonce wire.ID) *Newcomer {
	return &Newcomer{trust: trust, cohort: cohort, probe: wire.Probe{Cohort: cohort.ID, Asker: self, Nonce: nonce}, height: cohort.Start.Height}
}

// Probe is the question to put to the voters.
func (n *Newcomer) Probe() wire.Probe { return n.probe }

// Awaits reports whether a peer's answer would still count.
func (n *Newcomer) Awaits(voter wire.Key) bool {
	_, done := n.Probed()
	seat := n.cohort.Seat(voter)
	return !done && seat >= 0 && n.heard&(1<<seat) == 0 && voter != n.probe.Asker
}

// Hear counts a voter's first sound Answer, and reports whether it did.
func (n *Newcomer) Hear(standing *wire.Standing) bool {
	if standing.Probe != n.probe || !n.Awaits(standing.Voter) || !signedAs(n.trust, purposeStanding, standing) {
		return false
	}
	if high := standing.High; high != nil && high.Vote.Height > n.height {
		if n.cohort.CheckCert(n.trust, high) != nil {
			return false
		}
		n.height = high.Vote.Height
	}
	n.heard |= 1 << n.cohort.Seat(standing.Voter)
	return true
}

// Probed is what the answers show, once a super-majority have given them.
func (n *Newcomer) Probed() (p Probed, done bool) {
	if bits.OnesCount64(n.heard) < n.cohort.Quorum() {
		return Probed{}, false
	}
	return Probed{n.cohort, n.height}, true
}

// Probed says that a super-majority of a cohort knew no certificate above a height, after the peer had asked.
type Probed struct {
	Cohort *lineage.Cohort
	Height uint64
}

// Covers reports whether a cohort is younger than the probe.
func (p Probed) Covers(next *lineage.Cohort) bool {
	return p.Cohort != nil && next.Previous == p.Cohort.ID && next.Generation == p.Cohort.Generation && next.Start.Height > p.Height
}
