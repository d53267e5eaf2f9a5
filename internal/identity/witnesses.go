package identity

import "github.com/lanternfield/ringcohort/internal/wire"

// maxWitnessed bounds the pairs of checkpoint and peer that Witnesses remembers.
const maxWitnessed = 1 << 12

// Witnesses settles the checkpoints that Sift doubts. If more than f voters of a cohort that is not captured
// have one, an honest peer adopted it while its signers were in office. The zero value is ready for use.
type Witnesses struct {
	have  map[wire.Hash]map[wire.Key]bool
	pairs int
}

// Hear adopts a peer's chain, and notes what it has that is in doubt. It restores such a checkpoint
// once enough says so of the peers that have it.
func (w *Witnesses) Hear(t *Trust, from wire.Key, chain []wire.SignedCharter, enough func(have map[wire.Key]bool) bool) {
	doubted, _ := t.Sift(chain) // what follows a false one changes nothing
	for i := range doubted {
		if w.have == nil || w.pairs == maxWitnessed {
			w.have, w.pairs = map[wire.Hash]map[wire.Key]bool{}, 0
		}
		digest := CharterDigest(&doubted[i].Charter)
		if w.have[digest] == nil {
			w.have[digest] = map[wire.Key]bool{}
		}
		if !w.have[digest][from] {
			w.have[digest][from] = true
			w.pairs++
		}
		if enough(w.have[digest]) {
			_ = t.Restore(doubted[i]) // it is genuine
		}
	}
}

// CountAmong counts the members that are in a set.
func CountAmong(members []wire.Member, set map[wire.Key]bool) (n int) {
	for _, member := range members {
		if set[member.ID] {
			n++
		}
	}
	return n
}
