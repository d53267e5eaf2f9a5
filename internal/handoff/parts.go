package handoff

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A large arc takes minutes to scan. So a voter also vouches for parts, each of which is the manifest as far as it has got at a
// size that all voters agree on. A receiver fetches the buckets of the longest part that more than f have signed, while they scan on.
// A part is as good as the whole for its own buckets, and only the whole ends a copy.

const (
	// A part is longer than the one before by firstPartBytes and by one part in partGrowth. So maxParts cover terabytes.
	firstPartBytes = 4 << 20
	partGrowth     = 4
	maxParts       = 56
)

// part is so many bytes of a manifest.
type part struct {
	hash   wire.Hash
	length int
}

func nextPartBytes(covered uint64) uint64 { return covered + covered/partGrowth + firstPartBytes }

// notePart follows each bucket.
func (w *manifestWriter) notePart(bucketBytes uint64) {
	if w.covered += bucketBytes; w.covered >= nextPartBytes(w.inParts) && len(w.left) > 0 && len(w.parts) < maxParts {
		w.inParts, w.parts = w.covered, append(w.parts, part{sha256.Sum256(w.manifest), len(w.manifest)})
	}
}

func (s *snapshot) partsVouch() *wire.PartsVouch {
	if len(s.parts) == 0 {
		return nil
	}
	vouch := &wire.PartsVouch{Base: s.base}
	for _, p := range s.parts {
		vouch.Manifests = append(vouch.Manifests, p.hash)
	}
	return vouch
}

// manifestNamed gives the whole manifest or a part, by its hash, or nil.
func (s *snapshot) manifestNamed(hash []byte) []byte {
	if s.vouch != nil && bytes.Equal(hash, s.vouch.Manifest[:]) {
		return s.manifest
	}
	if i := slices.IndexFunc(s.parts, func(p part) bool { return bytes.Equal(hash, p.hash[:]) }); i >= 0 {
		return s.manifest[:s.parts[i].length]
	}
	return nil
}

func partsOf(s *wire.CopyStanding) []wire.Hash {
	if s == nil || s.Parts == nil {
		return nil
	}
	return s.Parts.Manifests
}

// vouchesFor reports whether a voter has signed a manifest, or a part.
func (v *voter) vouchesFor(vouch *wire.Vouch) bool {
	s := v.standing
	return s != nil && s.Vouch != nil && wire.Sum("vouch", s.Vouch) == wire.Sum("vouch", vouch) ||
		slices.Contains(partsOf(s), vouch.Manifest) && wire.Sum("base", &s.Parts.Base) == wire.Sum("base", &vouch.Base)
}

// furthestVouch is the whole or else the longest part that more than f voters have signed, if that goes beyond so many parts.
func (k *Copy) furthestVouch(beyond int) (vouch *wire.Vouch, parts int) {
	if whole, agreeing, _ := k.commonestVouch(); agreeing > k.cohort.Faults() {
		return whole, wholeParts
	}
	for i := range k.voters {
		standing := k.voters[i].standing
		for n := len(partsOf(standing)); n > max(beyond, parts) && k.audit == nil; n-- {
			part := &wire.Vouch{Base: standing.Parts.Base, Manifest: standing.Parts.Manifests[n-1]}
			if k.count(func(v *voter) bool { return v.vouchesFor(part) }) > k.cohort.Faults() {
				vouch, parts = part, n
			}
		}
	}
	return vouch, parts
}

// wholeParts stands for the whole manifest, in a count of parts.
const wholeParts = 1 << 16

// followParts asks for more of the manifest once more is vouched for. It reports false if the voters take too long over that.
func (k *Copy) followParts() bool {
	if k.parts == wholeParts || slices.ContainsFunc(k.fetches, func(f *fetch) bool { return f.bucket == nil }) {
		return true
	}
	now := k.host.Elapsed()
	if vouch, parts := k.furthestVouch(k.parts); vouch != nil {
		same := wire.Sum("base", &vouch.Base) == wire.Sum("base", &k.vouch.Base)
		k.vouch, k.parts, k.progressed = vouch, parts, max(k.progressed, k.starved)
		k.fetches = append(k.fetches, k.newFetch(nil, local{}))
		return same
	}
	if len(k.fetches)+len(k.unchecked) > 0 {
		return true
	}
	// A voter that is asked now must scan from the start.
	waited, scan := now-k.progressed, time.Second+timeFor(nextPartBytes(k.listedBytes), slowScanRate)
	if k.starved = now; waited > scan/partGrowth+time.Second {
		k.addScanners(len(k.voters))
	}
	return waited < (3*scan)<<min(k.stalls, 6)+stallTime && k.count((*voter).serves) > 0
}
