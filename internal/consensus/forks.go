package consensus

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// maxUncommittedBytes is how much may await a commit before blocks must be empty.
const maxUncommittedBytes = 2 * maxBlockBytes

func bytesOf(blocks []*block) (total int) {
	for _, b := range blocks {
		total += b.size
	}
	return total
}

// piledUp reports whether so much up to a block is uncommitted that its child may have no entries.
// A coordinator that kept renewing its term could otherwise add a full block in each.
func (r *Replica) piledUp(tip *block) bool { return bytesOf(r.uncommitted(tip)) > maxUncommittedBytes }

// shedForks keeps only the last block signed, and the ancestors of that, of a new block and of the
// highest certificate. A voter reports no other certificate, and nothing waits long for a block that
// no voter reports. Without this, a coordinator could pile blocks on too few voters for their complaints to count.
func (r *Replica) shedForks(parent *block) {
	if len(r.pending) < maxUncommitted && bytesOf(r.pending) <= maxUncommittedBytes {
		return
	}
	needed := r.uncommitted(parent)
	if tip := r.certified(r.safety.High()); tip != nil {
		needed = append(needed, r.uncommitted(tip)...)
	}
	for _, b := range r.pending {
		if b.Round == r.safety.Promises().Voted {
			needed = append(needed, r.uncommitted(b)...)
		}
	}
	var changes []kv.Change
	r.pending = slices.DeleteFunc(r.pending, func(b *block) bool {
		shed := !slices.Contains(needed, b)
		if shed {
			changes = append(changes, kv.Change{Key: r.journal.blockKey(b)})
		}
		return shed
	})
	r.Disk.Write(changes)
}
