package lineage

import (
	"math/bits"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Draft is a bridge whose signatures are being gathered.
type Draft struct {
	Start  *Cohort
	Quorum wire.Quorum

	digest wire.Hash
	// heard has a bit for each voter that has had its one try.
	heard uint64
}

// MaxDrafts is the most that Drafts gives.
const MaxDrafts = 2

// Drafts are the bridges to p that are worth asking its members for. The first starts as early on the short path as it can:
// where more than f voters are members that are up. Liars among those may never sign, so the second starts where
// more than 2f are, or else as late as it can. Neither is given if it would not shorten the path.
func (p *Proved) Drafts(t *identity.Trust, down func(wire.Key) bool) (drafts []*Draft) {
	up := map[wire.Key]bool{}
	for _, member := range p.Members() {
		up[member.ID] = !down(member.ID)
	}
	var starts []int
	path := p.ShortPath(t)
	for i := range path {
		if !mayBridgeAt(path, i) {
			continue
		}
		start := Cohort{Cohort: path[i].Cohort}
		present := identity.CountAmong(start.Voters, up)
		if present > start.Faults() {
			starts = append(starts[:min(len(starts), MaxDrafts-1)], i)
		}
		if present > 2*start.Faults() {
			break
		}
	}
	for _, i := range starts {
		if link := &path[i]; i < len(path)-1 || !link.IsBridge() {
			start := &Cohort{Cohort: link.Cohort, ID: link.End.Vote.Cohort}
			drafts = append(drafts, &Draft{Start: start, digest: t.Digest(PurposeBridge, new(wire.BridgeVote(start.ID, p.ID)))})
		}
	}
	return drafts
}

// Add checks a voter's signature, and reports whether it is the one that completes the bridge.
func (d *Draft) Add(t *identity.Trust, voter wire.Key, signature wire.Signature) bool {
	seat := d.Start.Seat(voter)
	if seat < 0 || d.heard&(1<<seat) != 0 || d.whole() {
		return false
	}
	d.heard |= 1 << seat
	if !t.Verify(identity.Claim{Key: voter, Digest: d.digest, Signature: signature}) {
		return false
	}
	d.Quorum.Signatures = slices.Insert(d.Quorum.Signatures, bits.OnesCount64(d.Quorum.Signers&(1<<seat-1)), signature)
	d.Quorum.Signers |= 1 << seat
	return d.whole()
}

func (d *Draft) whole() bool { return len(d.Quorum.Signatures) > d.Start.Faults() }
